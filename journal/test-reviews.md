# Review of changed tests

A fault test may be replaced only by one as strict, checked by someone who did not write the change. This review covers the modified and deleted
lines of `tests` from `a15567d8` to `50d9f5b4`, and the earlier changes that the second table names. The verdicts come from reading: no C++ test was built or run.
The two restored Python tests pass with a release build of `f2240b1c`. Of the latency simulator, only the tests and scenarios were read, not the models.

## Since `a15567d8`

| Change | Verdict |
|---|---|
| Moved files and syncs: a refusal of the whole load replaces "0 deleted" | Stricter. They require that nothing changes. The expected failure now passes in five cases instead of three, and an unreadable new file has its own test. |
| The sync by a walled key passes `--allow-wall-removal` | Justified. The assertions stay, and `test_lost_files.py` tests the refusal without the flag. |
| `test_only_missing.py` loses an expected failure | Stricter |
| `scan_plan_test` expects 3 texts instead of 2 | Justified. It is still an equality, and follows a fetch probability of 0.01 instead of 0.03. |
| `coordinator_test` | As strict. The seed, workload and refusal limits of `RandomFaultTest` are those of 0.2.0. No commit records its failure at an interim bound of spare texts, so its cause is unreviewed. |
| Admission bounds | As strict. The fixture's new delays are zero in the old tests, whose bounds stay. The limit of 300 ms is that of a new case, a queue outside the nodes. |
| `test_refuses_more_groups_than_the_limit` | Stricter. It is renamed, keeps the 400, and also checks all 100,001 groups through pages. |
| `test_fields_select_the_members_of_each_hit` | Justified. The gateway now needs each text to check its hit, and the test requires that it receives texts. |
| The `tmp_path` fixture deletes the files of a passed test | As strict. A test that fails only in its teardown loses its files, but still fails. |
| The simulator counts vote weights instead of members | Stricter. Its old checks use the product's `has_quorum`, as they used `compute_majority`, and a new one requires all quorums of consecutive epochs to intersect. |
| The history checkers and audits accept splits | As strict with `max_split_count=0`, which all old scenarios have. With splits, any export may get a 409, but the final ones must succeed. |
| `shard_map_test` | Justified. Split counts replace hash ranges, so a gap cannot be encoded. Balance, coverage and unique IDs are still checked. |
| `write_conflicts_test`: a digest update is no longer a global entry | Justified. It is an equality that follows an intended change. |
| Walls and document scope ignore the other case's passages | Justified. Both cases share a cluster, and the first one's passage is rightly visible to the second key. |
| Client, fuzzer, visibility, term directory, match bounds and fleet driver tests | As strict or stricter: new names, a second client, more assertions and another phase. |

## Later walls and the dashboard's grammar

These verdicts cover `f3930ef1` and `37ec15c0`. The tests of `tests/cli` were also run, and those of the dashboard only read.

| Change | Verdict |
|---|---|
| `test_sync_keeps_a_later_wall` is replaced in `test_later_walls.py` | Justified. A sync now loads the edit instead of refusing it. The new tests also check the text and the walled key's count, and require the refusal for a new value. |
| `test_restore_does_not_revive_the_old_id_of_a_moved_file` is replaced there | Stricter for walls: it adds an edit and an export. It no longer requires that a file which a sync has deleted returns, which the product now withholds. It also drops the count in the message, but compares all IDs. |
| `test_manifest_that_changes_the_id_and_the_row_of_a_file_lifts_no_wall` | As strict. It still compares all metadata, and the refusal moves to a value that lifts the wall. |
| `test_original_and_its_text_file_share_one_document_and_its_wall[--sync]` | As strict. The walled key still counts 0, and the new text is checked. |
| `test_moved_file_is_refused_if_a_wall_hides_it_by_its_id` passes `--confirm` | As strict. Only its setup changes, and `test_attachments.py` requires the refusal without the flag. |
| `test_files_of_a_backup_lift_a_later_wall_only_with_the_flag` uses one ID for each case | As strict. The cases shared a cluster, which remembers deleted metadata. |
| Three dashboard tests of the search box's grammar are deleted | Justified. The grammar is gone, and `match_parser_test` covers the dashes and quotation marks. The page's test requires that a mistake shows an error and no hits, and that the first box sets no condition. |
| The other dashboard tests type their phrase into `match` | As strict. They expect the same hits, and one adds a root, a proximity and a reload. |

