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
