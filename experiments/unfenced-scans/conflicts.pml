/* The conflict test, rule R7 of journal/unfenced-scans.md, for every snapshot, query and sequence of entries.
 *
 * Property: while no pending entry conflicts with a reply, the query has that reply at every pending position.
 * A document has one passage, whose text is its distance. Hits are ordered by distance and then by document. */

#ifndef ENTRY_COUNT
#define ENTRY_COUNT 2
#endif
#define DOCUMENT_COUNT 3
#define ABSENT 0
#define MAX_DISTANCE 3

#define IGNORE_TOUCHED_HITS 1
#define IGNORE_CANDIDATES 2
#define EXCLUDE_TIES 3
#define CUTOFF_OF_SHORT_REPLY 4
#define UPDATE_HAS_ONLY_KEYS 5
#define IGNORE_COPIES 6
#define IGNORE_GLOBAL_ENTRIES 7
#define IGNORE_UNDECIDED_VALUES 8
#define ASSERT_UNREACHABLE 9 /* Fails if ENTRY_COUNT entries pass the test. */
#ifndef MUTATION
#define MUTATION 0
#endif

byte distance[DOCUMENT_COUNT], copy_count[DOCUMENT_COUNT], reply_copy_count[DOCUMENT_COUNT];
byte reply_distance[DOCUMENT_COUNT];
bool is_match[DOCUMENT_COUNT], is_hidden[DOCUMENT_COUNT];
byte k, threshold, cutoff, hit_count, entry_count, document, new_distance, index, level, first_hit;
bool collapses, has_copies, has_conflict, new_is_match, is_rejected;

/* Sets copy_count, which is zero except for hits, and the cutoff. */
inline compute_answer() {
  hit_count = 0; cutoff = 0;
  for (index : 0 .. DOCUMENT_COUNT - 1) { copy_count[index] = 0 }
  for (level : 1 .. threshold) {
    first_hit = DOCUMENT_COUNT;
    for (index : 0 .. DOCUMENT_COUNT - 1) {
      if
      :: distance[index] == level && is_match[index] && !is_hidden[index] ->
         if
         :: collapses && first_hit < DOCUMENT_COUNT -> copy_count[first_hit]++
         :: else ->
            if
            :: hit_count < k -> hit_count++; copy_count[index] = 1; first_hit = index; cutoff = level
            :: else
            fi
         fi
      :: else
      fi
    }
  }
  cutoff = (hit_count < k && MUTATION != CUTOFF_OF_SHORT_REPLY -> threshold : cutoff)
}

#define select_flag(flag) if :: flag = false :: flag = true fi
#define touches_hit() \
  ((reply_copy_count[document] != 0 && MUTATION != IGNORE_TOUCHED_HITS) || (has_copies && MUTATION != IGNORE_COPIES))
#define is_within_cutoff(value) \
  (MUTATION != IGNORE_CANDIDATES && (MUTATION == EXCLUDE_TIES -> value < cutoff : value <= cutoff))

active proctype run_query() {
  atomic {
    for (index : 0 .. DOCUMENT_COUNT - 1) {
      select (level : ABSENT .. MAX_DISTANCE); distance[index] = level; select_flag(is_match[index])
    }
    select (k : 1 .. 2); select (threshold : 2 .. MAX_DISTANCE); select_flag(collapses);
    compute_answer();
    for (index : 0 .. DOCUMENT_COUNT - 1) {
      reply_copy_count[index] = copy_count[index]; reply_distance[index] = distance[index];
      has_copies = has_copies || copy_count[index] > 1
    }
  }
  do
  :: atomic {
       entry_count < ENTRY_COUNT && !has_conflict ->
       entry_count++; select (document : 0 .. DOCUMENT_COUNT - 1);
       if
       :: /* A put, whose metadata is in the entry. */
          select (new_distance : 1 .. MAX_DISTANCE); select_flag(new_is_match);
          has_conflict = touches_hit() || (new_is_match && is_within_cutoff(new_distance));
          distance[document] = new_distance; is_match[document] = new_is_match
       :: /* A put of a value that the filter cannot compare, which makes the search fail at any distance. */
          select (new_distance : 1 .. MAX_DISTANCE); is_rejected = true;
          has_conflict = touches_hit() || is_within_cutoff(new_distance) || MUTATION != IGNORE_UNDECIDED_VALUES
       :: /* A delete, by ID or as the step of a filter change. */
          has_conflict = touches_hit(); distance[document] = ABSENT
       :: /* The step of an update, which has the text but not the resulting metadata. */
          distance[document] != ABSENT ->
          has_conflict = touches_hit() || MUTATION != UPDATE_HAS_ONLY_KEYS;
          select_flag(is_match[document])
       :: /* A migration step hides or shows rows that it does not name. */
          has_conflict = (MUTATION != IGNORE_GLOBAL_ENTRIES); is_hidden[document] = !is_hidden[document]
       :: /* An entry that is rejected or truncated. */
          skip
       fi;
       if
       :: has_conflict
       :: else ->
          compute_answer();
          assert(!is_rejected);
          for (index : 0 .. DOCUMENT_COUNT - 1) {
            assert(copy_count[index] == reply_copy_count[index]);
            assert(copy_count[index] == 0 || distance[index] == reply_distance[index])
          }
          assert(!(MUTATION == ASSERT_UNREACHABLE && entry_count == ENTRY_COUNT))
       fi
     }
  :: else -> break
  od
}
