"""Searches, for each document, an order of its writes that explains every reply about it.

A reply with a part of a write, a lost or repeated write, a stale read, a late write, a passage from behind a
wall and a write that lifts a wall without permission all leave no such order.
"""

import collections
import heapq
import itertools

from .model import (
    apply_write,
    explains_read,
    lifts_wall_without_permission,
    parse_runs,
    update_deleted_indexes,
)

START, END = 0, 1
# An outage leaves a hundred failed writes open, of which few were applied. So before the search assumes one more
# whose tag no reply has, it reconsiders the order of this many operations.
UNOBSERVED_WRITE_COST = 20
# The search gives up after this many candidates without progress, and reports a violation.
MAX_STALLED_CANDIDATE_COUNT = 300_000


def has_failed(record):
    return record.get("outcome") == "unknown"


def is_superseded(record, write):
    """P7: a failed write is not applied after a write that began later."""
    return has_failed(record) and record["end"] < write["start"]


class DocumentHistory:
    """A best-first search. A candidate has a state, and the open operations that are ordered before it."""

    def __init__(self, document_id, records):
        self._document_id = document_id
        self._records = records
        self._observed_tags = {
            tag
            for record in records
            for run in record.get("runs", {}).get(document_id, ())
            for tag in (run.tag, run.metadata.stamp)
        }
        self._steps = list(self._list_steps())

    def _list_steps(self):
        """Yield the index of each operation that has a result, in the order of their ends, with the open ones."""
        records, open_indexes = self._records, set()
        events = [(record["start"], START, index) for index, record in enumerate(records)]
        events += [
            (record["end"], END, index) for index, record in enumerate(records) if not has_failed(record)
        ]
        for _, event, index in sorted(events):
            if event == START:
                open_indexes.add(index)
                continue
            yield index, frozenset(open_indexes)
            open_indexes.remove(index)
            if "outcome" in records[index]:
                open_indexes -= {
                    other for other in open_indexes if is_superseded(records[other], records[index])
                }

    def find_violation(self):
        """Return the first operation that no order explains, or None."""
        heap, visited, numbers = [(0, 0, (0, (), frozenset(), frozenset()))], set(), itertools.count(-1, -1)
        last_step, last_runs, last_visited_count = 0, (), 0
        while heap and len(visited) < last_visited_count + MAX_STALLED_CANDIDATE_COUNT:
            priority, _, (step, runs, deleted_indexes, ordered) = heapq.heappop(heap)
            if step == len(self._steps):
                return None
            if step > last_step:
                last_step, last_runs, last_visited_count = step, runs, len(visited)
            for cost, candidate in self._list_successors(step, runs, deleted_indexes, ordered):
                if candidate not in visited:
                    visited.add(candidate)
                    heapq.heappush(heap, (priority + cost, next(numbers), candidate))
        index, open_indexes = self._steps[last_step]
        return {
            "kind": f"unexplained_{self._records[index]['operation']}",
            "document": self._document_id,
            "record": self._records[index],
            "state": last_runs,
            "open_writes": [
                self._records[other] for other in open_indexes if "outcome" in self._records[other]
            ],
        }

    def _list_successors(self, step, runs, deleted_indexes, ordered):
        """Yield the costs and candidates that follow: the next step if this one is ordered, or else one more write."""
        records, (index, open_indexes) = self._records, self._steps[step]
        writes = {other for other in open_indexes - ordered if "outcome" in records[other]}
        reads = open_indexes - ordered - writes
        ordered |= {read for read in reads if explains_read(runs, self._document_id, records[read])}
        if index in ordered:
            next_open_indexes = self._steps[step + 1][1] if step + 1 < len(self._steps) else frozenset()
            yield -1, (step + 1, runs, deleted_indexes, ordered & next_open_indexes)
            return
        for write_index in writes:
            write = records[write_index]
            next_runs = apply_write(runs, write)
            if next_runs is None or (next_runs == runs and has_failed(write)):
                continue
            if lifts_wall_without_permission(runs, deleted_indexes, write):
                continue
            next_deleted_indexes = update_deleted_indexes(deleted_indexes, runs, next_runs, write)
            superseded = {other for other in writes if is_superseded(records[other], write)}
            is_unobserved = has_failed(write) and write.get("tag") not in self._observed_tags
            yield (
                UNOBSERVED_WRITE_COST * is_unobserved,
                (step, next_runs, next_deleted_indexes, ordered | superseded | {write_index}),
            )


def list_erased_tags(writes, erasure):
    """Return the tags of the texts that an acknowledged write of their whole document replaced before erasure."""
    replacement_starts = collections.defaultdict(float)
    for write in writes:
        is_replacement = write["operation"] in ("amend", "delete_document") and write["outcome"] == "applied"
        if is_replacement and write["end"] < erasure["start"]:
            document_id = write["documents"][0]
            replacement_starts[document_id] = max(replacement_starts[document_id], write["start"])
    return {
        write["tag"]
        for write in writes
        if write["operation"] in ("amend", "put")
        and write["outcome"] == "applied"
        and write["replay_end"] < replacement_starts[write["documents"][0]]
    }


def check_records(records):
    """Return the violations, and how many operations of each kind were checked."""
    violations, counts = [], collections.Counter()
    histories = collections.defaultdict(list)
    writes = [record for record in records if "outcome" in record]
    for record in records:
        operation = record["operation"]
        counts["_".join(filter(None, [operation, record.get("outcome")]))] += 1
        if operation == "erasure":
            erased_tags = list_erased_tags(writes, record)
            counts["erased_tags"] += len(erased_tags)
            if paths := {tag: path for tag, path in record["paths"].items() if tag in erased_tags}:
                violations.append({"kind": "incomplete_erasure", "paths": paths})
            continue
        if operation == "invalid_reply":
            violations.append({"kind": operation, "record": record})
            continue
        counts["retried_writes"] += record.get("attempt_count", 1) > 1
        counts["default_wall_removal_applied"] += record.get("outcome") == "applied" and not record.get(
            "may_lift_wall"
        )
        counts["walled_requests"] += record["key"] == "walled"
        counts["phrase_reads"] += bool(record.get("phrase"))
        if "runs" in record:
            record = record | {"runs": {name: parse_runs(rows) for name, rows in record["runs"].items()}}
        if record.get("outcome") != "refused":
            for document_id in {*record["documents"], *record.get("runs", ()), *record.get("counts", ())}:
                histories[document_id].append(record)
                counts["document_observations"] += "outcome" not in record
                if document_id not in record["documents"]:
                    violations.append(
                        {"kind": "unselected_document", "document": document_id, "record": record}
                    )
    violations += filter(None, (DocumentHistory(*history).find_violation() for history in histories.items()))
    return violations, counts
