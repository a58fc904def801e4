# A cheaper check of the winners

## Problem

A gateway takes 0.3 to 0.4 ms for a search, and the target is 0.13. It embeds each hit's text again to check its distance, which [gateway-time.md](gateway-time.md) put at half of that time.
The check must find all that it finds today, and no vector may change. **The target was missed: a mixed search became 4% cheaper, and one with k = 100 about 2%, which is within the noise.**

## Method

One shard of 200,000 passages with a fitted model, GCC builds, and an Emerald Rapids virtual machine with a load average of 60 to 150 on 32 cores. The node had two cores, the gateways two, and the client one.
Equal runs in succession differed by a tenth. So several gateways ran on the same two cores, and a client replayed the same 250 mixed searches to each in turn, at 4,000/s on at most 24 connections, 100 to 250 times.
A change is the median ratio of their processor times. Two equal binaries differed by 1% to 2%. The hits of all gateways were equal to the byte. The figures for the embedder alone are from
`embedding_benchmark` in batches of 10, with all versions sharing one core, three times.

## Where the time goes

A mixed search has 18 hits, a query of 527 bytes on average, and a reply of 18 KB. It took 282 µs in this profile.

| Part | Share |
|---|---|
| Tokenizing. Over a third of it is for copying the tokens and for the 3 words in 116 that a rule joins. | 14% |
| Vocabulary lookups, word pairs and counting | 13% |
| Row sums and the projection | 10% |
| Cells, terms and scoring | 7% |
| The kernel. Two fifths of it send the reply, which on loopback includes its delivery. | 11% |
| JSON, in and out | 6% |
| TLS from the node | 5% |
| The allocator, the event loop, and copies | 4% each |
| The rest, in which hardly a function exceeds 0.5% | 22% |

**A build without the check was only 30% cheaper,** at 234 µs against 337. So no check of any design reaches 130 µs on this machine. The time also depends on the load: 290 µs at 4,000/s, and 238 at 9,000/s.

## What the check needs

A distance has a part from the terms and one from the coordinates. The first needs only the query's terms. The second needs the hit's whole code, because the code is normalized and rounded before
it is projected, and the cell is the best of all 256. So every token, pair and row counts, and only the vector's encoding can go.

| Other check | Why not |
|---|---|
| The node sends the stored vector and its logged digest | The digest covers no text, so a wrong text with a right vector would pass. The index does not keep a passage's terms together, so each hit would cost the node a random read of the vector file. |
| The node sends the cell and the coordinates, and the gateway hashes them with the text's terms | It saves the rows and the cells, but needs all terms, sorted and encoded. I estimate a fifth of the check. A wrong logged digest would pass, and so could a change to the text's stop words. |
| The node names the cell | A vector in a wrong cell has a consistent distance there, and would pass. |
| The vector is stored with the text, under one digest | As strong except for a wrong digest, and nearly free, so it would gain up to the 30% above. It costs a second copy of each vector on disk, and a new pack format. |

## Steps

| Step | The embedder, AVX-512 | The embedder, AVX2 | The gateway |
|---|---|---|---|
| A body of 1 to 32 KiB is parsed once. Two estimates of its cost had parsed it too, and decoded each character. | | | -2% |
| Distances without vectors: no sort, encoding or second copy of the axes, and no blocks of zero axes | -8%, -6%, -11% | -5% in all three | -2% |
| `vpmullq` overwrites its own source. Golden Lake makes it wait for its destination, which chained the iterations. | -1%, -2%, -1% | 0 | Not measured apart |
| Cell centers in 16 bits. Unit vectors have a product that fits, so two instructions replace seven. | | -10%, -11%, -11% | Not measured: it used AVX-512 |
| SHA-256 looked up once, compiled formats, and a wider scan for JSON escapes | | | -0.7%, by the profile's shares |
| **All of them** | | | **-4.3%** |

The last row also includes the unrelated commits of that hour. With `driftless bench run` and its writes, alternated, every answer was full, and none of 360 checked was wrong:

| Traffic | Before, µs | After, µs |
|---|---|---|
| Mixed at 3,000/s | 291, 284, 280 | 270, 259, 287 |
| k = 100 at 800/s | 1,052, 1,023, 1,001 | 1,077, 936, 981 |

## Tried and not kept

I expected TLB misses and cold code to dominate, and was wrong about both.

| Change | The gateway | Verdict |
|---|---|---|
| The program's code in huge pages | +2% | No gain |
| The heap in huge pages (`thp:always`) | -5%, -2%, 0 | 10 to 25 MB more, and a page fault may wait for compaction |
| A thread cache for allocations up to 256 KiB | 0, and -2% at k = 100 | Noise |
| Profile-guided optimization of the 62 hottest files | -4% | Needs a second build and a cluster to train on |
| Static jemalloc, Protobuf, Abseil and Boost, without PIE | -3% | Loses their security updates and address randomization |
| One event loop instead of two, saturated | -6% | Uses one core |
| No sentinel, which a search embeds twice | -3% | It is a layer of detection |
| The text's last block normalized without a copy | 0 in the embedder | No gain |
| Centers multiplied by nibbles with AVX2 | -4% in the embedder | Replaced by the 16-bit sums |

## Roofline

The weight rows and the vocabulary were already in huge pages, and prefetched while the next text is tokenized. A text takes 5 to 6.5 µs here, in the gateway as in the benchmark. Reading the code, I count about
20,000 instructions, of which 4,000 multiply, and [embedding-speed.md](embedding-speed.md) has 1 µs for the cache misses. The machine has no counters to confirm either. So the floor is near 2 µs, but
the rest is spread over 30 loops. Halving it would save a fifth of a search.

## Next steps

1. Give one shard more gateway cores. At 240 µs, 12,000 searches/s need three, without any slack.
2. Store each vector with its text, if disk space allows. It is the only design found that gains more than a tenth.
3. A request is authorized twice, for its head and with its body, which costs 1%. Binding a filter costs 2.4%.
4. Gathers would replace most instructions of a lookup on Intel, but they are slow on AMD, and under the microcode against Downfall.

[gateway-counts.md](gateway-counts.md) counts the instructions, system calls and context switches.
