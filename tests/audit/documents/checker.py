"""Searches, for each document, an order of its writes that explains every reply about it.

A reply with a part of a write, a lost or repeated write, a stale read, a late write and a passage from behind a
wall all leave no such order.
"""

import collections

from .model import apply_write, explains_read, parse_runs

START, END = 0, 1


class DocumentHistory:
    """Tracks the candidates: pairs of a state and of the open operations that are ordered before it."""

    def __init__(self, document_id, records):
        self._document_id = document_id
        self._records = records
        self._open_reads, self._open_writes = set(), set()
        self._candidates = {((), frozenset())}

    def find_violation(self):
        """Return the first operation that no order explains, or None."""
        events = [(record["start"], START, index) for index, record in enumerate(self._records)]
        # A write with an unknown outcome stays open, until a later write is ordered.
        events += [
            (record["end"], END, index)
            for index, record in enumerate(self._records)
            if record.get("outcome") != "unknown"
        ]
        for _, event, index in sorted(events):
            record = self._records[index]
            open_indexes = self._open_writes if "outcome" in record else self._open_reads
            if event == START:
                open_indexes.add(index)
                continue
            candidates = self._order_operation(index)
            if not candidates:
                return {
                    "kind": f"unexplained_{record['operation']}",
                    "document": self._document_id,
                    "record": record,
                    "states": list({runs for runs, _ in self._candidates})[:5],
                    "open_writes": [self._records[write] for write in sorted(self._open_writes)],
                }
            finished = frozenset.intersection(*(ordered for _, ordered in candidates))
            finished = {index} | {other for other in finished if self._has_failed(other)}
            self._open_reads -= finished
            self._open_writes -= finished
            self._candidates = {(runs, ordered - finished) for runs, ordered in candidates}
        return None

    def _has_failed(self, index):
        return self._records[index].get("outcome") == "unknown"

    def _order_operation(self, index):
        """Return the candidates that have ordered the operation index, after any of the open writes."""
        results, visited, stack = set(), set(self._candidates), list(self._candidates)
        while stack:
            runs, ordered = stack.pop()
            ordered |= {
                read
                for read in self._open_reads - ordered
                if explains_read(runs, self._document_id, self._records[read])
            }
            if index in ordered:
                results.add((runs, ordered))
                continue
            for write in self._open_writes - ordered:
                record = self._records[write]
                next_runs = apply_write(runs, record)
                if next_runs is None or (next_runs == runs and self._has_failed(write)):
                    continue
                # P7: a failed write is not applied after a write that began later.
                superseded = {
                    other
                    for other in self._open_writes
                    if self._has_failed(other) and self._records[other]["end"] < record["start"]
                }
                candidate = (next_runs, ordered | superseded | {write})
                if candidate not in visited:
                    visited.add(candidate)
                    stack.append(candidate)
        return results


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
