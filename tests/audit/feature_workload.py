"""Clients for documents, requests by filter, conditional and abandoned writes, and changes of API keys."""

import io
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from .dataset import (
    COMMON_TEXT_COUNT,
    DOCUMENT_PREFIX,
    MAX_DOCUMENT_PASSAGE_COUNT,
    MIN_PARAGRAPH_BYTES,
    list_passage_ids,
)
from .metadata import (
    COLLAPSE_KEYS,
    EDITED_METADATA_INDEX,
    FILTERS,
    METADATA,
    PLAIN_METADATA,
    SHARED_METADATA,
    is_inside_wall,
    lifts_wall,
)
from .recorder import MUST_BE_ABSENT, build_document_lines
from .workload import FINAL_TIMEOUT_S, Worker

# An amendment keeps the fields that it does not name, so all versions of a document have the same fields.
PLAIN_INDEXES = range(len(PLAIN_METADATA))
SPELLED_INDEXES = range(len(PLAIN_METADATA), len(SHARED_METADATA))
ABANDON_TIMEOUTS_S = [0.001, 0.003, 0.01, 0.03, 0.1, 0.5]
CONTENDED_IDS = [f"contended-{index}" for index in range(6)]
ADMIN_REQUESTS = [
    ("GET", "/v1/keys", None),
    ("GET", "/v1/export/keys", None),
    ("GET", "/v1/export/passages?shard=0", None),
    ("POST", "/v1/erasures", None),
    ("POST", "/v1/keys", {"name": "forbidden", "role": "admin"}),
    ("GET", "/metrics", None),
]
READ_REQUESTS = [
    ("POST", "/v1/search", {"query": "estoppel"}),
    ("POST", "/v1/count", {}),
    ("POST", "/v1/list", {}),
    ("GET", "/v1/passage?id=doc-0", None),
    ("GET", "/v1/document?id=doc", None),
    ("GET", "/v1/export/passages?shard=0", None),
]


def repeat_until(send_attempt, final_statuses=(200,)):
    """Call send_attempt until it returns one of final_statuses."""
    deadline = time.monotonic() + FINAL_TIMEOUT_S
    while (status := send_attempt()) not in final_statuses:
        if time.monotonic() > deadline:
            raise TimeoutError(f"status is {status} after {FINAL_TIMEOUT_S} s, expected {final_statuses}")
        time.sleep(0.02)


