"""The clients that write and read the documents, and record each request with its result."""

import contextlib
import gzip
import itertools
import json
import random
import shutil
import subprocess
import time
import zlib
from urllib.parse import quote, urlencode

from ..client import NOT_SENT, Client
from ..dataset import list_covering_shards
from .dataset import (
    DOCUMENT_IDS,
    GROUPS,
    LONG_GROUP,
    MAX_PASSAGE_COUNTS,
    build_fixed_fields,
    build_text,
    compact_passages,
    get_group,
)
from .model import COLORS, HIDDEN_CLIENT, VISIBLE_CLIENT, Metadata

STAGES = ("draft", "signed")
LAST_ID = "\U0010ffff"
BACKUP_TIMEOUT_S = 120


class Worker:
    """One thread. A worker of the long group uses only that group, so that its slow requests delay no others."""

    def __init__(self, settings, name, output, uses_long_group=False):
        self._settings = settings
        self._name = name
        self._output = output
        self._generator = random.Random(f"{settings.seed} {name}")
        self._client = Client(settings.urls, self._generator, settings.secrets)
        self._groups = [group for group in GROUPS if (group == LONG_GROUP) == uses_long_group]
        self._think_time_s = settings.scenario.think_time_s * (15 if uses_long_group else 1)
        self._tags = (f"{name}n{number}" for number in itertools.count())
        self._seen_tag = "none"

    def run_writes(self, stop_event):
        actions = {
            self.amend_document: 10,
            self._delete_document: 1,
            self._write_passage: 3,
            self._update_by_filter: 4,
            self._delete_by_filter: 0.3,
        }
        self._run_actions(actions, stop_event)

    def run_reads(self, stop_event):
        actions = {
            self._read_document: 2,
            self._search_passages: 5,
            self._list_passages: 2,
            self._count_passages: 3,
        }
        self._run_actions(actions, stop_event)

    def run_backups(self, stop_event):
        while not stop_event.wait(self._generator.uniform(1, 4)):
            self.record_backup()

    def _run_actions(self, actions, stop_event):
        generator = self._generator
        while not stop_event.wait(generator.uniform(0, 2 * self._think_time_s)):
            document_ids = GROUPS[generator.choice(self._groups)]
            document_id = document_ids[int(len(document_ids) * generator.random() ** 2)]
            key = generator.choice(["admin", "admin", "walled"])
            generator.choices(list(actions), actions.values())[0](document_id, key)

    def _write_record(self, **record):
        print(json.dumps(record), file=self._output)

    def _choose_metadata(self, tag, key):
        is_hidden = key == "admin" and self._generator.random() < 0.25
        return Metadata(
            HIDDEN_CLIENT if is_hidden else VISIBLE_CLIENT, self._generator.choice(STAGES), tag, None
        )

    def _send_write(self, method, path, body, **record):
        """Send a write until it has a result or is given up, always with the same Idempotency-Key."""
        generator = self._generator
        headers = {"Idempotency-Key": record["tag"]}
        # Half of the writes that name the wall's field may lift the wall. The choice draws no random number.
        names_client = "metadata" in record or "client" in record.get("set", {})
        record["may_lift_wall"] = (
            names_client and zlib.crc32(f"{self._settings.seed} {record['tag']}".encode()) % 16 < 8
        )
        if record["may_lift_wall"]:
            headers["Wall-Removal"] = "allow"
        start, outcome = time.monotonic(), "refused"
        is_change = record["operation"] in ("update", "delete_by_filter")
        statuses = []
        for _ in range(generator.choice([1, 2, 6])):
            # The shortest timeouts end a request while a healthy cluster works on it.
            timeout_s = generator.choice([0.004, 0.05, 1, 1, 4, 4, 4])
            response = self._client.send_request(method, path, body, record["key"], headers, timeout_s)
            status = response.status
            if status == 200 and (errors := response.parse_json().get("errors")):
                status = errors[0]["status"]
            statuses.append(status)
            if status == 200 or (status in (403, 409) and not is_change):
                outcome = "applied" if status == 200 else "refused"
                break
            if status != NOT_SENT and not 400 <= status < 500:
                outcome = "unknown"
            elif status == 400:
                self._write_record(operation="invalid_reply", request=record, body=response.body.decode())
        end = time.monotonic()
        if outcome == "applied" and generator.random() < 0.1:
            # A replay must not undo the writes that other clients make meanwhile.
            time.sleep(generator.uniform(0, 0.3))
            self._client.send_request(method, path, body, record["key"], headers)
        times = {"start": start, "end": end, "replay_end": time.monotonic()}
        self._write_record(**record, **times, outcome=outcome, statuses=statuses, attempt_count=len(statuses))

    def amend_document(self, document_id, key):
        tag, group = next(self._tags), get_group(document_id)
        metadata = self._choose_metadata(tag, key)
        passage_count = self._generator.randint(1, MAX_PASSAGE_COUNTS[group])
        clears_stamp = self._generator.random() < 0.4
        fields = metadata._asdict() | build_fixed_fields(document_id)
        if not clears_stamp:
            del fields["stamp"]
        passages = [
            build_text(self._settings.texts, document_id, index, tag) for index in range(passage_count)
        ]
        self._send_write(
            *("POST", "/v1/documents", {"id": document_id, "passages": passages, "metadata": fields}),
            operation="amend",
            documents=[document_id],
            key=key,
            tag=tag,
            metadata=metadata,
            passage_count=passage_count,
            clears_stamp=clears_stamp,
        )

    def _delete_document(self, document_id, key):
        body = {"id": document_id, "delete": True}
        record = {"documents": [document_id], "key": key, "tag": next(self._tags)}
        self._send_write("POST", "/v1/documents", body, operation="delete_document", **record)

    def _write_passage(self, document_id, key):
        tag, index = next(self._tags), self._generator.randrange(10)
        path = "/v1/passages/" + quote(f"{document_id}#{index}", safe="")
        record = {"documents": [document_id], "key": key, "tag": tag, "index": index}
        if self._generator.random() < 0.25:
            self._send_write("DELETE", path, None, operation="delete_passage", **record)
            return
        metadata = self._choose_metadata(tag, key)
        body = {
            "text": build_text(self._settings.texts, document_id, index, tag),
            "metadata": metadata._asdict() | build_fixed_fields(document_id),
        }
        self._send_write("PUT", path, body, operation="put", metadata=metadata, **record)

    def _choose_filter(self, document_id, key):
        """Return a filter, and the fields of a record that describe it."""
        group, stage = get_group(document_id), self._generator.choice([None, None, *STAGES])
        names_document = self._generator.random() < 0.4
        conditions = {"document": document_id} if names_document else {"group": group}
        record = {"documents": [document_id] if names_document else GROUPS[group], "key": key, "stage": stage}
        return conditions | ({"stage": stage} if stage else {}), record

    def _update_by_filter(self, document_id, key):
        conditions, record = self._choose_filter(document_id, key)
        tag = next(self._tags)
        metadata = self._choose_metadata(tag, key)
        fields = self._generator.choice([{}, {"stage": metadata.stage}, {"client": metadata.client}])
        record |= {"tag": tag, "set": fields | {"stamp": tag}}
        body = {"filter": conditions, "set": record["set"], "confirm": True}
        self._send_write("POST", "/v1/update", body, operation="update", **record)

    def _delete_by_filter(self, document_id, key):
        conditions, record = self._choose_filter(document_id, key)
        body = {"filter": conditions, "confirm": True}
        self._send_write(
            "POST", "/v1/delete", body, operation="delete_by_filter", tag=next(self._tags), **record
        )

    def _choose_conditions(self, document_id, key):
        conditions, record = self._choose_filter(document_id, key)
        if self._generator.random() < 0.6:
            return {"filter": conditions}, record
        phrase = self._generator.choice([self._seen_tag, *map(" ".join, itertools.product(COLORS, COLORS))])
        return {"filter": conditions, "contains": [phrase]}, record | {"phrase": phrase}

    def _send_read(self, method, path, body, key):
        """Return the reply and its times, or two Nones after a failure."""
        response = self._client.send_request(method, path, body, key)
        if response.status == 400:
            self._write_record(operation="invalid_reply", request=[path, body], body=response.body.decode())
        if response.status not in (200, 404):
            return None, None
        return response.parse_json(), {"start": response.start, "end": response.end}

    def _record_passages(self, passages, **record):
        runs = compact_passages(self._settings.texts, passages)
        self._seen_tag = next((document_runs[0].tag for document_runs in runs.values()), self._seen_tag)
        self._write_record(runs=runs, **{"is_complete": True} | record)

    def _read_document(self, document_id, key):
        begin = self._generator.choice(
            [0, self._generator.randrange(MAX_PASSAGE_COUNTS[get_group(document_id)])]
        )
        query = urlencode({"id": document_id, "start": begin, "limit": self._generator.choice([1, 5, 1000])})
        reply, times = self._send_read("GET", f"/v1/document?{query}", None, key)
        if reply:
            record = {
                "documents": [document_id],
                "key": key,
                "index_range": [begin, reply.get("next_start") or 2**17],
            }
            self._record_passages(reply.get("passages", []), operation="document_read", **record, **times)

    def _search_passages(self, document_id, key):
        body, record = self._choose_conditions(document_id, key)
        if self._generator.random() < 0.3:
            body, record = {}, {"documents": DOCUMENT_IDS, "key": key}
        k = self._generator.choice([10, 10, 30, 200])
        body |= {"query": build_text(self._settings.texts, document_id, 0, "none"), "k": k}
        reply, times = self._send_read("POST", "/v1/search", body, key)
        if not reply:
            return
        excluded = {exclusion["shard"] for exclusion in reply["shards"]["excluded"]}
        is_complete = len(reply["hits"]) < k
        hit_documents = {hit["id"].rpartition("#")[0] for hit in reply["hits"]}
        record["documents"] = [
            name
            for name in record["documents"]
            if (is_complete or name in hit_documents)
            and excluded.isdisjoint(list_covering_shards(f"{name}#0", self._settings.scenario.shard_count))
        ]
        operation = "partial_search" if excluded else "search"
        self._record_passages(reply["hits"], operation=operation, is_complete=is_complete, **record, **times)

    def _list_passages(self, document_id, key):
        body, record = self._choose_conditions(document_id, key)
        body["limit"] = self._generator.choice([20, 100, 1000])
        after_id = ""
        for _ in range(3):
            reply, times = self._send_read("POST", "/v1/list", body, key)
            if not reply:
                return
            last_id = reply["passages"][-1]["id"] if reply["next_cursor"] else LAST_ID
            self._record_passages(
                reply["passages"], operation="list_page", id_range=[after_id, last_id], **record, **times
            )
            if not reply["next_cursor"]:
                return
            after_id, body["cursor"] = last_id, reply["next_cursor"]

    def _count_passages(self, document_id, key):
        body, record = self._choose_conditions(document_id, key)
        is_grouped = len(record["documents"]) > 1
        reply, times = self._send_read(
            "POST", "/v1/count", body | ({"group_by": "document"} if is_grouped else {}), key
        )
        if not reply:
            return
        counts = (
            {group["value"]: group["count"] for group in reply["groups"]}
            if is_grouped
            else {document_id: reply["count"]}
        )
        if sum(counts.values()) != reply["count"]:
            self._write_record(operation="invalid_reply", request=body, body=reply)
        self._write_record(operation="count", counts=counts, **record, **times)

    def record_backup(self):
        """Run `driftless backup`, and record its files as one read of all documents. Return whether it succeeded."""
        settings, start = self._settings, time.monotonic()
        directory = settings.directory / f"backup-{self._name}"
        command = [settings.binary, "backup", directory, "--url", self._generator.choice(settings.urls)]
        has_succeeded = False
        with contextlib.suppress(subprocess.TimeoutExpired):
            command += ["--api-key", settings.secrets["admin"]]
            has_succeeded = (
                subprocess.run(command, capture_output=True, timeout=BACKUP_TIMEOUT_S).returncode == 0
            )
        if has_succeeded:
            times = {"start": start, "end": time.monotonic()}
            passages = (
                json.loads(line)
                for path in directory.glob("passages-*.jsonl.gz")
                for line in gzip.decompress(path.read_bytes()).splitlines()
            )
            self._record_passages(passages, operation="backup", documents=DOCUMENT_IDS, key="admin", **times)
        shutil.rmtree(directory, ignore_errors=True)
        return has_succeeded
