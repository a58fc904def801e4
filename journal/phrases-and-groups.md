# Phrases, grouped counts and long listings

Times are medians from `bench/clients/measure_contracts.py` on one 8-core Zen 5 virtual machine, with 5 million mixed passages in four
shards. They come from single runs, on machines whose speed varies twofold.

## Phrases

`"as is"` gave none of 10 hits with the phrase, although 28 passages had it. The conditions must apply before the top k, under every model.

| Option | Result |
|---|---|
| Positions in the postings | Rejected without a trial. Stop words would multiply the index's memory, and older models have no postings. |
| Read a text inside the scan, whenever a row would enter the top k | Rejected. A scan thread would wait for the disk. |
| Filter a deep search at the gateway | Rejected. It cannot bound the depth for a rare phrase. |
| Read all candidates, then search the matches | Used for counts and small sets. One node reads about 3 million texts a second, so a name took 1.8 s without postings. |
| Probe the nearest candidates, read those, and search the matches so far | Used for searches. It needs only "search these rows" from the index, and is exact under collapse and cursors, because it ends once the k-th hit is nearer than every unread row. |

Postings took a name's count from 1.8 s to 2 ms, and its search from 1.4 s to 5 ms. They may only drop rows that certainly lack a word. The
tokenizer joins single letters and numbers to their neighbors by punctuation, which a phrase ignores, so those words give no terms. A
random test then showed that the parts of a known compound had no terms either, so that `cola` would have missed `Coca-Cola`. Format 3 now
gives them terms. Word pairs are of no use, because a comma breaks a pair and not a phrase.

What went wrong:

- Probes grew to 65,536 hits. That raised the p99 of concurrent searches from 14 ms to over 200 ms. They now stop at 4,096.
- Switching to a full read only after the probes had cost as much wasted seconds on a phrase that no passage has. The share of matches so
  far now decides. Its price is that a search whose nearest 20,000 rows all fail reads everything, in 2 to 4 s.
- That also hit `excludes` of a frequent word that is in the query. Postings decide the rows without the word, but reading them for every
  search took the median from 7 to 64 ms. They are now read only if the first probe is not enough.

The words are the tokenizer's runs under a built-in character table, because a phrase must not change its meaning with the model. Sixty
random phrases over 800,000 passages were compared with a regular expression in Python. The counts differed once, by 8 in 654,786 for
`and`. The likely cause is the soft hyphen, which joins words here and separates them there.

### Names of frequent words

Counting such a name takes up to 0.4 s at 5 million passages. The cause is the number of candidates. Among 381 company names and 600,000
passages, the median name had 35 candidates. The worst were `Sub II` with 45,447 (2,928 matches), `Merger Sub` with 39,608 (37,917) and
`FOR Services` with 31,280 (730), at 38 to 45 ms on two threads of a loaded machine. In a profile, decompression took 35% of that time,
normalizing and matching 19%, and no other function over 4%. Only positions in the postings would avoid the reads, so nothing was changed.

### 400 or 429

A request that ran out of time got a 400 if the node had read at least one text per 20 us, and otherwise a 429. A sweep of `timeout_ms` at
600,000 passages showed 429 without any other request in two cases: the gateway's deadline passed before the refusal arrived (up to 30 ms),
or the time ran out in the probes (up to 150 ms, with k = 300). By the same rule, a slow node answered 429 even if an idle one could not finish.

| Option | Result |
|---|---|
| Also answer 400 if the texts exceed what an idle node reads, at 2 us per text and core | Chosen. It does not depend on load. |
| Count a probed row as 24 reads | Not built. Probes wait for other expensive searches, so load alone would cause a 400, which clients do not repeat. |
| Always answer 429 | Not built. Other replicas and the client would repeat a request that cannot succeed. |

The first two cases remain a 429, like any search that exceeds its timeout, and the manual now says so.

## Groups

Nodes send the values' keys themselves, not hashes or each shard's top groups, so the counts are exact. A key does not keep the spelling of
a number or a time, so a node reads those from the group's passage with the smallest ID, which makes the reply independent of the shard
count. That costs 0.3 s for 11,000 dates, against 0.2 s for 50,000 text values.

The reply was first serialized on the node's event loop. With 50,000 groups, the slowest concurrent search took 53 to 86 ms, and after the
move to a worker 13 ms.

## Listings

500,000 passages took 11.3 s by command. A page of 1,000 was a chain of steps on different threads, none above a quarter of the time.
Writing a page during the next request gained up to 15% by itself. With two fetch rounds instead of four, and a reserved reply, the time
for 250,000 fell from 4.1–4.9 s to 2.9–3.5 s. Parsing into a shared arena gained nothing, because of its reference counts.

Each page also evaluated the filter on the whole shard, which is quadratic. Segments are now visited by their next ID, and skipped once
the page is full. That was not measured alone; with everything, 500,000 take 5.7 to 7.1 s. The command still parses each page before it
asks for the next, and a selective filter is still evaluated in every segment.
