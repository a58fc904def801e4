"""Checks the records of writes, gets, exports and erasures, and passes the other reads to their checkers."""

import collections
import json
from math import inf

from .client import CONNECTION_LOST, NOT_SENT
from .condition_checker import check_conditions
from .dataset import list_covering_shards, list_passage_ids
from .document_checker import DocumentChecker
from .metadata import METADATA, build_metadata, is_inside_wall
from .recorder import is_unapplied
from .search_checker import SearchChecker
from .selection_checker import check_count, check_list
from .state_table import StateTable
from .visibility import Write, bound_visibility

FAILURE_STATUSES = {NOT_SENT, CONNECTION_LOST, 429, 500, 503}
READ_COUNT_NAMES = {
    "get": "gets",
    "search": "searches",
    "export": "exports",
    "count": "counts",
    "list": "lists",
    "document": "document reads",
    "erasure": "erasures",
}
SELECTION_CHECKS = {"count": check_count, "list": check_list}


def list_passages(record):
    """Return the passages in the successful reply of record."""
    if record["operation"] == "search":
        return record["reply"]["hits"]
    return [record["passage"]] if record["operation"] == "get" else record.get("passages", [])


class Checker:
    """distances maps each space ID to its TextDistances. `violations` lists {kind, detail, record}."""

    def __init__(self, distances, shard_count, max_split_count=0):
        self.violations = []
        self.counts = collections.Counter()
        self._distances = distances
        self._shard_count = shard_count
        self._max_split_count = max_split_count
        self._writes = {}
        self._writes_by_id = {}

    def check_records(self, records):
        """Check a list of records in any order, and return the violations."""
        for record in records:
            self._check_status(record)
            if record["operation"] == "write":
                self._add_attempt(record)
        for write in self._writes.values():
            self._get_writes(write.id).append(write)
        reads = [
            record
            for record in records
            if record["operation"] in READ_COUNT_NAMES and record["status"] in (200, 404)
        ]
        reads = [record for record in reads if record["status"] == 404 or self._add_observations(record)]
        self._bound_all_writes()
        absent_gets = [record for record in reads if record["operation"] == "get" and record["status"] == 404]
        for record in absent_gets:
            # A 404 that only one write explains proves that this write had been applied.
            if len(candidates := self._list_absent_states(record["id"], record)) == 1:
                candidates[0].applied_by = min(candidates[0].applied_by, record["end"])
        self._bound_all_writes()
        self._check_write_order()
        for record in absent_gets:
            self._check_absence("lost_write", record["id"], record)
        answers = [record for record in reads if record["status"] == 200]
        for record in answers:
            self._check_read(record)
        document_reads = [record for record in reads if record["operation"] == "document"]
        for record in document_reads:
            self._check_document_read(record)
        document_checker = DocumentChecker(records, self._report)
        for record in answers:
            self.counts["whole versions checked"] += document_checker.check_reply(
                record, list_passages(record)
            )
        table = StateTable(
            [write for writes in self._writes_by_id.values() for write in writes],
            self._shard_count,
            self._max_split_count,
        )
        searches = [record for record in answers if record["operation"] == "search"]
        SearchChecker(table, self._writes, self._distances, self._report).check_searches(searches)
        for record in answers:
            if (check := SELECTION_CHECKS.get(record["operation"])) and (violation := check(table, record)):
                self._report(*violation, record)
        self.counts["gets checked"] += len(absent_gets)
        self.counts["partial searches checked"] = sum(record["reply"]["partial"] for record in searches)
        self.counts["writes applied"] = sum(write.applied_by < inf for write in self._writes.values())
        self.counts["writes rejected"] = sum(write.visible_from == inf for write in self._writes.values())
        self.counts["writes unknown"] = (
            len(self._writes) - self.counts["writes applied"] - self.counts["writes rejected"]
        )
        return self.violations

    def _report(self, kind, detail, record=None):
        self.violations.append({"kind": kind, "detail": detail, "record": record})

    def _get_writes(self, passage_id):
        """Return the writes of passage_id, of which the first is its initial absence."""
        if passage_id not in self._writes_by_id:
            initial_state = Write("initial", passage_id, version=-1, visible_from=-inf, applied_by=-inf)
            self._writes_by_id[passage_id] = [initial_state]
        return self._writes_by_id[passage_id]

    def _check_status(self, record):
        operation, status = record["operation"], record["status"]
        self.counts["operations"] += 1
        self.counts[f"{operation} status {status}"] += 1
        if record["key"] in ("revoked", "anonymous", "foreign"):
            expected_statuses = {401}
        elif operation == "access":
            expected_statuses = {403} if record["key"] == "walled" else {200}
        elif operation == "write" and any("condition" in line for line in record["lines"]):
            expected_statuses = {200, 412}
        elif operation == "write" and any(
            line.get("must_reject") == "wall_removal" for line in record["lines"]
        ):
            expected_statuses = {200, 409}
        elif operation == "write":
            expected_statuses = {200, 403} if record["key"] == "walled" else {200}
        elif operation in ("get", "document"):
            expected_statuses = {200, 404}
        elif operation == "export" and self._max_split_count:
            expected_statuses = {200, 409}
        else:
            expected_statuses = {200, 409} if record.get("after") else {200}
        if status not in expected_statuses | FAILURE_STATUSES:
            self._report("unexpected_status", f"expected one of {expected_statuses}", record)
        if status == 429 and record["retry_after"] is None:
            self._report("malformed_reply", "429 without Retry-After", record)
        if status >= 400 and not {"code", "message"} <= json.loads(record["error"]).get("error", {}).keys():
            self._report("malformed_reply", "error without code and message", record)

    def _add_attempt(self, record):
        reply = record["reply"]
        if "acknowledged" in reply and reply["acknowledged"] != record["statuses"].count(200):
            self._report("malformed_reply", "a line is neither acknowledged nor listed in errors", record)
        for name, (count, minimum_count, maximum_count) in record.get("counts", {}).items():
            self.counts[f"{record['path']} {name} checked"] += 1
            if not minimum_count <= count <= maximum_count:
                self._report(
                    "wrong_count", f"expected {name} from {minimum_count} to {maximum_count}", record
                )
        previous_lines = {}
        for line, status in zip(record["lines"], record["statuses"], strict=True):
            write = self._writes.setdefault(
                line["tag"], Write(line["tag"], line["id"], line["text"], line["metadata"])
            )
            if line.get("must_reject"):
                if status == 200:
                    self._report("forbidden_write_acknowledged", line["tag"], record)
                continue
            write.first_attempt_start = min(write.first_attempt_start, record["start"])
            write.last_attempt_end = max(write.last_attempt_end, record["end"])
            write.condition = line.get("condition")
            if status == 412 and write.condition is not None:
                # A repeat gets the outcome of the first attempt, so no attempt was applied.
                write.is_condition_failed, write.visible_from = True, inf
                continue
            if status != 200 and status not in FAILURE_STATUSES:
                self._report("unexpected_status", f"valid line {line['tag']} has status {status}", record)
            if write.id in previous_lines:
                previous_lines[write.id].next_line = write
            previous_lines[write.id] = write
            if not is_unapplied(status) and not write.is_condition_failed:
                write.visible_from = min(write.visible_from, record["start"])
            if status == 200:
                write.applied_by = min(write.applied_by, record["end"])
                self._set_version(write, reply.get("version"), record)

    def _set_version(self, write, version, record):
        if write.version is None:
            write.version = version
        elif version not in (None, write.version):
            self._report("write_applied_twice", f"{write} also has version {version}", record)

    def _add_observations(self, record):
        """Match each passage of record to its write. Return False if one has no valid write."""
        for passage in list_passages(record):
            write = self._writes.get(passage["metadata"].get("tag"))
            content = (passage["id"], passage["text"], passage["metadata"])
            if write is None or content != (write.id, write.text, build_metadata(write.metadata, write.tag)):
                self._report("unwritten_content", f"{passage} differs from {write}", record)
                return False
            if write.visible_from > record["end"]:
                self._report("rejected_or_future_write_seen", str(write), record)
                return False
            if record["key"] == "walled" and (
                passage["version"] is not None or not is_inside_wall(passage["metadata"])
            ):
                self._report("wall_breached", str(passage), record)
            if record["key"] == "admin" and record["operation"] != "export" and passage["version"] is None:
                self._report("malformed_reply", f"{passage} has no version", record)
            write.applied_by = min(write.applied_by, record["end"])
            self._set_version(write, passage.get("version"), record)
        return True

    def _bound_all_writes(self):
        for writes in self._writes_by_id.values():
            bound_visibility(writes)

    def _check_write_order(self):
        for writes in self._writes_by_id.values():
            versions = [write.version for write in writes if write.version is not None]
            if len(set(versions)) != len(versions):
                self._report("duplicate_version", f"ID {writes[0].id!r}")
            for violation in check_conditions(writes):
                self._report(*violation)
            for write in writes:
                if write.applied_by < write.visible_from:
                    self._report("version_order", f"{write} has a lower version than an earlier write")
                later = write.next_line
                if later and None not in (write.version, later.version) and later.version < write.version:
                    self._report("version_order", f"{write} was applied after a later line")

    def _list_absent_states(self, passage_id, record):
        """Return the writes that could make passage_id absent for the API key of record."""
        is_walled = record["key"] == "walled"
        start, end = record["start"], record["end"]
        return [
            write
            for write in self._get_writes(passage_id)
            if write.visible_until >= start
            and write.visible_from <= end
            and (write.text is None or is_walled and not is_inside_wall(METADATA[write.metadata]))
        ]

    def _check_absence(self, kind, passage_id, record):
        if not self._list_absent_states(passage_id, record):
            states = [write for write in self._writes_by_id[passage_id] if write.is_visible_during(record)]
            self._report(kind, f"ID {passage_id!r} is absent, expected one of {states}", record)

    def _check_read(self, record):
        operation = record["operation"]
        self.counts[f"{READ_COUNT_NAMES[operation]} checked"] += 1
        for passage in list_passages(record):
            write = self._writes[passage["metadata"]["tag"]]
            if not write.is_visible_during(record):
                self._report(f"stale_{operation}", str(write), record)
        if operation == "get":
            passage = record["passage"]
            if (
                passage["id"] != record["id"]
                or passage["shard"] not in list_covering_shards(record["id"], self._shard_count)
                or passage["shard"] >= self._shard_count + 2 * self._max_split_count
                or passage["space"] not in self._distances
            ):
                self._report("malformed_reply", "wrong id, shard or space", record)
        elif operation == "erasure":
            self._check_erasure(record)
        elif operation == "export":
            for passage_id in self._writes_by_id.keys() - {passage["id"] for passage in record["passages"]}:
                if record["shard"] in list_covering_shards(passage_id, self._shard_count):
                    self._check_absence("missing_from_export", passage_id, record)

    def _check_document_read(self, record):
        ids = [passage["id"] for passage in record["passages"]]
        if ids != [passage_id for passage_id in list_passage_ids(record["id"]) if passage_id in ids]:
            self._report("invalid_hit_list", "passages are out of order, or of another document", record)
        for passage_id in set(list_passage_ids(record["id"])).difference(ids):
            self._check_absence("missing_from_document", passage_id, record)

    def _check_erasure(self, record):
        """No file holds a write that was replaced, and not sent again, before the erasure began."""
        if not record["tags_by_path"]:
            self._report("malformed_reply", "the search of the files found no live passage either")
        for path, tags in record["tags_by_path"].items():
            writes = [self._writes[tag] for tag in tags if tag in self._writes]
            self.counts["stored tags checked"] += len(writes)
            if erased := [
                write
                for write in writes
                if write.applied_by < inf
                and max(write.visible_until, write.last_attempt_end) < record["start"]
            ]:
                detail = f"{path} has {len(erased)} writes replaced before {record['start']}: {erased[:3]}"
                self._report("erased_passage_found", detail)
