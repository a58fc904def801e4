"""Checks that each answer is the exact top k of states that the IDs can have had during its search."""

import os
from concurrent.futures import ProcessPoolExecutor
from math import inf

import numpy as np

from .metadata import FILTERS
from .state_table import get_metadata_mask

EXCLUSION_REASONS = {"unverified", "drifted", "repairing", "overloaded", "unreachable"}
BATCH_SIZE = 200
PROCESS_COUNT = min(os.cpu_count(), 8)
MIN_RERANK_DEPTH = 50


def select_rows(table, name, values):
    """Return the rows of table whose column name, by which it is sorted, has one of the distinct values."""
    starts = np.searchsorted(table[name], values, "left")
    counts = np.searchsorted(table[name], values, "right") - starts
    rows = np.arange(counts.sum()) + np.repeat(starts - (np.cumsum(counts) - counts), counts)
    return {column_name: column[rows] for column_name, column in table.items()}


def set_worker_checker(checker):
    """Keep the checker that a forked worker has inherited, so that no task has to copy it."""
    global worker_checker
    worker_checker = checker


def check_batch_in_worker(batch):
    return list(worker_checker.check_batch(batch))


class SearchChecker:
    """writes are by tag. report(kind, detail, record) receives each violation."""

    def __init__(self, table, writes, distances, report):
        self._table = table
        self._writes = writes
        self._report = report
        self._distances = distances

    def check_searches(self, records):
        rerank_scores = {}
        records = [
            self._undo_reranking(record, rerank_scores) if record["options"].get("rerank") else record
            for record in sorted(records, key=lambda record: record["start"])
        ]
        batches = [records[offset : offset + BATCH_SIZE] for offset in range(0, len(records), BATCH_SIZE)]
        with ProcessPoolExecutor(PROCESS_COUNT, initializer=set_worker_checker, initargs=(self,)) as executor:
            for violations in executor.map(check_batch_in_worker, batches):
                for violation in violations:
                    self._report(*violation)

    def check_batch(self, batch):
        """Yield (kind, detail, record) for each violation in batch, which is sorted by start."""
        last_end = max(record["end"] for record in batch)
        is_visible = (self._table.by_id["from"] <= last_end) & (
            self._table.by_id["until"] >= batch[0]["start"]
        )
        states = {name: column[is_visible] for name, column in self._table.by_id.items()}
        for space in {record["reply"]["space"] for record in batch}:
            records = [record for record in batch if record["reply"]["space"] == space]
            if space not in self._distances:
                yield from (("wrong_space", space, record) for record in records)
                continue
            for record in records:
                distances = self._distances[space].compute_distances(record["query"])
                violation = self._check_shard_report(record) or self._check_hits(record, distances)
                violation = violation or self._check_completeness(record, distances, states)
                if violation:
                    yield (*violation, record)

    def _undo_reranking(self, record, known_scores):
        """Check the scores, and return the record of a plain search that may omit `omitted_count` hits."""
        reply = record["reply"]
        scores = [hit["rerank_score"] for hit in reply["hits"]]
        if scores != sorted(scores, reverse=True) or reply["next_cursor"] is not None:
            self._report("invalid_hit_list", "hits are not ordered by rerank_score, or have a cursor", record)
        for hit in reply["hits"]:
            score = known_scores.setdefault(
                (reply["space"], record["query"], hit["text"]), hit["rerank_score"]
            )
            if score != hit["rerank_score"]:
                self._report("wrong_rerank_score", f"{hit} had rerank_score {score} before", record)
        is_full = len(scores) == record["k"]
        hits = sorted(reply["hits"], key=self._compute_position)
        return {
            **record,
            "reply": {**reply, "hits": hits, "next_cursor": "" if is_full else None},
            "omitted_count": max(MIN_RERANK_DEPTH - record["k"], 0) if is_full else 0,
        }

    def _get_hit_group(self, field, hit):
        metadata_index = self._writes[hit["metadata"]["tag"]].metadata
        return self._table.get_groups(field, self._table.id_ranks[hit["id"]], metadata_index)

    def _compute_position(self, hit):
        """Return an integer that orders hits by distance, then by ID as UTF-8 bytes."""
        return hit["distance"] * len(self._table.ids) + self._table.id_ranks[hit["id"]]

    def _check_shard_report(self, record):
        reply = record["reply"]
        shards = reply["shards"]
        excluded = {entry["shard"] for entry in shards["excluded"]}
        split_count = shards["total"] - self._table.shard_count
        if (
            not 0 <= split_count <= self._table.max_split_count
            or shards["searched"] + len(excluded) != shards["total"]
            or not all(0 <= shard - split_count < shards["total"] for shard in excluded)
            or reply["partial"] != bool(excluded)
            or not {entry["reason"] for entry in shards["excluded"]} <= EXCLUSION_REASONS
            or (excluded and not record["options"].get("allow_partial", True))
        ):
            return "invalid_shard_report", str(shards)
        if self._table.is_in_shards(
            [self._table.id_ranks[hit["id"]] for hit in reply["hits"]], excluded
        ).any():
            return "hit_from_excluded_shard", str(shards)
        return None

    def _check_hits(self, record, text_distances):
        reply, after = record["reply"], record["after"]
        hits = reply["hits"]
        if after and after["space"] != reply["space"]:
            return "wrong_space", reply["space"]
        for hit in hits:
            distance = int(text_distances[hit["text"]])
            score = self._distances[reply["space"]].compute_score(distance)
            if hit["distance"] != distance or abs(hit["score"] - score) > 1e-4:
                return "wrong_distance", f"{hit}, expected distance {distance}"
            if not FILTERS[record["filter"]][1](hit["metadata"]):
                return "hit_outside_filter", str(hit)
        positions = [self._compute_position(hit) for hit in ([after] if after else []) + hits]
        if positions != sorted(set(positions)):
            return "invalid_hit_list", "hits are out of order, or not after the cursor"
        collapse = record["options"].get("collapse")
        if isinstance(collapse, str):
            groups = [group for hit in hits if (group := self._get_hit_group(collapse, hit))]
            if len(set(groups)) != len(groups):
                return "invalid_hit_list", f"two hits have the same {collapse}"
        for field in ("id", "text") if collapse is True else ("id",):
            if len({hit[field] for hit in hits}) != len(hits):
                return "invalid_hit_list", f"two hits have the same {field}"
        if len(hits) > record["k"] or (len(hits) == record["k"]) != (reply["next_cursor"] is not None):
            return "invalid_hit_list", f"{len(hits)} hits with next_cursor {reply['next_cursor']}"
        return None

    def _check_completeness(self, record, text_distances, states):
        """Find an ID that is not a hit, although each of its possible states belongs in the answer."""
        reply, id_count = record["reply"], len(self._table.ids)
        hits = reply["hits"]
        metadata_mask = get_metadata_mask(record)
        if not metadata_mask.any() or not reply["shards"]["searched"]:
            return None  # _check_hits and _check_shard_report have rejected any hit.
        distance_limit = hits[-1]["distance"] if len(hits) == record["k"] else inf
        # Only an ID with a state that passes the filter and the limit can belong in the answer.
        if distance_limit == inf:
            is_candidate = np.zeros(id_count, bool)
            is_candidate[states["id"][metadata_mask[states["metadata"]]]] = True
            rows = np.flatnonzero(is_candidate[states["id"]])
            states = {name: column[rows] for name, column in states.items()}
        else:
            near_states = select_rows(
                self._table.by_text, "text", np.flatnonzero(text_distances <= distance_limit)
            )
            states = select_rows(
                states, "id", np.unique(near_states["id"][metadata_mask[near_states["metadata"]]])
            )
        is_visible = (states["from"] <= record["end"]) & (states["until"] >= record["start"])
        visible_ids, visible_counts = np.unique(states["id"][is_visible], return_counts=True)

        def count_states(ids):
            return visible_counts[np.searchsorted(visible_ids, ids)]

        is_eligible = is_visible & (states["text"] >= 0) & metadata_mask[states["metadata"]]
        excluded_shards = [entry["shard"] for entry in reply["shards"]["excluded"]]
        is_eligible &= ~self._table.is_in_shards(states["id"], excluded_shards)
        distances = text_distances[states["text"]]
        is_eligible &= distances <= distance_limit
        ids, texts = states["id"][is_eligible], states["text"][is_eligible]
        positions = distances[is_eligible].astype(np.int64) * id_count + ids
        is_required = np.ones(len(ids), bool)
        if len(hits) == record["k"]:
            is_required &= positions <= self._compute_position(hits[-1])
        if record["after"]:
            is_required &= positions > self._compute_position(record["after"])

        def find_certain_ids(mask):
            """Return the IDs all of whose visible states are among the eligible ones that mask selects."""
            ranks, state_counts = np.unique(ids[mask], return_counts=True)
            return {self._table.ids[rank] for rank in ranks[state_counts == count_states(ranks)]}

        collapse = record["options"].get("collapse")
        if isinstance(collapse, str):
            groups = self._table.get_groups(collapse, ids, states["metadata"][is_eligible])
            if record["after"]:
                earlier_groups = groups[positions <= self._compute_position(record["after"])]
                is_required &= (groups == 0) | ~np.isin(groups, earlier_groups)
            for hit in hits:
                if group := self._get_hit_group(collapse, hit):
                    is_required[groups == group] = positions[groups == group] < self._compute_position(hit)
        for hit in hits if collapse is True else []:
            is_copy = texts == hit["text"]
            is_required &= ~(is_copy & (ids > self._table.id_ranks[hit["id"]]))
            minimum_count, maximum_count = len(find_certain_ids(is_copy)), len(np.unique(ids[is_copy]))
            if not max(minimum_count, 1) <= hit["copy_count"] <= maximum_count:
                return "wrong_copy_count", f"{hit}, expected {minimum_count} to {maximum_count}"
        missing_ids = find_certain_ids(is_required) - {hit["id"] for hit in hits}
        if len(missing_ids) > record.get("omitted_count", 0):
            return "missing_hit", str(sorted(missing_ids)[:10])
        return None
