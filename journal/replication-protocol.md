# The replication protocol

The design's rules were reviewed but not model-checked. Working through them before writing code gave four
counterexamples and one simplification. The simulator then found two livelocks. Each case is a test in
`tests/simulator` or `tests/unit/replication`.

## Reads must not depend on the primary

The design's fence needs the primary, or else that everything the reader has logged is known to be committed.
If the primary dies between sending an entry and announcing its commit, no backup can tell whether it was
acknowledged, and the shard's reads stop until the failover. Every query touches every shard, and at 3,500
writes/s such an entry nearly always exists. A failover of 1.5 s then costs 15% of the answers in a 10 s window.

| Option | Result |
|---|---|
| A faster failover | Still hundreds of milliseconds without reads, and false alarms under load. Not built. |
| Backups infer the commit from each other's logs | Not linearizable: one backup serves the entry, and a later read on the primary, which lacks that backup's response, does not. Needs a write-back, and a timeout to choose the path. Not built. |
| Publish the commit position to a majority before applying | Chosen. Any majority then knows of everything that a client has seen. |

The cost is one more network round trip per write, with no fsync, and a fence that goes to all peers. The gain
is a single read path without a timeout that takes the fastest peer's response. In the simulator every read
completes within 10 ms of simulated time through the kill, pause or partition of a primary or a backup.

## Activation must be recorded before the epoch commits

In the design an epoch serves once its no-op is committed, and a recovery asks the last in-sync set that is
*recorded* as activated. Let {a, b, c} be recorded, and let {a, b} commit a write before its record. If a dies and
b loses its disk, b and c are a majority of the recorded set, and neither has the write.

Asking a majority of every epoch that might have been activated is safe, but it blocks "two replicas restart
while the third stays dead" whenever the controller planned an epoch around the dead node in between. So an
epoch now commits only after etcd has recorded its activation. That adds one heartbeat and one etcd write to a
failover. Reads stay with the last activated epoch meanwhile, so they do not pause.

This also made "a majority of the previous set has accepted the epoch" unnecessary. A newer epoch applies
nothing until a majority knows of it, and that majority meets every read quorum of the previous replica set.

## Membership changes wait for publication

"Only from a configuration recorded as activated" is too weak once the record can precede the replicas'
knowledge. With a and b cut off right after {a, b, c, d} is recorded, a second change gives {a, c, d}, and c and d
take writes while a and b still confirm each other's reads. The planner now waits for a report that a majority
knows of the activation.

## A recovery ignores reports that predate the activation

A delayed report from an earlier incarnation looks like a restart with an old log. With one rolled-back disk it
completes a majority that lacks a write. That epoch never activates, but its no-op wins the next comparison. A
report now counts only if its sender knows the activated epoch.

## No stored epoch

The design stores the accepted epoch, but a rolled-back disk forgets it anyway. Here an epoch names all its
members by incarnation, including those that are catching up, so a restarted replica ignores every epoch from
before its start. That removes one fsync per epoch and one stored format, and costs one extra epoch per restart.

## Livelocks that the simulator found

23 of the first 40,000 seeds did not converge after healing. None broke safety.

- A primary counted the time that an entry was committed but unpublished as its own apply stall. With its only
  in-sync peer restarted it reported itself as stalled, and the planner found no usable primary. Stalls now count
  from publication, and the planner ignores stalls when no majority is free of them.
- After a rejection the primary resumed pipelining at once. With logs that diverged over many short epochs,
  the rejections of later requests replaced the useful one, the search for the match outlasted the stall timeout,
  and the next epoch made the logs diverge further. The primary now sends one probe at a time until it matches.

A third came from reading the trace of the second: two members with one slow disk swapped the primary role at
every stall timeout, each time needing another slow fsync. The role no longer moves within a pair.
