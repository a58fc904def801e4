/* Safety of unfenced scans on one shard. journal/unfenced-scans.md has the rules R1 to R8.
 *
 * Property (P4): an accepted reply has every write that was stable before the search began, and no unstable one.
 * Any committed position may become stable, which covers acknowledgements and write-backs.
 * Every step is optional, which represents delay, loss, pauses and partitions.
 * Replica 2 scans. The others log an entry in the step that requires it, and log agreement is assumed.
 * The floor shard is a register that satisfies P4, except that a recovery may drop its entries. */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef FAULT_COUNT /* Restarts, etcd restores, floor_shard recoveries and forks together. */
#define FAULT_COUNT 1
#endif
#ifndef TRACK_FOOTPRINTS /* Without it, every entry conflicts with the query. */
#define TRACK_FOOTPRINTS 0
#endif
#ifndef CHANGE_VOTERS
#define CHANGE_VOTERS 0
#endif

#define NO_FLOOR_BEFORE_ACTIVATION 1
#define ACTIVATE_BEFORE_ACKNOWLEDGEMENT 2
#define READERS_FROM_ACTIVATED_EPOCH 3
#define READERS_FROM_NEW_VOTERS 4
#define NO_FLOOR_FOR_RECOVERY 5
#define NO_HISTORY_CHECK 6
#define HISTORY_SET_AT_APPLY 7
#define SEED_FROM_ACTIVATED_EPOCH 8
#define SEED_BEFORE_REPORTS 9
#define UNFENCED_FLOOR_READ 10
#define CACHED_FLOOR 11
#define COMPARE_MEMBERSHIP 12
#define NO_INCARNATION_CHECK 13
#define SCAN_UNSTABLE_SNAPSHOT 14
#define NO_CONFLICT_CHECK 15
#define MISSING_FOOTPRINT_IS_EMPTY 16
#define FOOTPRINT_SURVIVES_TRUNCATION 17
#define ASSERT_UNREACHABLE 18 /* Fails if a reply is accepted after all epochs, writes and faults. */
#ifndef MUTATION
#define MUTATION 0
#endif

#define SCANNER 2
#define has_bit(mask, index) (((mask) >> (index)) & 1)
#define count_bits(mask) (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3))
#define get_prefix_mask(length) ((1 << (length)) - 1)
#define get_max(left, right) ((left) > (right) -> (left) : (right))
#define get_min(left, right) ((left) < (right) -> (left) : (right))
#define get_replica_mask(test, e) (test(0, e) | test(1, e) << 1 | test(2, e) << 2 | test(3, e) << 3)
#define is_majority(mask, voter_mask) (2 * count_bits((mask) & (voter_mask)) > count_bits(voter_mask))
#define is_member(e) (has_bit(in_sync[e], SCANNER) && e >= first_epoch)
#define has_accepted(r, e) (configured[r] == e && (r != SCANNER || (is_member(e) && matched == committed)))
#define is_prepared(e) ((in_sync[e] & ~get_replica_mask(has_accepted, e)) == 0)
#define reports_no_later_epoch(r, e) (configured[r] <= e && (r != SCANNER || first_epoch == 1))
/* The answer at a position is the set of the entries up to it that conflict with the query. */
#define get_answer(position) (conflict_mask & get_prefix_mask(position))
#define is_wrong(answer) ((required_answer & ~(answer)) != 0 || ((answer) & ~get_answer(stable)) != 0)

/* By epoch. is_reader: the configuration's readers include the running incarnation of SCANNER. */
byte voters[EPOCH_COUNT + 1], in_sync[EPOCH_COUNT + 1], previous_activated[EPOCH_COUNT + 1];
bool is_reader[EPOCH_COUNT + 1];
/* The controllers. etcd holds current_epoch, which a restore can set below issued_epoch. */
byte issued_epoch = 1, current_epoch = 1, last_activated = 1, activated_mask = 2, fault_count;
bool is_floor_acknowledged, has_restored, is_forked;
/* The floor shard, and one delayed request to it. */
byte epoch_floor = 1, floor_history, current_history, request_epoch, request_history;
/* The shard's history. Bit p - 1 of a mask stands for position p. */
byte committed, stable, conflict_mask;
byte configured[4] = 1;
/* SCANNER. Its log equals the history up to matched. first_epoch is the first that can name its incarnation. */
byte activated = 1, first_epoch = 1, logged, matched, logged_conflict_mask, computed_mask, disjoint_mask;
/* The search. Zero stands for no reply and no floor. */
bool is_searching;
byte required_answer, reply_epoch, reply_answer, read_floor;

