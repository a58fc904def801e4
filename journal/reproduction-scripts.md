# The earlier reproduction scripts on 0.3.0

**Problem.** The redesigns of 0.3.0 replaced the code under most earlier bug fixes, so any of those bugs could have returned.

**Method.** A model that wrote none of the code ran 252 of the testers' scripts, eight at a time on six cores of a machine with a load average
near 100. Each had 240 s, and ran once, which proves little for those that depend on timing. The first run used an optimized build from about 30 minutes
before `f2240b1c`. The 117 scripts that had passed within 25 s passed again on `f2240b1c`.

**Result.** 197 scripts pass unchanged, and 36 pass once their setup follows today's product. The other 19 are below. None shows a new bug.

## Scripts that still fail

| Script | Reason | Test that has its case |
|---|---|---|
| `search/one_word_query_ranks_passages_without_the_word`, `drift/one_word_query_misses_word` | A real bug, listed in `known-issues.md`. | `test_passages_with_the_word_come_first`, expected to fail |
| `history/known_08_delayed_put_undoes_delete` | A delayed put without a key or condition undoes a delete. `guarantees.md` states that limit. | `test_delayed_conditional_put_without_a_key_does_not_undo_a_delete` and `test_abandoned_write_does_not_undo_a_later_one` cover the remedies. |
| `operator/known_07_tolerated_failures_need_operator` | The shard waits for the operator, as `guarantees.md` states. | `test_last_intact_in_sync_replica_waits_for_the_printed_command_and_loses_nothing` |
| `clients/known_19_deny_misses_spellings` | `Müller` and `Mueller` are different names, as `security.md` states. | None for those names |
| `tools/nginx_refuses_parent_directory_ids` | A limit of nginx, which `api.md` states. | `test_nginx_forwards_an_id_with_parent_directories_in_the_query` |
| `tools/repeated_put_after_release_upgrade_undoes_delete` | Passes on 0.2.0. An earlier release's `Idempotency-Key` is no longer recognized, so a retry after the upgrade restores a deleted passage. Upgrade step 4 states that. | `test_migrated_documents_accept_changes` asserts the new behavior. |
| `clients/known_24_splitter_cuts` | Passes on 0.2.0. Plain text is no longer searched for aligned tables, so two rows are cut. The changelog states that. | `test_table_cells_stay_whole_and_in_their_rows_across_pages` for PDF, and none for plain text |
| `documents/page_footer` | Passes on 0.2.0. A running header in plain text divides a sentence, in one of four cases. The changelog states that. | `test_count_finds_a_phrase_around_a_footer_in_plain_text`, expected to fail |
| `gateway/day_equals_month_and_numbers`, `search/date_equality_deletes_identifiers` | Obsolete: the control fails, because an equality that needs a guess gets a 400. A day now equals `2024/3/1`, as the changelog states. | `test_equality_follows_the_reference` |
| `design-review/copy_check_drops_walled_original`, `stress/seventeenth_draft_leaves_wall` | Obsolete: no text is compared, and the setup's load is refused. Each file must name the walls' fields. | `test_new_file_names_each_wall_field_whatever_its_text_is` |
| `consistency/aggregator_cut_off_from_nodes` | Obsolete: gateways no longer aggregate. | None is needed. |
| `core/expired_lock_fails_unrelated_amendment` | Obsolete: an amendment takes no lock, and ends before the script's pause. | `test_no_read_sees_a_part_of_an_amendment_whatever_fails` |
| `core/forked_log_deleted_after_restarts`, `core/shorter_fork_is_deleted_after_lost` | Obsolete, also on 0.2.0: two copied directories do not serve, so no fork arises. | `test_both_branches_of_a_fork_keep_their_writes`. No test was identified for the 16 restarts. |
| `core/list_fetches_from_forked_replica` | The same. | `test_list_fetches_no_text_from_a_forked_replica` |
| `drift/known_14_idle_worker_stalls_searches` | Probably the busy machine, but not rerun on an idle one. Of 701 searches, one got a 429 after 1.002 s, and none was partial. | None was identified. |

