# The reproduction scripts on 0.4.0

**Problem.** The fixes of 0.4.0 changed the code under many earlier fixes, and the scripts of 0.3.0 were written before any fix existed.

**Method.** A model that wrote none of the fixes ran 437 scripts on `8d29fdde`: all 185 of 0.3.0, and 252 of earlier releases. They ran about ten at a time on
nine cores of a machine with a load average of 50 to 210. The groups `limits` and `pressure` ran once, and the other scripts at least once. An unexpected failure was repeated.

**Result.** One script that depends on timing fails in half of its runs, and shows what remains of bug 212. No other shows a new or returned bug.

| Scripts | Pass unchanged | Pass with another setup | Fail for a known reason | Fail in some runs |
|---|---|---|---|---|
| 185 of 0.3.0 | 179 | 4 | 1 | 1 |
| 252 of earlier releases | 197 | 39 | 16 | 0 |

## The script of bug 212

`leads/floor_update_waits_behind_load_of_shard_0` (bug 212) failed in 6 of 11 runs. A failover beside a loaded shard 0 took 1.6 to 5.1 s, with a median of 2.5 s, which is
the script's limit. Its author measured 2.8 to 7.5 s on 0.3.0. The control, which has no load, always passed. `test_failover_does_not_wait_for_a_write_of_shard_0` covers the fix.
In a variant with three shards on nine nodes, the failover took 1.6, 1.8, 2.5 and 3.2 s with the load on shard 0, and 1.6 to 1.7 s in four runs with the same load on the third shard.
That points to shard 0 rather than to processor time, but the sample is small.

## Scripts that still fail

| Script | Reason | Test that has its case |
|---|---|---|
| `leads/erasure_keeps_guessable_hashes` | Bug 314 of `known-issues.md`. | `test_erasure_leaves_no_hash_of_a_deleted_id`, expected to fail |
| `search/one_word_query_ranks_passages_without_the_word`, `drift/one_word_query_misses_word` | Bug 614. | `test_passages_with_the_word_come_first`, expected to fail |
| `documents/page_footer` | The trigger of bug 611: an unindented header and footer that only one page has. They divide a sentence, in one of four cases. | `test_count_finds_a_phrase_around_a_unique_footer_without_indentation`, expected to fail |
| `tools/repeated_put_after_release_upgrade_undoes_delete` | Bug 111: a keyed write of 0.1 applies again after the upgrade. | `test_retry_of_a_keyed_write_revives_no_passage_after_an_outage`, expected to fail, is that row's test. |
| `clients/known_24_splitter_cuts` | A plain-text table with one cell in each paragraph has 2 of 60 rows cut. `files.md` states which lines are rows. Its other two cases pass. | None for that layout |
| `history/known_08_delayed_put_undoes_delete` | A delayed put without a key or condition undoes a delete, as `guarantees.md` states. | `test_delayed_conditional_put_without_a_key_does_not_undo_a_delete` and `test_abandoned_write_does_not_undo_a_later_one` cover the remedies. |
| `operator/known_07_tolerated_failures_need_operator` | The shard waits for the operator, as `guarantees.md` states. | `test_last_intact_in_sync_replica_waits_for_the_printed_command_and_loses_nothing` |
| `clients/known_19_deny_misses_spellings` | `Müller` and `Muller`, or `Acme` and `Acme Ltd`, are different names. `security.md` states that limit. | None for those names |
| `tools/nginx_refuses_parent_directory_ids` | A limit of nginx, which `api.md` states. | `test_nginx_forwards_an_id_with_parent_directories_in_the_query` |
| `gateway/day_equals_month_and_numbers`, `search/date_equality_deletes_identifiers` | Obsolete: the control fails, because an equality that needs a guess gets a 400. | `test_equality_follows_the_reference` |
| `consistency/aggregator_cut_off_from_nodes` | Obsolete: gateways no longer aggregate. | None is needed. |
| `core/expired_lock_fails_unrelated_amendment` | Obsolete: an amendment takes no lock, and ends before the script's pause. | `test_no_read_sees_a_part_of_an_amendment_whatever_fails` |
| `core/forked_log_deleted_after_restarts`, `core/shorter_fork_is_deleted_after_lost` | Obsolete: two copied directories do not serve, so no fork arises. | `test_both_branches_of_a_fork_keep_their_writes` |
| `core/list_fetches_from_forked_replica` | The same, once its field is declared. | `test_list_fetches_no_text_from_a_forked_replica` |

## Scripts that pass with another setup

Their triggers and checks were kept, except where the table says otherwise.

