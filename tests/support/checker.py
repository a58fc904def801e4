"""Checks a History against promises P1 to P4 of docs/guarantees.md.

An answer is correct if each ID has a state, possible at some time during the search, such that the hits are
the exact top k of those states over the shards that the answer claims to have searched.
"""

from collections import Counter, defaultdict

import numpy as np

from .filters import matches_filter
from .history import NO_REPLY
from .oracle import compute_shard
from .timeline import Timeline, describe_states

EXCLUSION_REASONS = {"unverified", "drifted", "repairing", "overloaded", "unreachable"}
SEARCH_FAILURE_STATUSES = {NO_REPLY, 429, 503, 504}
MAXIMUM_EXAMPLES_PER_KIND = 5
ID_RANK_MASK = 2**32 - 1


class Violations:
    def __init__(self):
        self.counts = Counter()
        self.examples = []

    def add(self, kind, message):
        self.counts[kind] += 1
        if self.counts[kind] <= MAXIMUM_EXAMPLES_PER_KIND:
            self.examples.append(f"{kind}: {message}")

    def __bool__(self):
        return bool(self.counts)

    def __str__(self):
        return "\n".join([f"violations: {dict(self.counts)}", *self.examples])


def check_history(history, embedders_by_space, shard_count, max_split_count=0):
    """Return the Violations. embedders_by_space maps each permitted space ID to its reference embedder.

    shard_count is that of the cluster's creation.
    """
    violations = Violations()
    timeline = Timeline(history, violations.add)
    searches_by_space = defaultdict(list)
    for search in history.searches:
        if search.status != 200:
            if search.status not in SEARCH_FAILURE_STATUSES:
                violations.add("unexpected_status", str(search))
        elif search.space not in embedders_by_space:
            violations.add("unknown_space", str(search))
        elif not is_shard_report_valid(search, shard_count, max_split_count):
            violations.add("invalid_shard_report", str(search))
        else:
            searches_by_space[search.space].append(search)
    for space, searches in searches_by_space.items():
        AnswerChecker(timeline, embedders_by_space[space], shard_count, violations.add).check_searches(
            searches
        )
    return violations


def is_shard_report_valid(search, shard_count, max_split_count):
    excluded = dict(search.excluded)
    total_count, searched_count = search.shard_counts
    split_count = total_count - shard_count
    shards = range(split_count, split_count + total_count)
    return (
        0 <= split_count <= max_split_count
        and searched_count == total_count - len(excluded)
        and len(excluded) == len(search.excluded)
        and all(shard in shards and reason in EXCLUSION_REASONS for shard, reason in search.excluded)
        and search.partial == bool(excluded)
        and (search.allow_partial or not search.partial)
    )