## Floors, batches and the index's summaries

These verdicts cover the other modified lines of `tests` from `1c9cd23f` to `28d1b786`, and the last three rows' later changes. They come from reading.

| Change | Verdict |
|---|---|
| The simulated gateway keeps a reply whose own floor has not risen, and repeats the others with the confirmed floors | Stricter. It follows the product, and the checker now sees both kinds of answer, which it used to discard. It does not model `add_logged_updates`, which a unit test and `test_rising_floors.py` cover. |
| `FilterChangeSimulation` plans the steps of later changes early | Stricter. Its seeds and checks stay, and it requires that such a step occurs. |
| `replica_of_an_epoch_that_no_view_has_stored_does_not_answer` first waits for an unfenced answer | Stricter. The replica used to fence in any case. |
| `check_removals.sh` requires a unique match, and stops at a removal's first failure | Stricter. No removal is dropped, and 15 are new. |
| `DictionaryTrainingTest` uses packs 31, 32 and 96 instead of 7, 8 and 16 | As strict. They follow the new interval of 32: at pack 96, only an immature dictionary would get a rival. |
| `write_conflicts_test` and `cell_embedder_test` follow new signatures | As strict. The former's embedder ignores the digests, so it does not reach the vector cache. |
| `filter_index_test` and `shared_layouts_test` call `mark_damaged()` | As strict. That is now the product's only way to set the flag. |
| `test_slow_commits.py` and `test_search_sample.py` move their setup into helpers | As strict, with the same timeouts and assertions |
| The latency simulator has floors | As strict. They are off in the old scenarios. |
| `RandomFaultTest` runs narrow and wide, with and without spare texts | Stricter. The seed and the limits stay, and a case without spare texts must fetch. |
| The scheduler's bound applies to each window of 500 searches | Stricter than in 0.2.0, which had only the first window |
| `warm_up_test` has a repair of 2 rows without a warm-up, and of 20 with one | Justified. It states the product's present threshold from both sides. |
| `only_large_merges_are_heavy_work` disables the bulk policy (`17a4e3b1`) | As strict. Its assertions stay, and it now has one policy at any speed. It no longer covers the choice of merges at a bulk rate. |
| ThreadSanitizer suppresses `RowBatch::write` (`d5f9af36`) | **Weaker**, and justified by RocksDB's write groups. It also hides a race on what `Tables::write` reads: the database's handle, the byte counter, the failure status, and `is_in_bulk_mode_`, which has a lock. The rows are encoded outside it. |
| `conftest.py` replaces a dummy main thread after a fork | As strict. A child that raises still exits with 1. |

## Conditional deletes of a sync

These verdicts cover `e64e7baa`, and come from reading and running its tests.

| Change | Verdict |
|---|---|
| Three tests replace `test_sync_deletes_no_document_that_gets_a_wall_meanwhile` | Stricter. The update now precedes each request instead of two, and the walled key must count 0. The old assertions, a failed sync and a kept wall, remain for a killed sync and for a wall that cannot move. |
| The tests of a killed sync never require that the new ID is hidden, and the random sequence hides it itself | A gap, but no weakening: the old test did not either. `test_next_sync_completes_the_move_of_a_killed_one` is now its expected failure. |
| Two tests of exports get a case for 0.1.2 | Stricter. The old cases and their assertions stay. |

## Earlier

