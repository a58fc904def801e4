# The largest requests, and the congested audits

## Problem

Two targets were unchecked: no single request within the limits may cause an eviction or the timeout of another write, and the three audits that had ended [congested](speed-work-audit.md) must pass.
All runs shared four cores with compilers, on a machine with a load average of 80 to 180. Each figure is from one run.

## Single requests

The cluster had two shards on three nodes. Four clients each sent ten puts a second beside the request. The memory is the growth of `RssAnon`, in MiB.

| Request | Time | Slowest put | Gateway | One node |
|---|---|---|---|---|
| A document of 16 MiB, and its update | 1.3 and 1.5 s | 1.0 s | 76 | 158 |
| A document of 131,072 passages, and its delete | 3.1 and 2.8 s | 2.5 s | 64 | 297 |
| Updates that give it up to 120 MiB of metadata | 7.3 to 9.8 s | 4.8 s | 3 | 884 |
| A document of 8,000 passages with 1,300 fields, and its update | 0.7 and 3.7 s | 2.6 s, and some got a 429 | 31 | 966 |
| Four documents of 15 MiB | 4.9 s | 2.2 s | 283 | 223 |
| An update of 32 MiB of one document | 1.7 s | 1.5 s | 0 | 312 |
| 63 MiB of long texts, or of lists of 2,000 numbers | 2.1 and 9.8 s | 0.2 s | 169 | 268 |
| 2.4 million puts, and 2.2 million deletes | 46 and 94 s | 0.5 s | 629 | 271 |
| 600,000 documents | 29 s | 0.3 s | 18 | 401 |
| 1,000 searches with k = 1,000, some of which got a 429 | 24 s | 0.5 s | 709 | 65 |
| A count that groups 9.5 million list elements, which got a 503 | 11 s | 1.1 s | 0 | 30 |

None of these caused an eviction. One update of 3 million passages, among them those documents and lists, evicted a replica once, and puts got a 429: three steps with a huge document each could be pending.
No step now follows one of over 4 MiB until that is applied.

That is not enough on a starved node. An update of only the large documents and lists then ran three times. Twice it took 57 s, and the slowest put 8 s. The other run shared its cores with an audit's final
checks: a replica was evicted, puts timed out, and the update got a 503 and continued. Apart, the documents delayed a put by 2.7 s, and the lists by 1.0 s. In a profile of a put that took 6 s,
the apply threads had 23% of the node's processor time. The word index, the text packs and other work that the preceding load had left took most of the rest.
A document changes in one entry, so only lower limits on a document would bound that entry further.

The first run also showed that the new check of an update's texts read a long document once for each match. The survey now reads it once.

## Audits

Each ran for 300 s, with its original seed.

| Audit | Result |
|---|---|
| `features` 913, `features` 922 and `splits` 921, each alone. A sample during one showed the cores 0 to 6% idle. | All passed. The median answered delete by filter took 0.5 s in 922, and 0.8 s in 921. |
| 913 and 922 at the same time, partly beside other tests | 913 was not congested. In 922, some clients got no delete through for 120 s, since they wait for at most 4 s. It recovered under the continuing load. |

The second row ran before the erasure check read only a dictionary's symbols, and both runs also had that false alarm.

## Generated requests

`tests/api/test_generated_requests.py` found no defect with seeds 1 to 73, which are about 300,000 requests.
