# Bug 27.1: a restore of etcd revived a `--lost` declaration, and acknowledged writes were lost

**Found by** an independent tester of replication and recovery (a model).

**How it showed.** A snapshot of etcd was taken while node-0 was declared lost. node-0 returned with a new disk, and acknowledged writes with
node-2 while node-1 was down. One outage then took etcd, the directories of the controller and the gateway, and the disk of node-2. The shard
restarted from node-1 without those writes, and kept serving when node-0 returned with them.

**Cause.** Only etcd records the end of a declaration, and a tenure cannot tell whether etcd was restored. The revived declaration stood in
for the report that would have revealed the newer configuration. It then also counted as the operator's decision to give up the forked log.

**Fix.**

- A declaration records its tenure. One of an earlier tenure does not help to confirm a configuration. It counts again once the reports have
  shown that the configuration is current, since that proves that the node has not rejoined the shard.
- It also records each shard's greatest known epoch, and gives up no forked log of a later one. The shard halts when such a log returns.

Dropping every declaration at a takeover would have been simpler, but would have halted a shard again for a fork that was already given up.

**Cost.** If the controller changes while a shard still needs a declaration to reach a majority of reports, the operator has to repeat it.
`status` prints the command. A declaration that an earlier release stored has no epochs, and gives up any fork as before.

**Tests.** `tests/cluster/test_ended_declaration.py`, and `EtcdRestore.revived_declaration_does_not_replace_a_report` in the simulator.