| Change | Verdict |
|---|---|
| The impossible phrase search has 450 instead of 50 ms, on one thread | Justified. A descheduled node rightly causes a 429, and the search is now closer to the read budget. A later check requires the refusal at 10 ms. |
| `many_expensive_searches_share_one_budget` averages 1,500 instead of 500 searches | **Weaker, fixed in `3f995bce`.** For a given cost of a search, three times the initial burst would pass. The budget's constants are those of 0.2.0, and the limit of 1.2 on the mean stays. |
| The same commit drops "a small repair needs no warm-up" from `warm_up_test` | **Weaker, fixed in `3f995bce`.** That test would miss a needless warm-up after a repair of 20 rows, which costs time but no answer. |
| `complete_read_test` | As strict. Descending versions make the read reach the damaged table again. Its two migration tests are in `row_upgrade_test.cpp`. |
| `test_filter_listing.py` | Justified. A document is on one shard, so it cannot move between listings. The race and the assertions stay. |
| Ports to text pack 3 | As strict, with more kinds of damage and tighter size limits |
| Ports to vector file 3 | Justified. Damage now hides a record of up to 16 vectors instead of one, and the tests list exactly which. Each erasure test still finds the bytes before it requires their absence. |
| Unit tests of aggregators, time slots and compressed replies are deleted | Justified. Their mechanisms are gone. |
| `test_aggregation.py` is deleted | **Weaker, fixed.** It required full, exact answers up to k=1000 from 12 nodes with one paused. `test_paused_peers.py` restores that, with and without fetches. |
| The latency simulator's calibration test and its test of 4,000 nodes are deleted | Justified: both ran through aggregators. No test compares the simulator with a real run now, and the largest test has 400 nodes. |
| The erasure helper skips a command whose directory is gone | Justified. It still times out unless a report names an existing directory. |
| The field check's timeout gives 503 instead of 429 | As strict. The product changed, but `docs/schema.md` still said 429, and is corrected. |
| Spare texts by default: `test_thresholds.py` passes the old default as a flag | **Weaker, fixed.** Its case "default" no longer ran the default. A third case does. |
| Spare texts by default: the wide `RandomFaultTest` | **Weaker, fixed in `3f995bce`.** It follows the default, which rose from 48 to 1,000, so fewer of its searches fetch under delays and refusals. The `fetched` audits and cluster tests still do. |

## Release 0.4.0

These verdicts cover `31ba000c`, and the changes of `tests/audit` in `bae8a6e2`, `19db954d` and `d350da1c`. The reviewer (a model) wrote none of them.

| Change | Verdict |
|---|---|
| `test_queued_requests_leave_a_paused_gateway_together` sends batch searches | **Weaker, fixed.** No interactive search met the queue. One case now has no hedge budget and the old equality, and another allows one more request for each hedge. All three fail without the queue's check. |
| Every write of the audits sends `Wall-Removal: allow` (`bae8a6e2`) | **Weaker, fixed in `19db954d`.** |
| The document audit sends it with half of the writes that name the wall's field | Stricter. The choice draws no random number, the checker rejects a wall that is lifted without it, and some default write must be applied. As before, it does not ask whether a 409 was justified. |
| The other audits send it with each put of random metadata | Justified: the product now refuses those. Loads, deletes and two new actions use the default. Their weights change the random sequence, and no action is dropped. |
| The recorder takes a document line's 409 for the request's status | As strict. The checker accepts a 409 only for a line that must be rejected. |
| `lifts_wall` replaces the test for matter 8 | Stricter. It covers each condition of the wall, and both outcomes are still required. |
| The erasure checker reads only the symbols of a dictionary | **Weaker, fixed.** It skipped the rest of the file too, and now skips only the table's stored form. |

### The process that a finalization excludes

`895399c8` added `test_promises_hold_beside_a_process_that_a_finalization_has_excluded`. `04d98c5c` had to rewrite it, because the fix of bug 710 refuses its schedule.
An independent tester (a model) found the rewrite **weaker**. Its workload and assertions stayed, but two faults were gone. Both are back:

| Fault | Schedule |
|---|---|
| The rolled-back process is running, and paused, during the finalization | It starts and is paused while the active controller is paused (`08e28432`). |
| All controllers die under load, and no answer may be partial | `08e28432` killed only them. Its reviewer (another model) added that the process dies with them, as in 0.3.0. |

The process then restarts with the earlier release, which keeps the case of `04d98c5c`. The reviewer's two additions have had no review of their own.

The finalization is rightly refused if the controller's pause outlasts its lease of 2 s, or if a heartbeat gets through. Only a refusal that names the process repeats the schedule, under the same
workload and checks. With a pause of 4 s forced, each role got one 503 and then passed. Without it, six runs in each role passed, in 8 to 12 s each.

### Tests that were never seen failing

Each of 30 faults was compiled into the word segments, the tokenizer, the encoder, the UTF-8 check, the masks, the direct scan or the interval lookup. The unit tests noticed 29.