## Scripts that pass with another setup

Their triggers and checks were kept, except where the table says otherwise.

| Change of the setup | Scripts |
|---|---|
| Declare a field as a keyword before a wall or a filter names it without any passage having it. | `access/deny_typographic_apostrophe`, `access/document_path_spelling`, `consistency/failed_write_follows_document_delete`, `gateway/amendment_drops_concurrent_wall_field`, `gateway/amendment_refills_removed_field`, `gateway/audit_omits_changes_after_restart`, `gateway/audit_omits_changes_after_timeout`, `gateway/bulk_errors_exceed_memory_bound`, `gateway/progress_reveals_hidden_count`, `gateway/put_omits_other_spelling_of_wall_field`, `clients/known_01_copy_outside_wall`, `clients/python_version_condition_ignored`, `history/backup_lacks_acknowledged_key`, `tools/cross_site_request_reaches_etcd`, `reports/second_date_order_header_is_ignored` |
| The same, and a load names the wall's field or may be refused. | `gateway/planted_passage_exposes_document`, `access/amendment_removes_wall` |
| Pass `--revive-keys` to `restore`. The first two also declare a field. | `operator/known_18_restore_merge_undoes_later_changes`, `operator/restore_drops_key_and_succeeds`, `tools/interrupted_restore_leaves_admin_key` |
| Omit `--format 3`, and have 0.2.0 write models of format 2. | `gateway/known_16_erasure_skips_cut_off_gateway`, `drift/gateway_misses_upgrade`, `drift/model_file_not_written_after_full_disk`, `drift/retirement_stops_writes`, `drift/upgrade_of_large_passages_never_ends`, `drift/upgrade_refuses_writes`, `drift/upgrade_stalls_after_controller_crash` |
| Omit `--replica-choice`. | `history/paused_gateway_gives_partial_answers` |
| Accept `digest` in a document read. | `history/known_15_failed_amendment_leaves_mixture` |
| Use `.doc` files as the skipped type, since the script's empty PDF files are now read and refused. | `clients/load_skips_text_files` |
| Use the new names of the vector files. | `storage/bad_sector_is_never_repaired`, `storage/pause_during_erasure_corrupts_database` |
| Accept a 503 from `space upgrade`, and make the gateways reachable before the erasure, which waits for them. The script searches for raw codes, and has no control that shows them in the new vector files, so its pass is weak. | `erasure/erasure_keeps_backfilled_vectors` |
| Install `nftables`. | `clients/known_08_abandoned_put_undoes_delete` |
| None. It exceeded its limit with 4.0 ms against 0.4 ms, and passed in a second run, on `f2240b1c`. | `outside/document_page_reads_whole_document` |
| Run the trigger alone, since both halves exceeded 240 s. | `storage/rebuild_fills_half_full_disk` |

## Not run

- `user/backup_url_becomes_local_directory` names an S3 bucket, and `tools/searches_continue_after_audit_sync_failure` needs a loop device of the machine.
- `dependencies/etcd_memory_grows_with_commit_record` and `stress/rebuild_aborts_node` were expected to take too long.
- The measurements, the model checker and the history checkers are no reproductions.

## Upgrades from the released binaries

Both checks passed on `f2240b1c` for each of 0.1.0, 0.1.1, 0.1.2 and 0.2.0.

- `tests/compatibility/check_upgrade.py --restore --passages 20000`, which reads during the migration and restores the release's backup.
- Each release's own Python client wrote 1,500 passages and, where it could, 20 documents. Its searches, gets, lists, counts and document reads were
  equal before the upgrade, after it, and after a restore into three shards, including the distances. Its writes, deletes and erasure then worked on both
  clusters. Neither check has API keys.

## The changelog against 0.2.0

The same 29 conditions over 30 stored values, 4 deletes and 18 phrases were sent to both releases. Three results had changed without an error and
without a row in the changelog, which now has them: `skip_unreadable` leaves out strings of digits, a delete with `signed<202406` needs no
confirmation for the number 2025, and `10.2` does not match `10.2.1`.
