# Audit of the floors, write batches and pipelined changes

A tester who wrote none of the changes from `1c9cd23f` to `17a4e3b1` read those to the protocols, and aimed a fault at each. No wrong answer or lost write was found.
Three random audits failed, because one shard stayed congested. All runs had four cores of a machine with a load average of 35 to 150, so they give counts and no timings.

## Aimed faults

| Change | Fault | Result |
|---|---|---|
| Only a raised shard's requests are repeated, and a read of the floors includes uncommitted updates | `test_rising_floors.py`: a gateway reaches only an evicted replica, while the floor shard is paused, or its primary is cut off with a logged update. | 96 raised floors, 297 `changed` verdicts and 5,748 exact answers. Without `discard_lists`, it shows a deleted passage in its first round. |
| Batched writes, shared embeddings | `test_batched_writes.py`: rival conditions, one key on two gateways, and parts of one document arrive together, beside kills, pauses, drifts and splits. | One order in all 137 rounds of the first run |
| Pipelined steps, the seal's refusal | The same file: 16 concurrent changes create each other's matches. | Passed. A later test in that file detects the removal of the order check in `find_ready_change`. |
| One authorization, walls in a batch | `test_request_segments.py`: a wall and a revocation fall between a head and its body, and between pipelined requests. Puts race with a hiding put. | All bind. |
| Range summaries, budgets, posting decoder, a repaired shard's layout | 400 searches with filters on 480,000 passages, after a load, four repairs beside edits, and a restart | All 2,791 full answers equal those of `1c9cd23f`'s build without repairs. |

The sample's poll rule and the wait before a finalization were only read. The first version of the floor test missed its mutation: a gateway that hears from a controller
asks the evicted replica last, after the verdict. The test now cuts those links too.

## Random faults

Except for one false alarm, no history had a violation. `17a4e3b1` is a GCC release build, and only the `load` command has changed since. The others are Clang builds.

| Commit | Audit, seed | Requests | Searches checked | Faults | Result |
|---|---|---|---|---|---|
| `a9235138` | `splits`, 901 | 122,301 | 44,039 | 55 | Passed |
| | `documents` with splits, 902 | | 7,256 | 83 | Passed |
| | `handovers`, 903 | 121,416 | 42,197 | 41 | Passed |
| `28d1b786` | `zones`, 911 | 109,164 | 24,464 | 41 | Passed |
| | `walls` with splits, 912 | | | 70 | Passed |
| | `features`, 913 | 85,178 | 18,237 | 54 | **Congested** |
| | `documents` with fetches, 914 | | 6,726 | 63 | Passed |
| | `damage`, 915 | 84,224 | 28,774 | 20 | Passed |
| `17a4e3b1` | `splits`, 921 | 55,565 | 18,047 | 25 | **Congested**, and a false alarm of the erasure check |
| | `features`, 922 | 58,582 | 24,085 | 15 | **Congested**. An erasure did not end in 120 s, so the final reads did not run. |
| | `damage`, 923, with 2 backups | 63,636 | 21,178 | 10 | Passed |
| | `documents` with splits, 924, with 36 backups | | 6,659 | 58 | Passed |
| | `zones`, 925 | 77,882 | 20,870 | 34 | Passed |
| | `walls`, 926, with 110 changes | | | 56 | Passed |
| | `splits`, 927, at a load average near 50 | 61,064 | 23,442 | 32 | Passed |

The audits write under a declared schema, and do not change it. Power loss and separate machines were not tested.

## Findings

**A shard stays congested (open).** In the three failed runs, the load average rose above 100, and clients got no update or delete by filter through for 120 s. With seeds 913 and 922,
shard 1's replicas were evicted in turn as stalled. It holds the document `a b?%`, whose 3,333 passages get a sixth of all puts. After each start of a change, a put
into it reads and evaluates all of them in `list_blocked_ids`. The clients repeat their changes without a key, which probably sustains that. It is not new, and the pipelined
steps of [split-audit.md](split-audit.md) do not cure it. With 8 clients of each kind for 4 s, in three alternating runs:

| The nodes' processor time for each put | `1c9cd23f` | `28d1b786` |
|---|---|---|
| Into such a document, without changes | 13 to 16 ms | 11 ms |
| Plain passages, beside deletes by filter | 19 to 23 ms | 19 to 24 ms |
| Into such a document, beside them | 124 to 170 ms | 118 to 139 ms |

**The erasure check has a false alarm (open).** It found the tag `load3.3` in a dictionary. No symbol has it: the table stores the symbols' suffixes one after another, and those of
`32,904],"tag":"load3.`, `33` and `33"}` spell it. `read_decoded_parts` should search only the symbols of a dictionary that it can parse.
