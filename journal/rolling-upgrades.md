# Rolling upgrades

## Problem

Every release so far needed a full stop, because frames of another version closed the connection and a node converted its database at the start. A later release can
be rolled in only if the release that it replaces already does its part. So the question was what 0.3.0 must do, although it has no second format yet.
`docs/internals/cluster-version.md` has the result.

## One number instead of a handshake for each connection

| Option | Why it was not chosen |
|---|---|
| Each connection negotiates the highest common version | A log entry is sent to one peer today and to another next week, and stays on disk. Only a version of the whole cluster tells a primary what every future reader understands. |
| A flag for each feature | The combinations cannot be tested, and the operator has one decision anyway. |
| **One cluster version, and a supported range in each heartbeat** | Chosen |

The version needed no new file and no new header field. The frame's version byte is 5 plus the cluster version, and the number in the first line of `cluster-id` is the
cluster version. Both are therefore unchanged at version 1. A file of its own was the first idea. A crash between writing it and writing `cluster-id` would have left a
directory with a version and no cluster, which could then raise the version of another cluster.

## How a process learns of a finalization

A secondary must not store an entry of the new format while its directory still admits the old release. These options were reasoned through, and only the last was built.

| Option | Result |
|---|---|
| From the view only | A node that is cut off from the controller stores new entries under the old version, for any length of time. |
| Refuse frames of a higher version until the view arrives | Safe, but requests fail during each finalization, and for a whole takeover if the controller dies then. Heartbeats and their relays need exceptions. |
| Two phases: every member stores the version, then the controller enables it | A member that is down blocks the second phase, or needs one of the other options too. |
| **Each request and reply raises the receiver's version before it is handled** | No waiting and no second state. It costs one synced write on a network thread in each upgrade. |

Operators rehearse upgrades on a copy of the disks, which has the same cluster ID and asks the original's controllers who is active. So greetings and the methods that need
no membership raise nothing. A copy that can reach the original's nodes with other requests would finalize the original. Such a copy already exchanges keys and log entries with it.

A process that starts with an outdated or empty directory cannot know that it is too old. It keeps running and logs the refusal, as it does for another cluster, because
a frame from outside should not be able to end a process.

## Unknown fields

Protobuf ignores unknown fields, so a forgotten gate would drop a condition of a write or a restriction of a key without any sign. `check_fields_known` walks each RPC message, etcd
record and log entry. The price is that a release cannot even add an informational field before the finalization. One rule seemed better than a list of harmless fields.

A comparison of the descriptors of all four earlier releases with today's showed that each removed field of a stored message is reserved, so reserved numbers pass.

Thread processor time on a busy machine, clang `-O2`, three runs of 20,000:

| Message | Parse, µs | Check, µs |
|---|---|---|
| Scan request, 8 nearly empty queries | 0.8, 0.6, 0.6 | 1.6, 1.6, 1.7 |
| Scan reply, 8 queries with 1 hit each | 1.7, 1.5, 1.4 | 1.8, 1.9, 2.1 |
| Scan reply, 8 queries with 10 hits each | 12.7, 12.2, 10.1 | 9.2, 8.0, 8.2 |

By extrapolation, a search over 32 nodes costs a gateway 8 to 35 µs more. It was not measured in a cluster. If it matters, the greeting could announce the sender's highest version, and
only the messages of a newer release would be checked. Stored rows are not checked: the directory's version guards them.

## The second build

A second compilation of the tree would double CI's build. A test switch in the binary would put test code on the serving path. `driftless_next` instead links the same libraries with one
more object, whose symbols hide three archive members. It costs one translation unit and one link. Its write entries get a checksum field at version 2, and it aborts if it reads one while
its own version is lower.

The test's load is passages, gets and searches. The other features have no gated change in that build, so they would only repeat their restart tests.

## What the tests catch

| Removed for one run | Test that failed |
|---|---|
| The gate in the second build | The roll under load. The 0.3.0 nodes refused the entry, named field 1000, and left service. |
| The raise by requests and replies | A node without a controller never stored version 2. |
| The recovery from heartbeats | The cluster reported version 1 after a restore of etcd. |

## An independent test

A tester who wrote none of this (a model) read the protocol, and arranged these schedules. The histories under load passed the fault tests' checker.

| Schedule | Result |
|---|---|
| A member is rolled back while no controller runs, and the command reaches the next controller before that member's heartbeat | **Bug.** The finalization used the record in etcd, and excluded a running process. A new controller now waits for each member's report, or for the failure timeout. |
| A node, a gateway or a controller is rolled back after its last heartbeat, and is paused during the finalization | It stores nothing of version 2 and logs its refusal. That gateway answers 503, and the others give full answers. |
| etcd is restored to before the finalization, and a controller of the old release with an empty directory wins the election | The other controller takes over, and recovers version 2. |
| Upgrade, rollback, upgrade and finalization with kills: six seeds, and two more between a GCC and a Clang build | No violation, and no partial answer |

The author's run had five 503s that were not traced. Five seeds with every response logged also had five. Each came from a gateway within 0.5 s of its start, before it had its
[key lease](key-lease.md). In eight further starts, `/readyz` never succeeded before a search did, so a load balancer sends no request in that time.

`tests/simulator/release_upgrade_test.cpp` runs 600 seeds. It drives the coordinator, the finalization and `ClusterVersionState`. The RPC layer, the election and the files are models,
so the places where those call `raise_cluster_version` are covered only by the cluster tests. Each of six removals fails it. The removal of the new wait
passed until the simulation rolled a member back during an election. It then failed first at seed 310.
