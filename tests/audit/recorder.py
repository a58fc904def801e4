"""Sends requests, and records each with its reply and its start and end on the monotonic clock."""

import itertools
import json
import urllib.parse

from .client import NOT_SENT
from .dataset import find_document_id, list_passage_ids
from .metadata import FILTERS, build_metadata

# The `condition` of a line is this, or the version that it must replace.
MUST_BE_ABSENT = "absent"


def is_unapplied(status):
    return status == NOT_SENT or 400 <= status < 500


def may_remove_wall(line):
    """Most puts draw their metadata at random, whatever the stored passage has in the wall's fields."""
    return line["text"] is not None and not line.get("keeps_wall")


def build_wall_headers(lines):
    return {"Wall-Removal": "allow"} if any(map(may_remove_wall, lines)) else {}


def build_passage_path(passage_id):
    return "/v1/passages/" + urllib.parse.quote(passage_id, safe="")


def compact_passage(passage, text_indexes):
    """Replace the text by its index, and a correct field `document` by the ID's suffix in the tag."""
    metadata = dict(passage["metadata"])
    if (document_id := find_document_id(passage["id"])) and metadata.pop("document", None) == document_id:
        metadata["tag"] += passage["id"].removeprefix(document_id)
    return {**passage, "text": text_indexes.get(passage["text"], passage["text"]), "metadata": metadata}


def build_document_lines(document_id, texts, metadata_index, tag, **fields):
    """Return a put for each text index, and a delete for each further ID that the document can have."""
    return [
        {"tag": f"{tag}#{index}", "id": passage_id, "text": text, "metadata": metadata_index, **fields}
        for index, (passage_id, text) in enumerate(
            itertools.zip_longest(list_passage_ids(document_id), texts)
        )
    ]