class AnswerChecker:
    """Checks the answers of one space.

    A row is a put that may have been applied. Its sort key, distance << 32 | rank of its ID, is its position
    in an answer.
    """

    def __init__(self, timeline, embedder, shard_count, report):
        self._timeline = timeline
        self._embedder = embedder
        self._report = report
        self._states = list(timeline.states_by_content.values())
        self._rows_by_content = {key: row for row, key in enumerate(timeline.states_by_content)}
        writes = [state.write for state in self._states]
        id_ranks = {key: rank for rank, key in enumerate(sorted(timeline.states_by_id, key=str.encode))}
        self._id_ranks = np.array([id_ranks[write.passage_id] for write in writes])
        self._shard_count = shard_count
        self._starts = np.array([write.start for write in writes])
        self._ends = np.array([state.visible_until for state in self._states])
        text_indexes = {}
        self._text_indexes = np.array(
            [text_indexes.setdefault(write.text, len(text_indexes)) for write in writes]
        )
        self._matrix = embedder.create_matrix(embedder.embed_passages(list(text_indexes)))
        self._filter_masks = {}

    def check_searches(self, searches):
        searches_by_query = defaultdict(list)
        for search in searches:
            searches_by_query[search.query].append(search)
        queries = self._embedder.embed_queries(list(searches_by_query))
        for query, group in zip(queries, searches_by_query.values(), strict=True):
            distances = self._matrix.compute_distances(query).astype(np.int64)
            sort_keys = (distances << 32)[self._text_indexes] | self._id_ranks
            checked = [(search, self._check_hits(search, sort_keys)) for search in group]
            # An answer without a searched shard lacks no hit, and showing that would visit every row.
            checked = [
                (search, keys) for search, keys in checked if keys is not None and search.shard_counts[1] > 0
            ]
            # Only the rows before a search's last hit can be missing from it.
            rows = np.flatnonzero(sort_keys <= max((get_last_key(*entry) for entry in checked), default=-1))
            rows = rows[np.argsort(sort_keys[rows])]
            sorted_keys = sort_keys[rows]
            for search, hit_keys in checked:
                near_rows = rows[: sorted_keys.searchsorted(get_last_key(search, hit_keys))]
                self._check_completeness(search, hit_keys, sort_keys, near_rows)

    def _get_filter_mask(self, search_filter):
        key = repr(search_filter)
        if key not in self._filter_masks:
            matches = [matches_filter(state.write.metadata, search_filter) for state in self._states]
            self._filter_masks[key] = np.array(matches)
        return self._filter_masks[key]

    def _check_hits(self, search, sort_keys):
        """Return the sort keys of the hits, or None if one of them is a violation."""
        mask = self._get_filter_mask(search.search_filter)
        hit_keys = []
        for content_key, distance, _ in search.unpack_hits():
            row = self._rows_by_content.get(content_key)
            if row is None:
                return None  # Timeline has reported it.
            state, sort_key = self._states[row], int(sort_keys[row])
            if distance != sort_key >> 32:
                kind = "wrong_distance"
            elif not state.may_be_visible(search):
                kind = "stale_hit"
            elif not mask[row]:
                kind = "hit_outside_filter"
            elif self._is_excluded(row, search):
                kind = "hit_from_excluded_shard"
            else:
                hit_keys.append(sort_key)
                continue
            self._report_row(kind, search, row, f"at distance={distance} (exact: {sort_key >> 32})")
            return None
        id_count = len({key & ID_RANK_MASK for key in hit_keys})
        if hit_keys != sorted(hit_keys) or id_count != len(hit_keys) or id_count > search.k:
            hits = [(key >> 32, key & ID_RANK_MASK) for key in hit_keys]
            self._report("invalid_hit_list", f"(distance, ID rank)={hits} in {describe_search(search)}")
            return None
        return hit_keys

    def _check_completeness(self, search, hit_keys, sort_keys, near_rows):
        mask = self._get_filter_mask(search.search_filter)
        hit_id_ranks = {key & ID_RANK_MASK for key in hit_keys}
        last_key = get_last_key(search, hit_keys)
        is_visible = (self._starts[near_rows] <= search.end) & (self._ends[near_rows] >= search.start)
        rows = near_rows[is_visible & mask[near_rows]]
        for row, id_rank in zip(rows.tolist(), self._id_ranks[rows].tolist(), strict=True):
            if id_rank in hit_id_ranks or self._is_excluded(row, search):
                continue
            # The ID is rightly absent if it may have been deleted, filtered out or too far.
            for state in reversed(self._list_states(row)):
                if state.may_be_visible(search):
                    other_row = self._rows_by_content.get(state.content_key)
                    if state.is_delete or not mask[other_row] or sort_keys[other_row] > last_key:
                        break
            else:
                detail = (
                    f"at distance={sort_keys[row] >> 32} precedes the last hit (distance={last_key >> 32})"
                )
                self._report_row("missing_hit", search, row, detail)
                return

    def _compute_shard(self, row, search):
        split_count = search.shard_counts[0] - self._shard_count
        return compute_shard(self._states[row].write.passage_id, self._shard_count, split_count)

    def _is_excluded(self, row, search):
        return bool(search.excluded) and self._compute_shard(row, search) in dict(search.excluded)

    def _list_states(self, row):
        return self._timeline.states_by_id[self._states[row].write.passage_id]

    def _report_row(self, kind, search, row, detail):
        writes = describe_states(self._list_states(row), search.start, search.end)
        context = f"{describe_search(search)}; shard={self._compute_shard(row, search)}, writes={writes}"
        self._report(kind, f"{self._states[row]} {detail} in {context}")


def get_last_key(search, hit_keys):
    """The sort key beyond which a passage cannot belong to the answer."""
    return hit_keys[-1] if len(hit_keys) == search.k else np.iinfo(np.int64).max


def describe_search(search):
    return (
        f"search(query={search.query[:80]!r}, k={search.k}, filter={search.search_filter}, "
        f"{search.start:.4f}..{search.end:.4f}, excluded={search.excluded})"
    )
