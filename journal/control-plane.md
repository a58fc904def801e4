# How the controller hears from 1,200 replicas

## Problem

Writes must resume within 3 s of a node's death, 1,200 replicas must start within 30 s, and neither may flood etcd. A new
epoch pauses a shard's writes until its activation has been recorded and has reached the replicas, so a failover takes
two round trips through the controller.

All figures are from an AMD EPYC (Zen 5) with virtual cores that other builds and tests shared, so they are
observations, not controlled comparisons.

## Options

| Question | Options | Choice |
|---|---|---|
| Who talks to etcd | Every node holds a lease and a watch; or only controllers | Only controllers. An etcd election extends or drops leases, and watches lag without bound, so both would be hints that still need a fallback. The first option was not built. |
| How changes reach a member | Poll every 200 ms; long poll; poll and prompt | Poll and prompt. By arithmetic, plain polling adds up to 200 ms to each of a failover's four hops. A long poll needs a second request in flight for reports, and then ordering between the two. A prompt has no content, so losing it costs one interval. |
| What a member's code has to do | Push each change; or return a complete report when asked | A complete report, which the client compares with the last acknowledged one. No caller can forget a change. |
| Leader election | Rewrite a key three times a second; or a lease | A lease. Rewriting would take over about a second sooner, but an idle cluster would add 260,000 revisions a day. |
| A transaction with an unknown outcome | Read back and reconcile; or end the term | End the term. Rewriting the leader key fences the delayed transaction, and the recovery code is the start-up code. |
| Repair grants | In etcd; or in memory | In memory. A wrong grant costs only CPU, and a new term reads the running repairs from the reports. |

## Measurements

`control_plane_benchmark` runs a real controller and etcd against simulated nodes. [shard-splits.md](shard-splits.md#the-control-plane) has its results.

With real processes, 400 shards × 3 replicas on 12 empty nodes, on 20 cores at a load average of about 75:

| | Three runs |
|---|---|
| `cluster up` | 2.65, 1.74, 1.43 s |
| etcd transactions for that | 32, 42, 31 |
| `cluster up` after `cluster down` | 1.47, 1.34, 1.54 s |

`tests/operations/test_many_shards.py`, the same shape with 40,000 passages, about 300 searches/s and 100 writes/s, one run:

| Operation | Seconds | Answers not full | Slowest write |
|---|---|---|---|
| Model upgrade | 5.0 | 0 of 1,480 | 0.08 s |
| A node killed, and its 100 replicas rebuilt after a timeout of 5 s | 9.9 | 0 of 3,019 | 1.49 s |
| The node restarted, and 100 replicas moved back | 10.4 | 0 of 2,886 | 0.05 s |

The 1.5 s failure timeout is nearly all of the write pause.

## What went wrong

- **Every heartbeat woke the planner.** Under writes each report has a new passage count, and the first version replanned
  the shard for it. The steady state took 0.45 and 0.49 cores in two runs, and the profile put 46% of that in the decision
  thread. With a separate path for counts it took 0.21 and 0.23.
- **A restart made epochs one replica at a time.** The planner acted on the first majority of reports, and then admitted
  the third replica and moved the primary: 2,698 decisions for 400 shards. Waiting up to 2 s for all live members, while
  none serves, brought it to 1,600. The minimum is 800: the first epoch still admits only a majority.
- **A standby looked for a new model among the nodes.** It asked four random peers of 416 every 200 ms, when only the
  active controller had the bundle. Two upgrades took 6.8 and 44 s. It now asks only controllers and gateways: 3.6 and 3.7 s.
  A gateway still asks random peers, so by arithmetic the first of two gateways beside 400 nodes needs about 5 s.
- **A controller that reached etcd but no node kept its lease.** Resigning when most nodes are silent would alternate the
  controllers for as long as those nodes are really down. The standby has better evidence: nodes call it only when the
  active controller fails them.
- **A damaged `cluster-id` file stopped a node for good.** The black-box test that truncates every file found it.