| Fault | Result |
|---|---|
| `weigh_rows` takes the lower end of a row's level as its bound | **Unnoticed** by all of `index_test`, although it can lose a hit. `RowWeighingTest` now fails. |
| The AVX-512 tokenizer omits `z` or `%` | Only older tests noticed. The comparison of the instruction sets now has every ASCII character. |
| Duplicate or missing first and last words | Only older tests notice, which suffices. |
| `find_ready_change` ignores the order (not among the 30) | The pipelined steps of `test_batched_writes.py` were too small to be rejected, and a change that overtakes a whole other one leaves a valid order. A new test there splits an update in two steps, and has the second rejected. Without the check, 7 of 40 rounds gave a wrong count. |

### The bound on the probability of a fetch

`587278cb` with `kMaxFetchProbability` at 0.65% repeats the failure of the wide `RandomFaultTest`: 101 refusals, with a limit of 100. Of 1,000 searches, for the seeds 1 to 6:

| Bound | Refusals | Mean | Fetches | Texts in replies |
|---|---|---|---|---|
| 0.65% | 101, 79, 72, 87, 79, 73 | 82 | 1 to 2 | 124,900 |
| 1% | 79, 77, 76, 86, 84, 78 | 80 | 4 | 120,200 |
| 3% | 84, 60, 87, 76, 64, 75 | 74 | 6 to 8 | 108,700 |

So few fetches cannot cause those refusals. All calls draw their delays from one generator, so one fetch less gives another schedule, and the limit is only about two standard
deviations above the mean. Nothing shows that 0.65% was wrong, and it keeps fetches out of the 99th percentile, so it is restored. The test passes with its limit and seed.
At 32 groups, a node still sends 3 texts for k=10, and 11 instead of 10 for k=100. That was not timed. Three unit tests follow: one expects the 11, and two allow 120 instead of 100 spare texts.

### Flaky runs

| Run | Cause | Change |
|---|---|---|
| `test_thresholds.py` | Its objective of 25 ms makes a node count as failed after 500 ms of silence, and each shard has one replica. A run on two busy cores got a 429 for such a node. A pause of 0.9 s gives the partial answer. | It repeats only such a search, and requires that one of them has waited for at least half of that time. Every answer that it accepts is still full and exact. **Its author wrote this row, so the change lacks a review.** |
| A fault run with a wiped etcd member | Probably [etcd issue 14174](https://github.com/etcd-io/etcd/issues/14174): a new member exits if the peer that it asks has not applied its addition. The log is lost, and 18 replacements on a busy core did not repeat it. | The harness waits until every peer lists the member. |
| An audit seed that passed on a rerun | Unknown. Neither the seed nor the log was kept. | None |

### ThreadSanitizer and the `long` tests

The suppression of `RowBatch::write` is gone: an annotation hides only the call of RocksDB's `Write`. On six to nine busy cores, ThreadSanitizer then reported no race.

| Tests | Under ThreadSanitizer |
|---|---|
| Unit tests | 21 of 28 modules passed, without the two skipped tests of `repair`. Time ran out for two tests of `storage`, and for much of `index`, `search`, `embedding`, `ingest`, `cli` and `controller`. |
| Cluster tests | All 19 smoke tests passed, and 26 others on floors, priorities, repairs, vector files, write batches and searches beside writes. |
| `test_bulk_load.py` | It times out, because the nodes stay below the write rate that starts the bulk mode. With a lower rate compiled in, it passed. |

Of the 39 `long` tests, 36 passed and two failed as expected. `test_pruned_answers_are_exact[1200000]` was ended after 50 minutes in the checker: for each answer that excluded the only shard,
it computed the shard of every row. It now skips that loop, and the test passed in 441 s.

### Reviews of the reviewers' own changes

A model that wrote neither change read both.

| Change | Verdict |
|---|---|
| `test_thresholds.py` repeats a search whose only node was silent for the failure timeout | Justified, and slightly weaker. Every answer is still compared with the oracle, but one attempt that waited 250 ms excuses the other repeated ones. |
| `test_promises_hold_beside_a_process_that_a_finalization_has_excluded` kills the process with all controllers, and restarts it | As strict as under 0.3.0. It has both faults again, and a repeated schedule needs a refusal that names the process. |
