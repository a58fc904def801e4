# A reliable and affordable test pipeline

## `cluster up` returned before a gateway had its settings

`test_up_changes_fault_injection_of_running_cluster` failed once on an idle 32-core machine, after passing on busy ones.
`cluster up` restarts the controllers for a changed flag, and waits for the active one to report no pending condition.
A new term knew only the nodes, which have records in etcd. If the nodes and the command were faster than a gateway's
next heartbeat, nothing was pending, while `/readyz` answered 200 from the gateway's old view.

| Option | Verdict |
|---|---|
| Poll for the 403 in the test | Hides the defect: a user who disables fault injection has the same window. |
| Compare the term in each gateway's `/readyz` | A new field for one caller, and no cover for standby controllers. |
| Require each process of `cluster.json` to be alive in the controller's state | Chosen. The pending condition then covers its view version. |

The regression test holds one gateway's heartbeats in a proxy, so it fails on the old binary without relying on timing.
Key revocation and upgrades walk the same member list, so a new term now also learns the gateways from its members.

## Tests that failed rarely

The rebuild test overwrote the largest manifest of a killed node. In 3 of 201 kills, RocksDB was switching manifests and had left two of equal size.
Overwriting the one that `CURRENT` does not name gave the failure seen in CI each time: no rebuild, and every replica verified. All other tests were then
read for the same kind of fault, a precondition that is likely but not ensured.

| Assumption | Found by | Now |
|---|---|---|
| The largest manifest, log or pack is in use | CI | It is taken from `CURRENT`, the synced markers or the pack rows of the paused node. |
| `SIGSTOP` has taken effect when `kill` returns | Reading; it fits a paused gateway that once applied a put | The harness waits until every thread has stopped. |
| "Verified" describes the process that was just started | Reading | The harness first waits for its heartbeat. |
| A cluster state comes from a controller | Reading | The harness skips a gateway's own copy, which lacks fields. |
| No file vanishes while a running node's directory is read | Reading | The nodes are paused, or only model files are read. |
| A kill comes before a snapshot transfer ends | Reading | Otherwise the disk is emptied for the next transfer. |
| Nobody takes the port of a stopped etcd | Reading | A bound socket holds it. |
| Of 24 large answers, some fit the memory budget | 30 tests at once on 16 cores | The test was right: see [gateway-memory.md](gateway-memory.md). |

## clang-tidy

It was the largest part of a run. Processor time for `src/gateway/api/fault_routes.cpp`:

| Option | Seconds | Verdict |
|---|---|---|
| Version 16 | 14.3 | Two thirds go into matching declarations in system headers. |
| Version 16 with one check | 5.2 | The cost of parsing. |
| Version 16 with `-fdelayed-template-parsing` | 7.4 | Skips our own templates where they are not instantiated. |
| One translation unit for each module | Not measured | Names in anonymous namespaces collide. |
| Version 22 | 5.0 | Chosen: it skips system headers, and has more checks. The whole stage takes 632 s on two cores. |

Four new checks are off: enum sizes, constant seeds, throwing static initializers, and `string_view::data()`, which it
reported in calls that pass a length.

## Two cores

A whole run from a fresh clone with an empty compiler cache passed in 5,688 s (f9ca27d), of which the cluster tests took
1,610 s, one at a time. Two at a time, they took 983 s (e5dff76, one run each).

## The bundle fuzzer

It ran 2,840 inputs in ten minutes, and a changed character entry was hardly ever in the text that it then embedded.

| Change | Inputs a second, on shared cores |
|---|---|
| Parse the contents only, without the bundle's digests | 8 |
| Also copy arrays with `memmove`, since `ranges::copy` of `std::byte` was a byte loop | 20 |
| Also no coverage tracing in the hash functions | 39 |

Each edit now adds the character that reaches it to the text. As a control, `CharacterTable::validate` was made to
accept an entry that ends one past the replacements. With offsets drawn from the last 256 replacements, 3,690 inputs
missed that. With the entry's end drawn within four of the limit, about 510 inputs found it.

Ten minutes each on e5dff76 found nothing: 31,488 bundles, 1,732,841 texts, 1,181,314 filters, 5,611,241 frames and
51,760 stored records.

## ThreadSanitizer and RocksDB

With only `race:librocksdb.so`, three snapshot tests and a restore timed out: a replica took 10 s to store a chunk of 1 MiB. One
run also reported the scrub's read of a value in a memtable, because the stack of RocksDB's write could not be restored and so
matched no suppression. With `called_from_lib:librocksdb.so` too, those four tests pass in 60 to 125 s.

Of 372 cluster tests on 24 cores, six at a time, 370 then passed. The load into 16 shards exceeded the write timeout. One
controller reported a read in `ASN1_STRING_cmp` against an allocation in another thread's handshake. Both were inside OpenSSL,
which appears to fill a shared certificate's cached fields under a lock and to test them with an atomic, so that function is suppressed.

## ThreadSanitizer and protobuf's maps

Under the sanitizer, protobuf's header adds two members to `MapFieldBase` that the system's library lacks. Once the check for unknown fields read maps
by reflection, every node crashed as it started. `cmake/thread_sanitizer` hides the sanitizer from that one header.

The only reported races were then reads by the leader of a RocksDB write group, which appends the other threads' batches through libstdc++. Those stacks have
no frame of RocksDB, so `RowBatch::write` is suppressed. That would also hide a real race below this function.

The run that followed, at `5a3e0472` and `28d1b786`, was partial: it had five cores of a machine with a load average above 100. It reported no other race.

| Tests | Result |
|---|---|
| 19 smoke tests, with a build whose check skipped maps | 18 passed. The split's test had searches refused with 429, and passed with less load. |
| A sample through splits and kills, concurrent changes by filter, backups during a split | Passed |
| `test_bulk_load.py` | Timed out before the nodes entered bulk mode |
| Unit tests of `common`, `http`, `rpc`, `security`, `replica` and `node` | Three failed, apparently by timeouts, and passed with less load. |
| Unit tests of `repair` and `storage` | Stopped after 10 of 49 and 47 of 132 had passed. Two of `repair` failed: one passed with less load, and the other's repairs took 76 to 84 s. |
| The other unit tests | Not run |

## Forks in an xdist worker

Five tests in a row failed in one worker with "workload process 0 exited with 1", and no traceback. execnet can run a worker's tests outside the main thread, and
in Python 3.11.2 a `multiprocessing` child of such a thread exits with 1 after its work. Running pytest in such a thread reproduces the exit code, and
`conftest.py` now gives the child a proper main thread. The five tests pass since.
