# Limits that moved from the known issues to the fault model

**Problem.** Twelve expected failures demanded outcomes that no fix can give without refusing ordinary clients, or stopping without a controller. A test that is
expected to fail also checks nothing about what the system does guarantee there. The entries below have the arguments, and name the earlier tests.

| Option | Verdict |
|---|---|
| Answer 428 to a write without both an idempotency key and a position token | Rejected. A plain `curl -X PUT` would stop working. |
| Read leases from the controller | Rejected. They would close 1.17 and 1.18b, but every search would fail a few seconds after the controllers or etcd. |
| Checksums of all blocks and bounds that a search reads | Rejected. A bit can flip after any check, and ECC memory costs no search time. |
| **State each limit, and test the safe behavior beside it** | Chosen. |

| Bug | Test of the safe behavior |
|---|---|
| 1.11 | `test_delayed_conditional_put_without_a_key_does_not_undo_a_delete` |
| 1.22 | `test_put_with_a_key_or_condition_that_a_proxy_retries_undoes_no_later_one` |
| 1.17 | `test_paused_node_that_resumes_beside_its_block_clone_gives_no_outdated_answer` |
| 1.18a, 1.8, 32.1 | `test_writes_that_two_rolled_back_disks_lack_are_recovered_when_the_third_returns` |
| 1.18b | `test_isolated_majority_that_was_declared_lost_takes_no_write_and_stops_when_reconnected` |
| 1.21 | `test_search_finds_a_passage_again_once_a_check_has_found_its_changed_metadata` |
| 3.3 | `test_restarted_node_counts_toward_no_lease_until_all_nodes_answer`, `test_returning_controller_renews_no_lease_until_half_of_the_nodes_answer` |
| 4.2b | `test_restarted_majority_answers_nothing_without_a_controller_and_the_third_replica` |
| 4.10b | `test_node_without_any_processor_time_is_left_out_by_name_until_it_runs` |
| 4.20 | `test_last_intact_in_sync_replica_waits_for_the_printed_command_and_loses_nothing` |
| 63.2 | `test_clone_of_running_nodes_waits_and_leaves_the_original_alone_without_a_declaration` |

## The argument for each limit

A limit belongs in the fault model only if no fix is possible. A model checked each row of `8841b4e5` by reading. Nothing was run for the arguments below.

| Limit | Argument |
|---|---|
| A write that is held and not cancelled | [Bug 1.11](bug-1-11-abandoned-write.md) |
| A proxy's retry without a key or condition | [Bug 1.22](bug-1-22-repeating-proxy.md) |
| A majority of a shard's disks is lost | [Below](#lost-disks) |
| A majority of the file systems is rolled back | [Bug 1.18](bug-1-18-outdated-majority.md#what-stays-open), and [bug 32.1](bug-32-01-files-restored-in-place.md) for logs that are overwritten in place |
| etcd is restored together with an old disk, or to before a placement | [Below](#etcd-and-a-disk-from-the-past) |
| A majority is declared lost, but keeps running | [Bug 1.18](bug-1-18-outdated-majority.md#what-stays-open) |
| One such node, or its clone, while shard 0 accepts no writes | [Below](#a-silent-node-while-shard-0-accepts-no-writes) |
| A clone of a node that is cut off with a second one | [Bug 1.17](bug-1-17-two-processes-under-one-name.md#what-stays-open) |
| A copy of the cluster gets a `--lost` | [Bug 63.2](bug-63-02-clone-stops-the-original.md) |
| All clocks of a gateway stop | [Bug 3.18](bug-3-18-key-lease-clocks.md) |
| A bit flips in memory | [Bug 1.21](bug-1-21-flipped-bit-in-the-index.md) |
| A process lies | [Below](#false-messages) |

The loss of etcd without a snapshot had a row too. It makes no answer wrong and loses no write, so it is now among the failures that cost availability. Nothing shows that it cannot be fixed: a controller
already recovers the placement and the keys from the members after a restore.

### Lost disks

Writes must continue while a minority of a shard's replicas is down, so an acknowledged write may be on a bare majority of the disks. If those are destroyed, no copy exists.

### etcd and a disk from the past

Take a moment at which etcd and the disks are copied, and two runs. In the first, all processes crash at that moment, and some never return. In the second, the cluster goes on and acknowledges writes. Then etcd and
some disks are set back to the copies, and every process that knows more stays away. The running processes read the same bytes and get the same messages in both. The first run must recover without an operator, so the second does too, without the later writes.

For a copy from before a shard's first placement, the first run is the first start of a new cluster. For voters that return with empty disks, [bug 1.8](bug-1-08-empty-replica-confirms-restored-etcd.md) has the run that must recover.

A restore by `etcdutl snapshot restore` can be noticed, because it writes a new Raft log. In a trial with etcd 3.4.23 and the same flags, the Raft index fell from 34 to 4, while the cluster ID, the member ID, the term and
the revision stayed. But noticing it does not separate the runs. Let the first also lose etcd's disks in the crash, so that both restore the same snapshot with the same command. The first has only failures of the fault model: a restored etcd,
a power loss, and one node that never returns. Its shards must recover from a majority of their disks (R22, R31). A controller that waited for every node after such a restore would need a `--lost` there, so that was not built.

### A silent node while shard 0 accepts no writes

The writes of its shard [have to wait](unfenced-scans.md#one-outage-cannot-be-removed), since no floor can tell the gateways of its eviction. `--lost` ends that wait. A true declaration and a false one give the controller the same
messages, and the side that is cut off gets the same ones as in a healthy cluster. So both sides serve.

Two parts of that row had no such argument. A change of the controller prolonged the outdated answers, which was [bug 1190](bug-1190-owed-floor.md). And every clone ended the wait like a declaration, which was
[bug 1191](bug-1191-clone-ends-the-wait-for-a-floor.md). That entry has the argument for the clones that still do.

These arguments put a majority of shard 0 on the side that is cut off, so they show that the row cannot go. They do not show that no variant of it can. If shard 0 reaches the controller and only fails to commit, its replicas could be
told to stop confirming floors. That was not tried.

### False messages

A member certificate is an admin key, so its holder can delete or replace any passage by a valid request. Without that, agreement despite one lying replica still needs four of them, and a shard has three by default.

## Other exclusions

| Exclusion | Reason |
|---|---|
| A shard forgets an idempotency key after 4 million writes. | A key is an arbitrary string, so a forgotten one looks new, and remembering all takes unbounded space. |
| Requests for several documents are no transactions. | That is the product's scope, and no failure. |
| Failures that cost availability | Every answer stays right, or says that it is partial. Bugs [4.2](bug-4-02-gateway-without-controller.md), [4.10](bug-4-10-healthy-shards.md), [4.20](bug-4-20-tolerated-failures-need-operator.md) and [3.3](bug-3-03-revoked-key-keeps-working.md), and the entries on [scans](unfenced-scans.md) and [splits](split-audit.md), have the cases. |
