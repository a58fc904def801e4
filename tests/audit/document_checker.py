"""Checks that no reply shows a part of a document's write or update, which no check of a single ID shows."""

import collections
from math import inf

from .dataset import find_document_id
from .recorder import is_unapplied


def find_version_tag(passage):
    """Return the tag of the request that wrote passage as part of a whole document, or else None."""
    tag, separator, _ = passage["metadata"]["tag"].partition("#")
    return tag if separator else None


def find_covered_range(record, passages):
    """Return the exclusive and the inclusive bound of the IDs of which the reply has every match."""
    if record["operation"] in ("get", "search"):
        return None
    if record["operation"] == "list":
        return record["after_id"] or "", passages[-1]["id"] if record["next_cursor"] else "\U0010ffff"
    return "", "\U0010ffff"


class DocumentChecker:
    """Holds for reads during writes and after failed ones too."""

    def __init__(self, records, report):
        self._report = report
        self._versions = {}  # The lines of each write or update of a whole document, by its tag.
        # By ID, the first time at which a write of that passage alone can have been applied.
        self._edit_starts = collections.defaultdict(lambda: inf)
        for record in records:
            if record["operation"] != "write" or is_unapplied(record["status"]):
                continue
            for line in record["lines"]:
                tag, separator, _ = line["tag"].partition("#")
                if separator:
                    self._versions[tag] = record["lines"]
                else:
                    self._edit_starts[line["id"]] = min(self._edit_starts[line["id"]], record["start"])

    def check_reply(self, record, passages):
        """Report each document of which passages has two versions, or a part. Return how many it has."""
        tags = collections.defaultdict(set)
        for passage in passages:
            if (document_id := find_document_id(passage["id"])) and (tag := find_version_tag(passage)):
                tags[document_id].add(tag)
        present_ids = {passage["id"] for passage in passages}
        for document_id, version_tags in tags.items():
            if len(version_tags) > 1:
                self._report(
                    "mixed_document", f"{document_id} has the versions {sorted(version_tags)}", record
                )
            elif missing_ids := self._list_missing_ids(record, passages, *version_tags, present_ids):
                self._report("partial_document", f"{missing_ids} are missing from {version_tags}", record)
        return len(tags)

    def _list_missing_ids(self, record, passages, version_tag, present_ids):
        if not (bounds := find_covered_range(record, passages)):
            return []
        return [
            line["id"]
            for line in self._versions.get(version_tag, [])
            if line["text"] is not None
            and bounds[0] < line["id"] <= bounds[1]
            and line["id"] not in present_ids
            and self._edit_starts[line["id"]] > record["end"]
        ]
