# Whole documents, exact counts and usable results

`count --excludes "force majeure" --distinct document` gave 455 contracts where 269 lack the phrase, because conditions applied to single passages. Counting
contracts failed beyond 4 million, and groups beyond 100,000. A search for a name took 8 times a plain one.

Times are for one shard of 5 million mixed passages, on three threads of a Xeon virtual machine with a load average of 50 to 120 on 32 threads. Builds
shared those threads with the node's low-priority workers, so times vary up to twofold.

## Document scope

| Option | Result |
|---|---|
| A document number for each row | Not built: 4 bytes a passage. |
| Hash each document's ID for each request | Not built: 100,000 inserts, even for one match. |
| Runs from the two bits that a row already has, and a hash table of only the scattered documents | Chosen. It adds 2 to 5 ms to a search. |
| Decide each term fully, one after the other | Not built. It needs no memory for each term, but a search would read as much as a count. |
| Keep each term's bounds, and decide a document when one of its rows is picked | Chosen. Searches and lists keep their probes. It costs two bits a row for each term, hence the limit of 32 terms. |

A document stops reading at its first match, so the contracts with `of the company` take 1.3 to 1.9 s, and its passages 5 to 8 s.

The wall limits the evidence, and the filter does not. A named wall is tested late, on the rows that the index leaves. So it is applied to each term before the
widening, to the result, and to the filter's rows, because a hidden row could otherwise change the number of reads and so cause a 400.

An unfenced scan cannot judge a new passage by its own text under this scope, so each one that is near enough conflicts.

## Counts

A shard counts its documents by their IDs, and the gateway adds. A plain passage may name a document of another shard in its field `document`. Those values still travel as keys,
and if both kinds occur, a second round makes the shards report the named documents as keys too. Falling back to keys for all would let one such passage bring the limit back.

With 4.2 million documents of one passage in four shards, the command counted them in 2.1 s, and printed 1.4 million groups in 7.5 s (one run each).

Pages are in the order of values. The largest groups first would need the whole tally on the gateway for each page. A request without `limit` still gets a 400 beyond 100,000
groups, since an older program would take the first page for all.

## Speed

| Change | Effect, in single runs unless stated |
|---|---|
| Sorted lists for small sets, parallel lookups, and no lookup of the indexed passages in a complete segment | Order number: 5.5 to 2.8 ms. Measured together. |
| Probe after 32 candidates instead of 5,120, and read a probe in steps | A typical name reads 16 texts instead of some hundreds. With the row above, 14 to 8.5 ms. |
| SSE2 for plain words and line breaks, and a tighter loop for a phrase's first word | The slowest pair: 300 to 200 ms. Measured together. |
| Look up only the next rows' segments after a few unfinished matches; take a plain top k from the first probe | Not measured alone. |
| End the probes at `max_document_count` | On four nodes, a search read all 10,000 candidates before, and now under a fifth. |

Three alternated runs of GCC builds, before and after:

| Request | Before, ms | After, ms |
|---|---|---|
| Plain search | 1.8, 1.9, 1.7 | 1.8, 1.8, 1.5 |
| Order number | 7.6, 7.3, 7.2 | 2.8, 3.0, 2.2 |
| Name | 18.9, 15.8, 18.8 | 7.5, 7.9, 7.2 |
| Slowest count of a pair | 325, 311, 627 | 260, 381, 221 |

An earlier pair of runs at a load average of 55 gave 15.8 and 5.1 ms for a name, beside 1.4 and 1.6 for a plain search, and 340 and 172 ms for the pair. So the goals of three times
a plain search for a name, and 200 ms for each pair, are not shown. They are for four cores, and nothing was measured on four idle ones. In a quieter minute, two of the slowest pairs
took 173 and 180 ms on the three threads, and 460 to 490 ms of the node's processor time.

Wrong guesses: clang turned a loop of 16-byte copies into a call of `memcpy`. A start restores rows in interleaved chunks, so a shard has far more runs of versions than segments, and listing them
took a tenth of a name's search.

Next steps:

- A name's search is now mostly lookups: three terms in each of 77 segments, each with a read, a checksum and a scan of a block. Fewer, larger segments would cut that.
- A pair's count is mostly decoding and tokenizing texts that lack the pair. A scan of the raw bytes could reject plain ASCII texts, but would repeat the tokenizer's rules.
- `NOT` and pairs of common words still decode whole lists before a search probes.

## Results

CSV is made by the clients, because a list's columns are known only after its last page. The command, the Python client and the page therefore each have the rule for cells, and tests compare their files.
An apostrophe is visible in Excel, but `="007"` is itself a formula, and a leading tab is on the usual lists of dangerous prefixes. No file was opened in Excel itself.

Highlights are computed on the gateway, by the tokenizer without its shortcut. They mark each occurrence of a term, because the partner of a `/N` may be in the next passage, which the gateway lacks.

The contract search is a page of its own. The dashboard still has its own search box and grammar, which could now be deleted with their tests.
