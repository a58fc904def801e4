# Bug 3.9: `erase --wait` succeeded while a process still held the data

**Found by** independent testers (models) of the operator's tools, the gateway and the storage layer, and by a reader of the manual.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore of etcd, the erasure skipped a stopped node that had joined since the snapshot. | The controller recovered configurations and spaces from the members' views, but not the list of nodes. | It recovers nodes too. |
| It skipped a stopped node whose address another node used. | The other node answered for both. | The RPC layer's recipient check had already fixed it. |
| It skipped a gateway that was cut off from the controller, and held a retired model. | Only gateways with heartbeats were asked, and no reply counted as consent. | Every listed process is asked. Once the cluster has had an upgrade, each must answer. |
| A pack that the operator put back from before an erasure was never erased again. | Packs were selected by a list of purged versions, which the first erasure had emptied. | Each erasure compares every pack's versions with the live records. |

Recovering every node that some view lists would let a gateway that was stopped during a removal bring the node back. The cluster's record
therefore keeps the names of removed nodes. Names alone would hide a node that was removed before the snapshot and joined again after it, so
a view that is provably newer than etcd overrides them.

Commit `7265ccc` had stopped the wait for unreachable gateways, because it had no end. The wait is back, but only where a retired model can exist.

## Two suspicions that the tests did not confirm

- The manual said that incidents, which etcd stores, can name passages or quote their words. They name passages only by version, and their
  example texts are removed before they are stored. The manual was wrong, and a test searches etcd's files.
- An unreadable pack without an intact copy blocks an erasure. That is the safe outcome, since the pack may hold the only copy of live texts
  as well as deleted ones. A test shows that the command names the cause, and finishes once those passages are deleted.

## Forgotten gateways and controllers

Gateways and controllers had no record in etcd. The cluster forgot one after 10 minutes without a heartbeat, or when all others restarted
together, and an erasure then skipped it although it kept a retired model. An earlier attempt left this open, because no command removed a
gateway, so one retired machine would have blocked every later erasure.

Each now has a record, and stays a member until `nodes remove` names it. It gets no view, and so no model, before the record is stored.
Records that etcd lacks, after a restore or because an earlier release wrote none, come back from the members' views like those of nodes.

Two designs were dropped unbuilt. A second list that only erasures read would have kept the expiry in `status`, but the operator could not
have seen what an erasure will wait for. Recording the models of each process would spare the wait for one that has none of the retired ones,
but a process stores its `--model` file before it reports anything.

A process that an earlier release had already forgotten is in no view, and stays unknown until it starts again. A directory that another one
has replaced under the same name is not reached either, like a node's replaced disk.

**Cost.** An erasure reads the keys of all packed records. After an upgrade, a stopped gateway or controller delays it until it starts or is
removed, and `DriftlessProcessDead` fires for as long. The first start of a gateway waits for one transaction.

**Tests.** `tests/storage/test_erasure_after_recovery.py`, `test_retired_models.py`, and `lists_dead_gateway_until_its_removal` and
`sends_no_view_to_gateway_before_its_record_is_stored` in `CoordinatorTest`. The seeded simulator has no gateways and no model files.
