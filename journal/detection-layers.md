# Four layers of drift detection

## Problem

A periodic probe leaves a window: a replica that drifts just after its probe stores wrong vectors until the next
one. We measured that window on an idle cluster (32 shards, 3 replicas, the CUAD passages, a fitted model) with
`bench/repair/measure_repair.py detection`, from the fault's request until `GET /v1/cluster` showed it:

| Drift | Found by the anchors alone after |
|---|---|
| Weights, both tokenizer variants, both normalization variants, scale +0.01%, projection, partial upgrade | 0.41 to 0.46 s |
| One word's row, 32 different words | 1.2 to 50.4 s, median 24.5 s |

At 35 writes a second, half a second is 17 wrong vectors, and during a bulk load it is tens of thousands. For a
single row the window is a hundred times longer, and a faster rotation only shrinks it. [drift-impact.md](drift-impact.md)
has what such vectors do to answers.

## What each layer catches that the others miss

`measure_repair.py layers` changes one word's row, which the sentinel does not read, and then uses that word once.
Three runs, with other words each time:

| Scenario | First detector | After | Why the other layers miss it |
|---|---|---|---|
| Nothing uses the word | `anchor_probe` | 37, 35, 25 s | No write, vector or query contains it. |
| A write reaches the drifted primary | `write_witness` | under 0.01 s | Without a digest from outside, the primary would log its own wrong code as the truth. |
| A write reaches a drifted backup | `vector_store` | 0.01 to 0.03 s | The gateway and the primary agree, and both are right. |
| A replica re-embeds its stored vectors | `vector_store` | under 0.02 s | No write takes place. |
| A write passes the drifted gateway | `write_witness` | under 0.01 s | The gateway's row checksum fails before a digest is sent. |
| A search passes the drifted gateway | `query_witness` | under 0.01 s | Every stored vector is right. |

In the last five the check ran inside the request, so no wrong code was stored or used; the time is that of the
report. The anchors would have needed the 25 s of the first row.

Three more cases leave every embedder healthy, so no probe can ever find them. They cannot be injected through
HTTP, and are tests in `tests/unit/repair`:

| Case | Found by |
|---|---|
| 3 of 4,000 vectors altered while the replica is closed | The start-up scrub, before the first scan. Exactly 3 are re-embedded. |
| A vector altered on disk under a running replica | The background scrub, or a gateway's report that a winner's distance is wrong. |
| A wrong digest in the log | The store path, then an arbiter, then a correction record. |

## Decisions

**Probes use the witness path.** The first plan compared only the anchors' codes. A small change to one row can
round to the same code in its anchor and to another code in some passage. The witness path verifies the checksum of
each row that it reads, so the probe finds any change, and it still compares the codes.

**A gateway fails over instead of pausing.** Reinstalling a model takes about 0.1 s (the unit test repairs ten faults
in 1.1 s), which would refuse hundreds of searches. A standby instance on the witness path costs no memory, because
it shares the pristine table, and it checks every row itself.

**An arbiter keeps its bundle for 2 s.** One drift causes a burst of disputes. A fresh load and anchor pass for each
would hold every write of that burst for as long as a reinstall. The arbiter also embeds on the witness path, so the
reuse is checked.

**A drifted primary does not arbitrate every write.** After the first verdict, the node's own witness checks the
gateway's digests, and only a new disagreement goes to an arbiter.

**Another `--model` is not a drift.** The model store is content-addressed and the cluster's settings name the
digest, so a process cannot start in the wrong space. After an upgrade, a stale flag is the normal case.
