# Texts as Huffman-coded words and phrases

**Problem.** A passage took 591 bytes of disk, and 13 shards of 5 million must fit 32 GiB, which allows 528 with no slack. The target is 380. Texts were the largest
part, at 289 bytes for 704 of text. [density.md](density.md) planned to drop the terms from the vector file, and to reach about 200 for the texts with zstd.

Times are from a shared Xeon virtual machine (Emerald Rapids, 2.1 GHz) with a load average of 50 to 150 on 32 threads.

## Where to take the bytes

Texts, vector terms and the word index hold nearly the same words.

| Option | Disk | Cost | Verdict |
|---|---|---|---|
| No vector file; a start embeds the texts | -147 | A start of 2 million passages took 59 and 60 core-seconds instead of 19 and 20. That includes writing the vectors again, so it is an upper bound. A repair could not copy. | Rejected |
| Terms predicted from word-coded texts, with a residual in the vector file | About -110 | The embedder's rules span spaces, so it needs a second tokenizer, a sort and an encoding for each passage: an estimated 2.5 µs, when the whole start should take 3. | Not built |
| zstd with 1 MiB of samples, at level 9 | About -95 | 44 µs a text, and part of the gain came from the corpus's splicing | Not built |
| **A table of words and phrases** | -175 | Below | Chosen |

The last alone saves more than the vector file takes, so the start, the repair and the word index keep their designs.

## The codec

zstd spends its bytes on match offsets: about 17 bits for a position in the dictionary, however common the phrase is. A phrase with a Huffman code takes about 13 bits, and
needs no length. The trainer is byte pair encoding on words, in one pass. The encoder takes the longest match, and verifies it against the symbol's bytes.

"Real" is CUAD and MAUD in a random order of contracts: trained on the first passages, and measured on the last 15,000, of 730 bytes. "Mixed" is the benchmark's corpus.

| Symbols | Samples | Real, bytes | Mixed, bytes | Memory of the table |
|---|---|---|---|---|
| 32,000 | 57,000 and 65,536 | 130.2 | 131.9 | 0.5 MB |
| 65,000 | The same | 118.4 | 118.3 | 1.2 MB |
| **131,000** | The same | 111.6 | 106.5 | 3 MB |
| All that qualify, about 30,000 | 8,192 | 140.0 | 134.6 | 0.5 MB |

Up to 65,000 symbols both corpora agree. The last doubling gains 12 bytes on the mixed corpus and 7 on real text, so about 5 bytes of the mixed figure come from its splicing. I stopped there for that reason.
`symbol_benchmark` holds out other contracts, and gives 116.4 of 737.5 bytes. In the packs of a node, the same contracts took 273 bytes with zstd, and take 143 to 151 with the dictionary of the first pack.
With 65,000 symbols, German statutes took 91 of 376 bytes after 3,000 samples, and Chinese ones 119 of 458 after 1,200.

| Change | Effect |
|---|---|
| A phrase needs 2, 4 or 6 documents instead of 3 | Within 2 bytes with a full sample and 65,000 symbols; with 131,000, more than 3 leaves the table unfilled on real text. With 8,192 samples, 2 gains 4 bytes and 6 loses 10. |
| A word needs 2 documents instead of 3 | -1 byte, but an erasure would replace the dictionary far more often. Rejected. |
| A word needs one document | +1 to +11: rare words displace phrases. |
| A second training pass | No gain with a full sample |
| 2.5 times the candidates, and twice the samples | -2 on the mixed corpus, for twice the training. The candidates alone gain nothing on real text. Rejected. |
| Prefetching the symbols that the encoder verifies | 9.4 to 10.0 µs became 8.2 to 8.5. |
| Prefetching three words' trie nodes instead of two | No gain |
| Huge pages for the encoder | 7.3 µs in one run. Not built. |

Decoding takes 1.5 µs. It runs in three passes, codes, extents and bytes, so that the misses of a cold table overlap. A training takes 1.5 s, normally once in a shard's life.

A document's ID now joins its metadata in the run, the checksum has 4 bytes and the directory is compressed. Together a text takes 8 bytes beyond its frame, dictionaries included.

## A dictionary that many packs share

A copy in each pack would cost 70 bytes a text. So it is a file, and a second copy keeps one bad sector from making a whole shard unreadable. The price is that a pack is no longer
readable by itself: an older pack that is put back after its dictionary was erased counts as damaged.

| Erasure | Verdict |
|---|---|
| Replace the dictionary when any sample dies, as before | With 65,536 samples, every erasure would compress the shard again. |
| Blank the dead symbols in place | No text is compressed again, but a dictionary becomes mutable, and an encoder that still uses a blanked symbol loses data. |
| **Replace it when a symbol occurs in no live sample** | Chosen. What a live text has too is no trace of a deleted one. |

The check encodes the samples again, which should take about a second. A symbol has three documents, so I estimate that a replacement is due after about 3% of the sampled documents have changed. It
costs a decoding and an encoding for each text. Only the sample's range is searched, because searching the whole shard would cost as much as the replacement. The code lengths still reflect the counts of deleted texts, as zstd's entropy tables did.

## What went wrong

- The tail pack at first read all its rows before it compressed any, which is 512 MiB for the longest texts.
- A test expected a pack to shrink when one text is erased. A text is now smaller than the variation of the compressed directory.
