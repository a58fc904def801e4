# The controller's steps in a model upgrade

## Problem

A write needs a digest for every space that its shard has open. If gateways and nodes learn of a space at the same time, a
shard can open it before a gateway has fetched the 12 MB bundle, and that gateway's writes are refused until it has. The same
happens in reverse when a space is dropped.

## Options

| Option | Result |
|---|---|
| One setting for everyone, and gateways retry | Not built. Writes would stall for as long as the slowest gateway's fetch, which the control plane benchmark showed can take seconds. |
| Gateways learn first and forget last, with the stage in memory | Not built. A new controller would hide the target from the nodes again, and they would retire a half-built space. |
| The same, with the stage in the cluster record | Chosen. An upgrade is five transactions. On 400 shards under load, the slowest write took 0.08 s. |

## Details that the first outline lacked

- **A majority is not enough to switch.** It keeps answers full, but the third replica stops serving until it is ready, which
  removes a third of the capacity at once. The switch also waits for every replica that serves searches. A dead or drifted
  replica does not delay it.
- **Abort, and then the same upgrade again.** A replica can still report the target as verified while its retirement is in the
  log. The target is published only once no replica reports it.
- **Upgrading back at once.** The new target can equal the space that is being retired. It is accepted, and waits.
- **The revision follows the clock.** A shard ignores settings older than those in its log. After a restore of etcd a counter
  would be too low for good.

## A restored etcd

Restoring a snapshot rolls epochs back, and a stale in-sync set can elect a log that lacks acknowledged writes.

| Option | Result |
|---|---|
| Declare it unsupported | An operator would still do it, and lose data silently. |
| Each member syncs the newest revision that it has seen | Not built. It detects every rollback, but puts an fsync in every failover, on the thread that sends heartbeats. |
| Members return what they know to each new term | Chosen. It costs nothing in the steady state, and recovers fully while the nodes keep running. |

With restarted nodes only the logs show the rollback. Planning then waits for every voter, and a node that is ahead is not
told that it may delete its replica. A review found one more hole: a lost epoch that only an unreachable primary knows could be
issued twice, so epochs now skip a million after a rollback. A rollback stays undetected if every node with a newer log is
down; `docs/operations.md` says so.
