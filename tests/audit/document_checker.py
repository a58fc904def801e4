"""Checks that overlapping writes of a document leave one whole version, which no check of a single ID shows."""

import bisect
import collections
import itertools
from math import inf

from .dataset import find_document_id
from .recorder import is_unapplied


class DocumentHistory:
    """The attempts that can have changed one document."""

    def __init__(self, attempts):
        self._attempts = sorted(attempts, key=lambda attempt: attempt["start"])
        self._starts = [attempt["start"] for attempt in self._attempts]
        self._last_ends = list(itertools.accumulate((attempt["end"] for attempt in self._attempts), max))

    def list_final_versions(self, read):
        """Return the acknowledged attempts that can be the last before read.

        The list is empty if read overlaps an attempt, or if the last can be one that is not atomic: a failed
        one, or any other than a document write.
        """
        count = bisect.bisect_right(self._starts, read["end"])
        if count == 0 or self._last_ends[count - 1] >= read["start"]:
            return []
        candidates, last_acknowledged_start = [], -inf
        for index in reversed(range(count)):
            attempt = self._attempts[index]
            if self._last_ends[index] < last_acknowledged_start:
                break
            if attempt["end"] >= last_acknowledged_start:
                if (attempt.get("path"), attempt["status"]) != ("/v1/documents", 200):
                    return []
                candidates.append(attempt)
                last_acknowledged_start = max(last_acknowledged_start, attempt["start"])
        return candidates


def check_whole_versions(records, reads, report):
    """Report each of the document reads that shows a mix of versions. Return how many could be checked."""
    attempts = collections.defaultdict(list)
    for record in records:
        if record["operation"] == "write" and record["lines"] and not is_unapplied(record["status"]):
            attempts[find_document_id(record["lines"][0]["id"])].append(record)
    histories = {
        document_id: DocumentHistory(attempts[document_id]) for document_id in {read["id"] for read in reads}
    }
    checked_count = 0
    for read in reads:
        if read["key"] == "admin" and (versions := histories[read["id"]].list_final_versions(read)):
            checked_count += 1
            expected = [
                [line["tag"] for line in version["lines"] if line["text"] is not None] for version in versions
            ]
            if [passage["metadata"]["tag"] for passage in read["passages"]] not in expected:
                report("mixed_document", f"expected one of {expected}", read)
    return checked_count
