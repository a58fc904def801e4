# Bug 4.2: a gateway without its link to the controller missed failovers and upgrades

**Found.** Three independent testers (models) cut only that link. After a failover or an upgrade the gateway failed its requests, and stayed
ready.

**Cause.** Only a controller's reply to a heartbeat changed the gateway's view, and an upgrade skips members that seem dead.

**Fix.** A gateway that has tried every controller sends its heartbeat to a node, which forwards it. The gateway thus stays a live member,
gets each view, and an upgrade waits for it. It probes the controllers meanwhile, and returns to the direct link when the active one
answers.

**What cannot be fixed.** A restarted node does not serve until a controller has issued a new epoch. The frozen promises disagree here (Z9): G17 lets a
node start and serve without a controller, and G18 requires one after a restart of a shard's replicas.

While a voter is absent, no fix is safe. Take replicas A, B and C, and two runs. In the first, C and the controllers die, and A restarts. In the
second, B is cut off, a new epoch of A and C acknowledges a delete, C and the controllers die, and A restarts from a snapshot of its disk from
before that epoch. One outdated disk is within the fault model (G2). A and B have the same state in both runs, so an answer in the first is a
deleted passage in the second. If B and C still run, the shard serves without A anyway.

That left the case in which every voter is reachable and a majority has restarted. **It is unsafe too**, because the voters that a disk names may
no longer be the shard's. Take five nodes, a shard on A, B and C, and a gateway G. Stop A, B, C and G, and take snapshots of A and B.

| Run 1 | Run 2 |
|---|---|
| Nothing happens. | A and B start. C stays down and is rebuilt on D. B stops and is rebuilt on E. A, D and E acknowledge a delete through another gateway. A stops, and A and B are restored from the snapshots. |

In both runs, A, B, C and G now start, and reach nobody else. Run 2 is within the fault model: of the shard's disks, only A's is outdated, and no
operator has declared anything. The four processes have the same bytes in both runs, with equal and fully applied logs, and clocks may be
wrong. So they act alike, and an answer in run 1 is a deleted passage in run 2. That rules out any protocol, a unanimous epoch change included.
A cluster of exactly three nodes is no exception, since D and E may have joined after the snapshots. Nor does asking the floor shard help: A, B
and C may be its former voters too.

A second review considered two designs, and built neither:

| Option | Why not |
|---|---|
| All voters issue an epoch together | Epochs would have two sources, so a controller could issue the same number for another configuration. The checks of copied directories, forks and declared losses are in the planner, and would be needed twice. |
| Reads whose fence finds equal, fully applied logs on all voters | Three disks that were rolled back together pass it. Today such a shard waits while etcd or any gateway knows of a later write, so every read would have to carry the gateway's last commit. Nodes would also act on a stored view, from which they now take no assignment. |

Both trade a wait, which needs the loss of all controllers or of most of etcd, for new ways to a wrong answer.

**Cost.** While no controller is active, each round of attempts includes one node, which takes up to 300 ms if that node is paused.
Operators' commands are not relayed.

**Tests.** `test_gateway_without_controller_link_follows_upgrade_and_failover` in `tests/drift/test_upgrade_faults.py`.
`tests/cluster/test_restart_without_controller.py` stages both runs, and expects a 503 until the controller returns.

**Review.** An independent tester (a model) found the argument sound. Run 2 rolls back two disks, and is within the fault model because that counts
a shard's present replicas. In both staged runs, however, the 503s came from the restarted gateway, which had no key lease or no confirmed model, so they
would pass with replicas that serve. A third test keeps the gateway running, as the replaced expected failure did, and checks that the shard is named.