| Change of the setup | Scripts |
|---|---|
| Give each case its own cluster, since a deleted document keeps its wall. | `clients/skipped_file_lets_walled_contract_out`, `clients/directory_link_stops_deletes_and_wall_check` |
| Give each e-mail's attachments their own text, since a copy of a walled file is refused. | `walls/amend_stores_attachment_outside_wall` |
| Accept a 503 for the put during the fault, and then a count with or without it. Nodes that cannot write `view` take their replicas out of service, so the original's setup fails in some runs. | `leads/etcd_restore_blocks_split_with_open_children` |
| Add two nodes after `--lost`, since writes wait for a majority. | `operator/known_33_paused_lost_nodes_answer` |
| Declare a field as a keyword before a wall or a filter names it. | `access/document_path_spelling`, `consistency/failed_write_follows_document_delete`, `gateway/amendment_drops_concurrent_wall_field`, `gateway/audit_omits_changes_after_restart`, `gateway/audit_omits_changes_after_timeout`, `gateway/bulk_errors_exceed_memory_bound`, `gateway/progress_reveals_hidden_count`, `clients/known_01_copy_outside_wall`, `clients/known_08_abandoned_put_undoes_delete`, `clients/python_version_condition_ignored`, `history/backup_lacks_acknowledged_key`, `tools/cross_site_request_reaches_etcd` |
| The same, and a load names the wall's field or may be refused. | `gateway/planted_passage_exposes_document`, `access/amendment_removes_wall`, `design-review/copy_check_drops_walled_original`, `stress/seventeenth_draft_leaves_wall` |
| Declare the field, and send `Wall-Removal: allow` with the put that shares or hides one clause. | `gateway/amendment_refills_removed_field` |
| Store one passage with the field first, so that the field stays undeclared. | `access/deny_typographic_apostrophe`, `gateway/put_omits_other_spelling_of_wall_field`, `reports/second_date_order_header_is_ignored` |
| Pass `--revive-keys` to `restore`. The first two also declare a field. | `operator/known_18_restore_merge_undoes_later_changes`, `operator/restore_drops_key_and_succeeds`, `tools/interrupted_restore_leaves_admin_key` |
| Omit `--format 3`. | `drift/gateway_misses_upgrade`, `drift/known_14_idle_worker_stalls_searches`, `drift/model_file_not_written_after_full_disk`, `drift/retirement_stops_writes`, `drift/upgrade_of_large_passages_never_ends`, `drift/upgrade_refuses_writes`, `drift/upgrade_stalls_after_controller_crash` |
| Have 0.2.0 write the models of format 2. | `gateway/known_16_erasure_skips_cut_off_gateway` |
| The same, accept a 503 from the upgrade request, and make the gateways reachable before the erasure. A new control finds a kept passage's vector in the files. | `erasure/erasure_keeps_backfilled_vectors` |
| Omit `--replica-choice`. | `history/paused_gateway_gives_partial_answers` |
| Accept `digest` in a document read. | `history/known_15_failed_amendment_leaves_mixture` |
| Use `.doc` files as the skipped type. | `clients/load_skips_text_files` |
| Use the new names of the vector files. | `storage/bad_sector_is_never_repaired`, `storage/pause_during_erasure_corrupts_database` |
| Install from a temporary git repository, since the build's tree has no `.git`. | `clients/python_upgrade_keeps_old_client` |

## Scripts that failed only beside many others

Each passed when it was repeated with fewer jobs.

| Script | Failure |
|---|---|
| `core/bulk_write_times_out_behind_update` | In 1 of 3 runs, at a load average of 200, the write got a 503 after 10 s behind an update that took 58 s. |
| `core/update_during_split_stays_half_done` | In 1 of 3 runs, the control's queue of updates ended too soon. |
| `stress/put_parses_every_wall` | In both runs with ten jobs, the setup's import of 9,000 keys got a 503, because the gateway could not verify that its keys were current. Seven runs with fewer jobs passed. |
| `gateway/amendment_drops_concurrent_wall_field`, `gateway/audit_omits_changes_after_restart`, `gateway/audit_omits_changes_after_timeout`, `gateway/bulk_errors_exceed_memory_bound`, `history/known_15_failed_amendment_leaves_mixture` | Once each, at a load average of 200, a request timed out. |

## Not run

- `user/backup_url_becomes_local_directory` names an S3 bucket, and `tools/searches_continue_after_audit_sync_failure` needs a loop device of the machine.
- `dependencies/etcd_memory_grows_with_commit_record` and `stress/rebuild_aborts_node` were left out as too long, as on 0.3.0.
- The measurements, the model checker and the history checkers are no reproductions.

## The last build

All 437 scripts ran again on `ff61365b`, on 14 cores of a busy machine. Their verdicts were those above, with five exceptions:

| Script | Result |
|---|---|
| `leads/floor_update_waits_behind_load_of_shard_0` | Failed twice, with 2.6 s. The known issues list it. |
| `history/backup_with_redeclared_field_cannot_be_restored` | Its setup takes the new `manifests/template` for a finished backup. It passes once it ignores that object. |
| `core/bulk_write_times_out_behind_update`, `leads/slow_replica_is_never_evicted` | Each exceeded its time limit beside 13 other scripts, and passed when repeated. |
| `history/erasure_corrupts_database_of_paused_node` | Its `erase --wait` timed out once, and it passed when repeated. The same timeout recurs, also on `8841b4e5`, when the calling shell ends during the pause: that ends the stopped node too. None of 29 shortened runs in the foreground had it. |

## Upgrades from the released binaries

`tests/compatibility/check_upgrade.py --restore` passed on `ff61365b` with the real binaries of all five releases. It opens a killed cluster of 20,000 passages, and restores the release's export, and for 0.3.0 its repository too.
The rolling upgrade from 0.3.0, with a rollback, passed in the suite's test.

## The recorded histories

An independent tester (a model) recorded clients' requests to `ff61365b`, and checked them. Its checkers noticed all of 26 kinds of corrupted record. No acknowledged write was lost.

| Runs | Size | Result |
|---|---|---|
| 3 with mixed faults and 23 power losses | 86,848 operations | Clean |
| 2 upgrades from 0.3.0, with a rollback and a finalization | 69,282 operations | [Bug 1166](bug-1166-refusal-without-the-schema.md), and bug 308 three times |
| 4 for one serial order of each document | 194,846 operations | Clean |
| 2 with large overlapping writes, TLS, keys, walls, backups and erasures | 4,675 acknowledged lines | Clean |

They do not cover speed, P11, P14, P15, sign-in, certificates, S3, file loading or the clients.