class FeatureWorker(Worker):
    """owner is unique among the workers, and names the IDs, documents and metadata that only this one writes."""

    def __init__(self, settings, name, output, owner):
        super().__init__(settings, name, output)
        self._owner = owner
        self._owned_metadata = [
            index for index, metadata in enumerate(METADATA) if metadata.get("owner") == owner
        ]
        self._paragraphs = [
            index
            for index, text in enumerate(settings.texts[:COMMON_TEXT_COUNT])
            if len(text.encode()) > MIN_PARAGRAPH_BYTES
        ]
        self._abandoned_ids = itertools.cycle(f"abandoned-{owner}-{index}" for index in range(8))
        self._abandoned_document_ids = itertools.cycle(
            f"{DOCUMENT_PREFIX}{owner}/abandoned-{index}" for index in range(8)
        )
        # For a concurrent request. Its records are copied to output, which is not thread-safe.
        self._output, self._second_output = output, io.StringIO()
        self._second_recorder = self._create_recorder(settings.urls, self._second_output)
        # The metadata index of each live passage with this owner.
        self._owned_passages = {}
        self._foreign_recorder = settings.foreign_urls and self._create_recorder(
            settings.foreign_urls, output
        )

    def run_writes(self, stop_event):
        actions = {
            self._write_document: 3,
            self._amend_concurrently: 2,
            self._abandon_before_document_delete: 8,
            self._delete_edited_document: 1,
            self._delete_by_filter: 3,
            self._write_conditionally: 12,
            self._abandon_write: 8,
            self._omit_wall_field: 4,
            self._change_protected_document: 2,
            self._put_deleted_passages: 2,
            self._replace_key: 0.3,
        }
        self._run_actions(actions, stop_event)

    def run_reads(self, stop_event):
        actions = {
            self._search_collapsed: 6,
            self._search_reranked: 2,
            self._count_passages: 1,
            self._list_passages: 0.5,
            self._send_unauthorized_request: 4,
            self._use_foreign_gateway: 1 if self._foreign_recorder else 0,
        }
        self._run_actions(actions, stop_event)

    def _run_actions(self, actions, stop_event):
        while not stop_event.is_set():
            self._generator.choices(list(actions), actions.values())[0]()
            time.sleep(2 * self._settings.scenario.think_time_s)

    def _choose_filter(self):
        return self._generator.randrange(len(FILTERS)) if self._generator.random() < 0.7 else 0

    def _choose_paragraphs(self):
        texts = self._generator.choices(
            self._paragraphs, k=self._generator.randint(0, MAX_DOCUMENT_PASSAGE_COUNT)
        )
        # Copies make the document's passages neighbors in an answer.
        texts[1:3] = texts[:1] * len(texts[1:3])
        return texts

    def _amend_document(self, document_id, metadata_indexes):
        """Amend or delete it, often after an abandoned amendment. Return its texts.

        A repeated request runs again, so each attempt has its own tag.
        """
        generator, send_document = self._generator, self._recorder.send_document
        if generator.random() < 0.3:
            version = self._choose_paragraphs(), generator.choice(metadata_indexes), next(self._tags)
            send_document(document_id, *version, generator.choice(ABANDON_TIMEOUTS_S))
        texts, metadata_index = self._choose_paragraphs(), generator.choice(metadata_indexes)
        repeat_until(lambda: send_document(document_id, texts, metadata_index, next(self._tags)))
        return texts

    def _write_document(self):
        generator, number = self._generator, self._generator.randrange(3)
        document_id = f"{DOCUMENT_PREFIX}{self._owner}/../#{number}"
        metadata_indexes = SPELLED_INDEXES if number else PLAIN_INDEXES
        texts = self._amend_document(document_id, metadata_indexes)
        if generator.random() < 0.2:
            update = document_id, texts, generator.choice(metadata_indexes)
            repeat_until(lambda: self._recorder.send_document_update(*update, next(self._tags)))
        self._recorder.send_get(generator.choice(list_passage_ids(document_id)))
        self._recorder.send_get(f"{document_id}#{min(len(texts), MAX_DOCUMENT_PASSAGE_COUNT - 1)}")
        self._recorder.send_document_read(document_id, self._choose_key())
        if texts:
            self._recorder.send_search(texts[0], 5, 0, {"collapse": "document"}, self._choose_key())

    def _amend_concurrently(self):
        generator, document_id = self._generator, f"{DOCUMENT_PREFIX}{self._owner}/contended"
        versions = [
            (document_id, self._choose_paragraphs(), generator.choice(SPELLED_INDEXES), next(self._tags))
            for _ in range(2)
        ]
        with ThreadPoolExecutor(1) as executor:
            other_write = executor.submit(self._second_recorder.send_document, *versions[0])
            self._recorder.send_document(*versions[1])
            other_write.result()
        self._output.write(self._second_output.getvalue())
        self._second_output.seek(0)
        self._second_output.truncate()
        self._recorder.send_document_read(document_id)

    def _abandon_before_document_delete(self):
        """Like _abandon_write, with a delete that has to find the ID by a read."""
        generator, document_id = self._generator, next(self._abandoned_document_ids)
        passage_id = f"{document_id}#0"
        self._recorder.send_get(passage_id)
        line = self._create_line(passage_id) | {"metadata": EDITED_METADATA_INDEX}
        self._recorder.send_write([line], False, timeout_s=generator.choice(ABANDON_TIMEOUTS_S))
        self._delete_document(document_id)

    def _delete_document(self, document_id):
        if self._generator.random() < 0.5:
            repeat_until(lambda: self._recorder.send_document(document_id, [], 0, next(self._tags)))
        else:
            deletes = build_document_lines(document_id, [], 0, next(self._tags))
            repeat_until(
                lambda: self._recorder.send_filtered_delete({"document": document_id}, deletes, "admin", 0)
            )

    def _delete_edited_document(self):
        """Put one passage without the field `document`, often without waiting, and delete the document."""
        generator, document_id = self._generator, f"{DOCUMENT_PREFIX}{self._owner}/edited"
        self._amend_document(document_id, PLAIN_INDEXES)
        line = self._create_line(generator.choice(list_passage_ids(document_id))) | {
            "metadata": EDITED_METADATA_INDEX
        }
        self._recorder.send_write([line], False, timeout_s=generator.choice(ABANDON_TIMEOUTS_S))
        self._delete_document(document_id)
        self._recorder.send_document_read(document_id)

    def _delete_by_filter(self):
        generator = self._generator
        lines = [
            {
                **self._create_line(f"owned-{self._owner}-{index}"),
                "metadata": generator.choice(self._owned_metadata),
            }
            for index in generator.sample(range(60), 20)
        ]
        repeat_until(lambda: set(self._recorder.send_write(lines, True, lines[0]["tag"])), [{200}])
        self._owned_passages.update({line["id"]: line["metadata"] for line in lines})
        key = generator.choice(["admin", "walled"])
        deletes = [
            self._create_line(passage_id, delete_probability=1)
            for passage_id, metadata_index in self._owned_passages.items()
            if key == "admin" or is_inside_wall(METADATA[metadata_index])
        ]
        # After a failed attempt, any number of the matches may remain.
        min_match_counts = itertools.chain([len(deletes)], itertools.repeat(0))
        for line in deletes:
            del self._owned_passages[line["id"]]
        abandoned_id = f"owned-{self._owner}-abandoned"
        metadata_index = next(index for index in self._owned_metadata if is_inside_wall(METADATA[index]))
        abandoned_put = self._create_line(abandoned_id) | {"metadata": metadata_index}
        self._recorder.send_write([abandoned_put], False, timeout_s=generator.choice(ABANDON_TIMEOUTS_S))
        deletes.append(self._create_line(abandoned_id, delete_probability=1))
        repeat_until(
            lambda: self._recorder.send_filtered_delete(
                {"owner": self._owner}, deletes, key, next(min_match_counts)
            )
        )
        self._recorder.send_get(abandoned_id)
        for line in lines[:4]:
            self._recorder.send_get(line["id"])

    def _write_conditionally(self):
        """Compare and set an ID that all workers write. The check needs the outcome of every such write."""
        line = self._create_line(self._generator.choice(CONTENDED_IDS), delete_probability=0.3)
        record = self._recorder.send_get(line["id"])
        if record["status"] in (200, 404):
            line["condition"] = record["passage"]["version"] if record["passage"] else MUST_BE_ABSENT
            time.sleep(self._generator.choice([0, 0.05]))
            repeat_until(lambda: self._recorder.send_write([line], False, line["tag"])[0], (200, 412))

    def _abandon_write(self):
        """Close the connection of a put after a short timeout, and delete its ID. The next call reads the ID."""
        generator, passage_id = self._generator, next(self._abandoned_ids)
        self._recorder.send_get(passage_id)
        timeout_s = generator.choice([0.001, 0.01, 0.1, 0.5])
        self._recorder.send_write(
            [self._create_line(passage_id)], generator.random() < 0.3, timeout_s=timeout_s
        )
        delete = self._create_line(passage_id, delete_probability=1)
        repeat_until(lambda: self._recorder.send_write([delete], False, delete["tag"])[0])

    def _omit_wall_field(self):
        """A put without `matter` is refused exactly if it passes a condition of the wall that the stored one fails."""
        generator, passage_id = self._generator, f"reloaded-{self._owner}"
        stored = self._create_line(passage_id) | {"metadata": generator.choice(SPELLED_INDEXES)}
        repeat_until(lambda: self._recorder.send_write([stored], False, stored["tag"])[0])
        line = self._create_line(passage_id) | {
            "metadata": generator.choice(PLAIN_INDEXES),
            "keeps_wall": True,
        }
        if lifts_wall(METADATA[stored["metadata"]], METADATA[line["metadata"]]):
            line["must_reject"] = "wall_removal"
        is_bulk = generator.random() < 0.3
        repeat_until(lambda: self._recorder.send_write([line], is_bulk, line["tag"])[0], (200, 409))
        self._recorder.send_get(passage_id, self._choose_key())

    def _choose_default_write(self, stored_index):
        """Return a metadata index that repeats stored_index or lifts its wall, and the fields of such a line."""
        lifting_indexes = [
            index for index in SPELLED_INDEXES if lifts_wall(METADATA[stored_index], METADATA[index])
        ]
        if lifting_indexes and self._generator.random() < 0.5:
            return self._generator.choice(lifting_indexes), {
                "keeps_wall": True,
                "must_reject": "wall_removal",
            }
        return stored_index, {"keeps_wall": True}

    def _change_protected_document(self):
        """Without permission, update a document or write it again, also after its delete."""
        generator, recorder = self._generator, self._recorder
        document_id = f"{DOCUMENT_PREFIX}{self._owner}/protected"
        texts, stored_index = generator.choices(self._paragraphs, k=2), generator.choice(SPELLED_INDEXES)
        repeat_until(lambda: recorder.send_document(document_id, texts, stored_index, next(self._tags)))
        send_write = generator.choice([recorder.send_document_update, *[recorder.send_document] * 2])
        if send_write == recorder.send_document and generator.random() < 0.5:
            self._delete_document(document_id)
        metadata_index, fields = self._choose_default_write(stored_index)
        repeat_until(
            lambda: send_write(document_id, texts, metadata_index, next(self._tags), **fields), (200, 409)
        )
        recorder.send_document_read(document_id, self._choose_key())

    def _put_deleted_passages(self):
        """Delete unrelated passages ID#N, and put each again without permission."""
        stored_lines = [
            self._create_line(f"unrelated-{self._owner}#{index}")
            | {"metadata": self._generator.choice(SPELLED_INDEXES)}
            for index in range(2)
        ]
        deletes = [self._create_line(line["id"], delete_probability=1) for line in stored_lines]
        for line in stored_lines + deletes:
            self._repeat_write(line, (200,))
        for stored in stored_lines:
            metadata_index, fields = self._choose_default_write(stored["metadata"])
            self._repeat_write(
                self._create_line(stored["id"]) | {"metadata": metadata_index} | fields, (200, 409)
            )
            self._recorder.send_get(stored["id"], self._choose_key())

    def _repeat_write(self, line, final_statuses):
        repeat_until(lambda: self._recorder.send_write([line], False, line["tag"])[0], final_statuses)

    def _replace_key(self):
        """Create and revoke a key. All threads of this process then send its secret as the key `revoked`."""
        name = next(self._tags)
        response = self._recorder.send_access_request(
            "POST", "/v1/keys", {"name": name, "role": "admin"}, "admin"
        )
        if response.status == 200:
            path = f"/v1/keys/{name}"
            repeat_until(lambda: self._recorder.send_access_request("DELETE", path, None, "admin", 15).status)
            self._settings.secrets["revoked"] = response.parse_json()["secret"]
            for request in READ_REQUESTS:
                self._recorder.send_access_request(*request, "revoked")

    def _search_collapsed(self):
        generator = self._generator
        options = {
            "collapse": generator.choice([*COLLAPSE_KEYS, "document"]),
            "timeout_ms": generator.choice([50, 1000, 2500]),
        }
        query, filter_index, key, record = (
            self._choose_text(),
            self._choose_filter(),
            self._choose_key(),
            None,
        )
        for _ in range(generator.randint(1, 3)):
            k = generator.choice([1, 2, 5, 10, 60])
            record = self._recorder.send_search(query, k, filter_index, options, key, previous_page=record)
            if not record["reply"] or not record["reply"]["next_cursor"]:
                break

    def _search_reranked(self):
        query, filter_index, key = self._choose_text(), self._choose_filter(), self._choose_key()
        for k in (self._generator.choice([50, 70]), 10):
            self._recorder.send_search(query, k, filter_index, {"rerank": True}, key)

    def _count_passages(self):
        self._recorder.send_count(self._choose_filter(), self._choose_key())

    def _list_passages(self):
        filter_index, key, record = self._choose_filter(), self._choose_key(), None
        for _ in range(4):
            record = self._recorder.send_list(filter_index, self._generator.choice([1, 20, 150]), key, record)
            if not record["next_cursor"]:
                break

    def _send_unauthorized_request(self):
        key = self._generator.choice(["revoked", "revoked", "anonymous", "walled"])
        requests = ADMIN_REQUESTS if key == "walled" else ADMIN_REQUESTS + READ_REQUESTS
        self._recorder.send_access_request(*self._generator.choice(requests), key)

    def _use_foreign_gateway(self):
        """Read and write through a gateway of a replaced cluster, with this cluster's admin secret."""
        self._foreign_recorder.send_access_request(*self._generator.choice(READ_REQUESTS), "foreign", 0.1)
        line = {**self._create_line(self._choose_id()), "must_reject": "foreign"}
        self._foreign_recorder.send_write([line], False, key="foreign", timeout_s=0.1)