#define ISSUE_STEP(voter_mask, members) \
  :: d_step { issued_epoch < EPOCH_COUNT && is_majority(members, voter_mask) && \
              !(is_forked && has_bit(members, SCANNER)) && \
              (voter_mask == voters[current_epoch] || (CHANGE_VOTERS && current_epoch == last_activated && \
                                                       count_bits(voter_mask ^ voters[current_epoch]) == 1)) -> \
              issued_epoch++; voters[issued_epoch] = voter_mask; in_sync[issued_epoch] = members; \
              is_reader[issued_epoch] = has_bit(members, SCANNER) || \
                  (current_epoch == last_activated || MUTATION == READERS_FROM_ACTIVATED_EPOCH -> \
                       is_member(last_activated) : is_reader[current_epoch] && current_epoch >= first_epoch); \
              previous_activated[issued_epoch] = last_activated; current_epoch = issued_epoch; \
              is_floor_acknowledged = false }

#define is_drop_harmless \
  (!is_reader[current_epoch] || current_epoch < first_epoch || is_member(current_epoch) || \
   MUTATION == NO_FLOOR_BEFORE_ACTIVATION || \
   (MUTATION == ACTIVATE_BEFORE_ACKNOWLEDGEMENT && request_epoch == current_epoch) || \
   (MUTATION == READERS_FROM_NEW_VOTERS && !has_bit(voters[current_epoch], SCANNER)))
#define activate_epoch() last_activated = current_epoch; activated_mask = activated_mask | 1 << current_epoch

#define COMMIT_STEP(e, has_conflict) \
  :: d_step { has_bit(activated_mask, e) && committed < WRITE_COUNT && is_prepared(e) && \
              (TRACK_FOOTPRINTS || has_conflict) && \
              (!is_member(e) || (logged > committed && has_bit(logged_conflict_mask, committed) == has_conflict)) -> \
              conflict_mask = conflict_mask | has_conflict << committed; committed++; \
              matched = (is_member(e) -> committed : matched) }

/* The tenure after a restore adopts the highest epoch of a majority's reports, with or without its activation. */
#define RESTORE_STEP(e, knows_activation) \
  :: d_step { fault_count < FAULT_COUNT && e <= issued_epoch && \
              (knows_activation -> has_bit(activated_mask, e) : e > 1) && \
              is_majority(get_replica_mask(reports_no_later_epoch, e), voters[e]) -> \
              fault_count++; current_epoch = e; last_activated = (knows_activation -> e : previous_activated[e]); \
              is_floor_acknowledged = false; has_restored = (MUTATION == SEED_BEFORE_REPORTS) }

#define LEARN_STEP(r, e) :: d_step { e <= issued_epoch && configured[r] < e && has_bit(in_sync[e], r) -> configured[r] = e }

#define EPOCH_STEPS(e) \
  COMMIT_STEP(e, 0) COMMIT_STEP(e, 1) RESTORE_STEP(e, 0) RESTORE_STEP(e, 1) \
  LEARN_STEP(0, e) LEARN_STEP(1, e) LEARN_STEP(3, e) \
  :: d_step { e <= issued_epoch && configured[SCANNER] < e -> \
              configured[SCANNER] = e; activated = previous_activated[e] } \
  :: d_step { has_bit(activated_mask, e) && configured[SCANNER] <= e && activated < e -> \
              configured[SCANNER] = e; activated = e }

#define append_entry(has_conflict) \
  logged_conflict_mask = logged_conflict_mask | (has_conflict) << logged; logged++

#define truncate_log(length) \
  logged = length; matched = get_min(matched, logged); \
  logged_conflict_mask = logged_conflict_mask & get_prefix_mask(logged)

#define keep_footprints(mask) computed_mask = computed_mask & (mask); disjoint_mask = disjoint_mask & (mask)

#define POSITION_STEPS(p) \
  /* A footprint is computed some time after its entry is logged. */ \
  :: d_step { TRACK_FOOTPRINTS && p < logged && !has_bit(computed_mask, p) -> \
              computed_mask = computed_mask | 1 << p; \
              disjoint_mask = disjoint_mask | (1 - has_bit(logged_conflict_mask, p)) << p } \
  /* A restart with an empty, an outdated or a complete disk. */ \
  :: d_step { fault_count < FAULT_COUNT && p <= logged -> \
              fault_count++; truncate_log(p); keep_footprints(0); \
              configured[SCANNER] = 0; activated = 0; first_epoch = issued_epoch + 1 } \
  /* A scan of the snapshot at p. A forked replica takes its own entries for stable. \
   * A correct reply cannot violate the property, so it is pruned. */ \
  :: d_step { is_searching && reply_epoch == 0 && has_bit(in_sync[activated], SCANNER) && \
              (is_member(activated) || MUTATION == NO_INCARNATION_CHECK) && \
              p <= (is_forked -> logged : matched) && \
              (p <= stable || is_forked || MUTATION == SCAN_UNSTABLE_SNAPSHOT) && \
              (get_blocking_mask() >> p) == 0 && \
              (is_wrong(get_answer(get_min(p, matched))) || MUTATION == ASSERT_UNREACHABLE) -> \
              reply_epoch = activated; reply_answer = get_answer(get_min(p, matched)) }

