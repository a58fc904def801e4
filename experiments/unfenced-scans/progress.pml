/* Liveness of the dependencies between the floor shard, a data shard and a search (journal/unfenced-scans.md).
 *
 * Each shard has one replica in each of three zones. Faults are permanent and occur at any step. Every other step
 * sets a flag, so each run ends, and a fair run ends in a state without an enabled step, where the assertions are. */

#ifndef LOSE_FLOOR_SHARD /* The fault is the loss of the floor shard and a restart of the others, instead of a zone. */
#define LOSE_FLOOR_SHARD 0
#endif

#define FLOOR_SHARD_NEEDS_FLOOR 1
#define LAZY_FLOOR_SHARD_EVICTION 2
#define FLOOR_SHARD_MAJORITY_IN_ONE_ZONE 3
#define NO_STOPPED_EXEMPTION 4
#define WAIT_FOR_FLOOR_READ 5
#define WAIT_FOR_CONFLICTING_ENTRY 6
#define WAIT_FOR_ACTIVATION 7
#define SILENT_REPLICA_WITHOUT_FLOOR_SHARD 8 /* No mutation of a rule: it shows the outage that remains. */
#ifndef MUTATION
#define MUTATION 0
#endif

bool has_controller = true, has_floor_shard_majority = true, has_failed, is_floor_shard_degraded, is_reader_running;
bool is_floor_requested, is_floor_raised, is_activated, is_committed, has_conflict, is_answered;
bool may_lose_controller;

#define can_write_data (!has_failed || is_activated)

active proctype run_cluster() {
  if :: has_conflict = false :: has_conflict = true fi;
  if :: may_lose_controller = false :: may_lose_controller = true fi;
  do
  :: d_step { has_controller && may_lose_controller -> has_controller = false }
  :: d_step { !has_failed && !LOSE_FLOOR_SHARD ->
              has_failed = true; is_floor_shard_degraded = true; is_reader_running = true;
              has_floor_shard_majority = (MUTATION != FLOOR_SHARD_MAJORITY_IN_ONE_ZONE) }
  :: d_step { !has_failed && LOSE_FLOOR_SHARD ->
              has_failed = true; has_floor_shard_majority = false;
              is_reader_running = (MUTATION == SILENT_REPLICA_WITHOUT_FLOOR_SHARD) }

  :: d_step { has_controller && has_failed && !is_floor_requested -> is_floor_requested = true }
  /* The request is the write that activates the floor shard's own eviction. */
  :: d_step { has_controller && has_floor_shard_majority && is_floor_shard_degraded && is_floor_requested &&
              MUTATION != LAZY_FLOOR_SHARD_EVICTION && (MUTATION != FLOOR_SHARD_NEEDS_FLOOR || is_floor_raised) ->
              is_floor_shard_degraded = false }
  :: d_step { is_floor_requested && has_floor_shard_majority && !is_floor_shard_degraded && !is_floor_raised ->
              is_floor_raised = true }
  :: d_step { has_controller && has_failed && !is_activated &&
              (is_floor_raised || (!is_reader_running && MUTATION != NO_STOPPED_EXEMPTION)) -> is_activated = true }
  :: d_step { can_write_data && !is_committed -> is_committed = true }

  /* An unfenced reply, and then the three reasons for a fence, which needs only the data shard's majority. */
  :: d_step { !is_answered && has_floor_shard_majority && (!has_conflict || is_committed) &&
              (!is_floor_raised || is_activated) -> is_answered = true }
  :: d_step { !is_answered && !has_floor_shard_majority && MUTATION != WAIT_FOR_FLOOR_READ -> is_answered = true }
  :: d_step { !is_answered && has_conflict && MUTATION != WAIT_FOR_CONFLICTING_ENTRY -> is_answered = true }
  :: d_step { !is_answered && is_floor_raised && MUTATION != WAIT_FOR_ACTIVATION -> is_answered = true }
  :: timeout -> break
  od;
  assert(is_answered);
  assert(is_committed || !has_controller)
}
