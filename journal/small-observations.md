# The testers' small observations

The testers' reports end with things that they saw once, without a script. Their leads from reading the code alone are not listed here.

## Tried again

| Observation | Result |
|---|---|
| `--start 010` and `--k 010` mean 8. | Fixed: both mean 10. |
| `update --remove --dry-run` is no dry run. | Fixed: it is refused (bug 2.8). |
| `--metadata client=null` stores the text `null`. | Reproduced. The flag takes a literal value. |
| `update --remove client=acme` reports updated passages, although none has a field of that name. | Fixed (bug 31.4). |
| With exactly 65,536 values, the last page of `collapse` by field gets a 400. | Fixed (bug 31.5). |
| `load` fails at once while nginx answers 502. | Reproduced with a mock proxy, and fixed (bug 31.6). |
| A client that pauses for 15 s in a reply is reset. | Fixed (bug 31.7). |
| A delete with an undecidable range gets a 503 during concurrent writes. | Not reproduced: 1,319 of 1,319 got the 400, beside amendments and puts of the document. |
| Without a controller, a paused replica slows a backup. | Reproduced, and not fixed: 40,000 passages took 54 and 57 s instead of 0.5 s, because a page first waits 5 s for that replica. The backup succeeds, and no speed is promised. |
| A gateway that is cut from a primary raises no alert. | `DriftlessShardUnwritable` now covers it. `tests/operations/test_write_health.py` checks its metric. |
| `restore --tls-directory` gets a 401 if an admin key is given too. | Fixed (bug 31.9). |
| A cluster without keys writes no audit line for its first key. | Reproduced, and no bug: the log is promised for authenticated requests, and such a cluster has none. The controller logs each new key, also of an import. The manual now says so. |

## Judged from the code

| Observation | Verdict |
|---|---|
| Python refuses to write a listed passage whose date was stored with `keep`. | A refusal that names its remedy, `date_order`. Only `load` is promised to accept it. |
| A non-Latin-1 `idempotency_key` raises `UnicodeEncodeError`. | Nothing is sent. |
| `write_passages` stores a `Document` as one passage. | The call contradicts the type annotation. The text is stored whole. |
| `load` exits with 0 for an empty JSON Lines file. | It reports 0 lines, which is right for the output of an empty `list`. |
| No failover happens while all gateways are cut from a primary that reaches its peers and the controller. | The writes fail, which a failure may cause, and `DriftlessShardUnwritable` fires. The failover is promised for a replica that fails, and this one has not. |
| Writes stop while one node is dead and a second is cut from the active controller only. | A failover needs a controller that reaches a majority of the shard. A standby takes over only when most nodes call it. |
| With 400 ms of delay on a node's links, puts take 3.3 s, and document writes over 11 s. | No latency is promised on such links, and the node is slow, not stalled. |
| A restore of etcd forgets later removals and `--lost` declarations. | Commands wait or fail until the operator repeats those, and no answer is wrong. [recovery.md](../docs/recovery.md#restoring-etcd) now says so. |

## Not tried again

| Observation | Described under |
|---|---|
| NFC drops U+11A7, and `[7, "7"]` collapses apart from `7`. | Bug 2.22 |
| A dry run or `write_documents` stalls at a paused gateway. Revocations stall after a restore of 9,000 keys. | Bug 4.21 |
| The Python client drops a dry run's `refusal`. | Bug 5.4 |
| A killed `restore` leaves its temporary key. | Bug 3.5 |
| A put with `1.0` is applied again after an upgrade. | Bug 1.5 |
| A filter of U+FDFA exhausts a gateway. | Bugs 4.7 and 4.8 |
| A phrase search gets a 400 on busy cores. | Bug 4.19 |
| A mistyped `--authority` overwrites `ca.crt`. | Bug 5.14 |
| nginx refuses the ID `../../../x.txt#0`. | The README's known issues |
