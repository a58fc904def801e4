"""Sends requests, and records each with its reply and its start and end on the monotonic clock."""

import json
import urllib.parse

from .client import NOT_SENT
from .dataset import FILTERS, build_metadata


def is_unapplied(status):
    return status == NOT_SENT or 400 <= status < 500


def build_passage_path(passage_id):
    return "/v1/passages/" + urllib.parse.quote(passage_id, safe="")


class Recorder:
    """Appends JSON Lines to output. A text of the dataset is recorded as its index, any other in full."""

    def __init__(self, client, texts, text_indexes, output, export_timeout_s):
        self._client = client
        self._texts = texts
        self._text_indexes = text_indexes
        self._output = output
        self._export_timeout_s = export_timeout_s

    def send_write(self, lines, is_bulk, idempotency_key=None, key="admin"):
        """Send one attempt, and return each line's status.

        A line has `tag`, `id`, `text` (None for a delete), `metadata`, and `must_reject` if it is not allowed.
        """
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
        bodies = [self._build_body(line) for line in lines]
        if is_bulk:
            body = "\n".join(json.dumps(body) for body in bodies).encode()
            response = self._client.send_request("POST", "/v1/bulk", body, key, headers)
        elif lines[0]["text"] is None:
            response = self._client.send_request(
                "DELETE", build_passage_path(lines[0]["id"]), None, key, headers
            )
        else:
            body = {field: bodies[0][field] for field in ("text", "metadata")}
            response = self._client.send_request(
                "PUT", build_passage_path(lines[0]["id"]), body, key, headers
            )
        reply = response.parse_json() if response.status == 200 else {}
        statuses = [response.status] * len(lines)
        for error in reply.get("errors", []):
            statuses[error["line"] - 1] = error["status"]
        self._record("write", response, key, lines=lines, statuses=statuses, reply=reply)
        return statuses

    def send_get(self, passage_id, key="admin"):
        response = self._client.send_request("GET", build_passage_path(passage_id), key=key)
        passage = self._compact_passage(response.parse_json()) if response.status == 200 else None
        return self._record("get", response, key, id=passage_id, passage=passage)

    def send_search(self, query, k, filter_index, options, key="admin", previous_page=None):
        """Search for the text with index query. previous_page is the record of the search to continue."""
        body = {"query": self._texts[query], "k": k, **options}
        if filter_index:
            body["filter"] = FILTERS[filter_index][0]
        after = None
        if previous_page:
            page = previous_page["reply"]
            body["cursor"] = page["next_cursor"]
            after = {
                "space": page["space"],
                "distance": page["hits"][-1]["distance"],
                "id": page["hits"][-1]["id"],
            }
        response = self._client.send_request("POST", "/v1/search", body, key)
        reply = response.parse_json() if response.status == 200 else None
        if reply:
            reply["hits"] = [self._compact_passage(hit) for hit in reply["hits"]]
        request = {"query": query, "k": k, "filter": filter_index, "options": options, "after": after}
        return self._record("search", response, key, **request, reply=reply)

    def send_export(self, shard):
        """Read all pages of shard, as a backup does. The record spans them all."""
        passages, parameters, start = {}, {"shard": shard}, None
        while True:
            response = self._client.send_request(
                "GET",
                "/v1/export/passages?" + urllib.parse.urlencode(parameters),
                timeout_s=self._export_timeout_s,
            )
            response.start = start = start or response.start
            if response.status != 200:
                return self._record("export", response, "admin", shard=shard, passages=None)
            for line in response.body.splitlines():
                passage = self._compact_passage(json.loads(line))
                passages[passage["id"]] = passage
            parameters["after"] = response.headers["Driftless-Next-Cursor"]
            if parameters["after"] is None:
                return self._record(
                    "export", response, "admin", shard=shard, passages=list(passages.values())
                )

    def _build_body(self, line):
        if line["text"] is None:
            return {"id": line["id"], "delete": True}
        metadata = build_metadata(line["metadata"], line["tag"])
        if line.get("must_reject") == "invalid":
            metadata["nested"] = {"objects": "are invalid"}
        return {"id": line["id"], "text": self._texts[line["text"]], "metadata": metadata}

    def _compact_passage(self, passage):
        return {**passage, "text": self._text_indexes.get(passage["text"], passage["text"])}

    def _record(self, operation, response, key, **fields):
        record = {"operation": operation, "start": response.start, "end": response.end, "url": response.url}
        record.update(key=key, status=response.status, **fields)
        if response.status >= 400:
            record["error"] = response.body.decode(errors="replace")
            record["retry_after"] = response.headers["Retry-After"]
        self._output.write(json.dumps(record) + "\n")
        return record