class Recorder:
    """Appends JSON Lines to output. A text of the dataset is recorded as its index, any other in full."""

    def __init__(self, client, texts, text_indexes, output, export_timeout_s):
        self._client = client
        self._texts = texts
        self._text_indexes = text_indexes
        self._output = output
        self._export_timeout_s = export_timeout_s

    def send_write(self, lines, is_bulk, idempotency_key=None, key="admin", timeout_s=None):
        """Send one attempt, and return each line's status.

        A line has `tag`, `id`, `text` (None for a delete), `metadata`, and `must_reject` if it is not allowed.
        Outside a bulk request, it may have a `condition`.
        """
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
        headers |= build_wall_headers(lines)
        bodies = [self._build_body(line) for line in lines]
        if (condition := lines[0].get("condition")) is not None:
            headers |= (
                {"If-None-Match": "*"} if condition == MUST_BE_ABSENT else {"If-Match": f'"{condition}"'}
            )
        path = build_passage_path(lines[0]["id"])
        if is_bulk:
            request = "POST", "/v1/bulk", "\n".join(json.dumps(body) for body in bodies).encode()
        elif lines[0]["text"] is None:
            request = "DELETE", path, None
        else:
            request = "PUT", path, {field: bodies[0][field] for field in ("text", "metadata")}
        response = self._client.send_request(*request, key, headers, timeout_s)
        reply = response.parse_json() if response.status == 200 else {}
        statuses = [response.status] * len(lines)
        for error in reply.get("errors", []):
            statuses[error["line"] - 1] = error["status"]
        self._record("write", response, key, lines=lines, statuses=statuses, reply=reply)
        return statuses

    def send_document(self, document_id, texts, metadata_index, tag, timeout_s=None, **line_fields):
        """Write a document with one paragraph per text index, or delete it if there is none. Return the status."""
        body = {"id": document_id, "delete": True}
        if texts:
            text = "\r\n\r\n".join(self._texts[index] for index in texts)
            body = {"id": document_id, "text": text, "metadata": build_metadata(metadata_index, tag)}
        lines = build_document_lines(document_id, texts, metadata_index, tag, **line_fields)
        expected_counts = {"acknowledged": (1, 1), "passage_count": (len(texts), len(texts))}
        return self._send_compound_write("/v1/documents", body, "admin", lines, expected_counts, timeout_s)

    def send_document_update(self, document_id, texts, metadata_index, tag, **line_fields):
        """Set every metadata field of a document that has these texts. Return the status."""
        body = {
            "filter": {"document": document_id},
            "set": build_metadata(metadata_index, tag),
            "confirm": True,
        }
        lines = build_document_lines(document_id, texts, metadata_index, tag, **line_fields)[: len(texts)]
        return self._send_compound_write(
            "/v1/update", body, "admin", lines, {"updated_count": (len(texts),) * 2}
        )

    def send_filtered_delete(self, search_filter, lines, key, min_match_count):
        """Delete the matches, for which lines has one delete each. Return the status."""
        expected_counts = {"deleted_count": (min_match_count, len(lines))}
        # Without a match, no passage may have the filter's field.
        body = {"filter": search_filter, "confirm": min_match_count == 0}
        return self._send_compound_write("/v1/delete", body, key, lines, expected_counts)

    def send_document_read(self, document_id, key="admin"):
        path = "/v1/document?" + urllib.parse.urlencode({"id": document_id})
        response = self._client.send_request("GET", path, key=key)
        passages = response.parse_json()["passages"] if response.status == 200 else []
        passages = [self._compact_passage(passage) for passage in passages]
        return self._record("document", response, key, id=document_id, passages=passages)

    def send_count(self, filter_index, key):
        response = self._client.send_request("POST", "/v1/count", {"filter": FILTERS[filter_index][0]}, key)
        count = response.parse_json()["count"] if response.status == 200 else None
        return self._record("count", response, key, filter=filter_index, count=count)

    def send_list(self, filter_index, limit, key, previous_page):
        body = {"filter": FILTERS[filter_index][0], "limit": limit}
        if previous_page:
            body["cursor"] = previous_page["next_cursor"]
        response = self._client.send_request("POST", "/v1/list", body, key)
        page = response.parse_json() if response.status == 200 else {"passages": [], "next_cursor": None}
        page["passages"] = [self._compact_passage(passage) for passage in page["passages"]]
        after_id = previous_page and previous_page["passages"][-1]["id"]
        return self._record(
            "list", response, key, filter=filter_index, limit=limit, after_id=after_id, **page
        )

    def send_access_request(self, method, path, body, key, timeout_s=None):
        """Send a request of which only the status is checked, and return the response."""
        response = self._client.send_request(method, path, body, key, timeout_s=timeout_s)
        self._record("access", response, key, method=method, path=path)
        return response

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

    def read_cluster_state(self):
        """Return None after a failure. It is not recorded."""
        response = self._client.send_request("GET", "/v1/cluster", timeout_s=self._export_timeout_s)
        return response.parse_json() if response.status == 200 else None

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

    def _send_compound_write(self, path, body, key, lines, expected_counts, timeout_s=None):
        """Record the request as a write of lines. expected_counts has the bounds of fields of its reply."""
        response = self._client.send_request("POST", path, body, key, build_wall_headers(lines), timeout_s)
        reply = response.parse_json() if response.status == 200 else {}
        status = response.status
        if [error["status"] for error in reply.get("errors", [])] == [409]:
            status, reply = 409, {}
        counts = {name: (reply.get(name, -1), *bounds) for name, bounds in expected_counts.items() if reply}
        statuses = [status] * len(lines)
        self._record(
            "write", response, key, lines=lines, statuses=statuses, reply={}, path=path, counts=counts
        )
        return status

    def _build_body(self, line):
        if line["text"] is None:
            return {"id": line["id"], "delete": True}
        metadata = build_metadata(line["metadata"], line["tag"])
        if line.get("must_reject") == "invalid":
            metadata["nested"] = {"objects": "are invalid"}
        return {"id": line["id"], "text": self._texts[line["text"]], "metadata": metadata}

    def _compact_passage(self, passage):
        return compact_passage(passage, self._text_indexes)

    def _record(self, operation, response, key, **fields):
        record = {"operation": operation, "start": response.start, "end": response.end, "url": response.url}
        record.update(key=key, status=response.status, **fields)
        if response.status >= 400:
            record["error"] = response.body.decode(errors="replace")
            record["retry_after"] = response.headers["Retry-After"]
        self._output.write(json.dumps(record) + "\n")
        return record