#define get_blocking_mask() \
  (MUTATION == NO_CONFLICT_CHECK -> 0 : \
   ((MUTATION == MISSING_FOOTPRINT_IS_EMPTY -> computed_mask : 255) & ~disjoint_mask & \
    get_prefix_mask(logged)))

#define get_request_epoch() \
  (MUTATION == SEED_FROM_ACTIVATED_EPOCH && floor_history != current_history -> \
       last_activated : (has_restored -> 1 : current_epoch))

#define raise_floor(epoch, history) \
  is_floor_acknowledged = is_floor_acknowledged || (epoch) == current_epoch; \
  epoch_floor = get_max(epoch_floor, epoch); \
  floor_history = (MUTATION == HISTORY_SET_AT_APPLY -> current_history : get_max(floor_history, history))

active proctype run_shard() {
  atomic {
    voters[1] = 7;
    if :: in_sync[1] = 7 :: in_sync[1] = 3 fi
  }
end:
  do
  ISSUE_STEP(7, 7) ISSUE_STEP(7, 3) ISSUE_STEP(7, 5) ISSUE_STEP(7, 6)
  ISSUE_STEP(15, 15) ISSUE_STEP(15, 11) ISSUE_STEP(15, 13) ISSUE_STEP(11, 11) ISSUE_STEP(11, 9)
  EPOCH_STEPS(1) EPOCH_STEPS(2)
#if EPOCH_COUNT > 2
  EPOCH_STEPS(3)
#endif
#if EPOCH_COUNT > 3
  EPOCH_STEPS(4)
#endif
  POSITION_STEPS(0) POSITION_STEPS(1)
#if WRITE_COUNT > 1
  POSITION_STEPS(2)
#endif
  :: d_step { TRACK_FOOTPRINTS && logged < WRITE_COUNT -> append_entry(0) }
  :: d_step { logged < WRITE_COUNT -> append_entry(1) }
  :: d_step { logged == matched && matched < committed && !is_forked ->
              append_entry(has_bit(conflict_mask, logged)); matched++ }
  :: d_step { logged > matched && !is_forked ->
              truncate_log(logged - 1);
              keep_footprints((MUTATION == FOOTPRINT_SURVIVES_TRUNCATION -> 255 : get_prefix_mask(logged))) }
  :: d_step { stable < committed -> stable++ }

  :: d_step { current_epoch > last_activated && is_prepared(current_epoch) &&
              (is_floor_acknowledged || is_drop_harmless) -> activate_epoch() }
  /* A recovery from empty disks, while SCANNER keeps running on a fork of the history. */
  :: d_step { fault_count < FAULT_COUNT && !is_searching && current_epoch > last_activated &&
              !has_bit(in_sync[current_epoch], SCANNER) && is_prepared(current_epoch) &&
              (is_floor_acknowledged || is_drop_harmless || MUTATION == NO_FLOOR_FOR_RECOVERY) ->
              fault_count++; activate_epoch(); is_forked = true;
              committed = 0; stable = 0; matched = 0; conflict_mask = 0 }

  /* A request both raises a floor and seeds it. One request at a time is delayed, and the others overtake it. */
  :: d_step { raise_floor(get_request_epoch(), current_history) }
  :: d_step { request_epoch == 0 -> request_epoch = get_request_epoch(); request_history = current_history }
  :: d_step { request_epoch != 0 ->
              raise_floor(request_epoch, request_history); request_epoch = 0; request_history = 0 }
  /* The floor shard recovers from an outdated disk. */
  :: d_step { fault_count < FAULT_COUNT -> fault_count++; current_history++; epoch_floor = 1; floor_history = 0 }

  :: d_step { !is_searching && conflict_mask != 0 -> is_searching = true; required_answer = get_answer(stable) }
  :: d_step { read_floor == 0 && (is_searching || MUTATION == CACHED_FLOOR) &&
              (floor_history == current_history || MUTATION == NO_HISTORY_CHECK) -> read_floor = epoch_floor }
  :: d_step { read_floor == 0 && is_searching && MUTATION == UNFENCED_FLOOR_READ -> read_floor = 1 }
  :: d_step { reply_epoch != 0 && read_floor != 0 &&
              (MUTATION == COMPARE_MEMBERSHIP -> is_member(read_floor) : reply_epoch >= read_floor) ->
              assert(!is_wrong(reply_answer));
              assert(!(MUTATION == ASSERT_UNREACHABLE && reply_epoch == EPOCH_COUNT && required_answer != 0 &&
                       fault_count == FAULT_COUNT)) }
  od
}
