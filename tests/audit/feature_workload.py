"""Clients for documents, requests by filter, conditional and abandoned writes, and changes of API keys."""

import itertools
import time

from .dataset import COMMON_TEXT_COUNT, DOCUMENT_PREFIX, MIN_PARAGRAPH_BYTES
from .metadata import COLLAPSE_KEYS, FILTERS, METADATA, is_inside_wall
from .recorder import MUST_BE_ABSENT
from .workload import FINAL_TIMEOUT_S, Worker

MAX_DOCUMENT_PASSAGE_COUNT = 12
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
        # The metadata index of each live passage with this owner.
        self._owned_passages = {}
        self._foreign_recorder = settings.foreign_urls and self._create_recorder(
            settings.foreign_urls, output
        )

    def run_writes(self, stop_event):
        actions = {
            self._write_document: 3,
            self._delete_by_filter: 3,
            self._write_conditionally: 12,
            self._abandon_write: 8,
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

    def _write_document(self):
        """Amend or delete a document. A repeated request runs again, so each attempt has its own tag."""
        generator = self._generator
        document_id = f"{DOCUMENT_PREFIX}{self._owner}/../#{generator.randrange(3)}"
        texts = generator.choices(self._paragraphs, k=generator.randint(0, MAX_DOCUMENT_PASSAGE_COUNT))
        texts[1:3] = texts[:1] * len(
            texts[1:3]
        )  # Copies make the document's passages neighbors in an answer.
        metadata_index = self._choose_metadata()
        repeat_until(
            lambda: self._recorder.send_document(
                document_id, texts, metadata_index, next(self._tags), MAX_DOCUMENT_PASSAGE_COUNT
            )
        )
        self._recorder.send_get(f"{document_id}#{generator.randrange(MAX_DOCUMENT_PASSAGE_COUNT)}")
        self._recorder.send_get(f"{document_id}#{min(len(texts), MAX_DOCUMENT_PASSAGE_COUNT - 1)}")
        if texts:
            self._recorder.send_search(texts[0], 5, 0, {"collapse": "document"}, self._choose_key())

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
        attempt_indexes = itertools.count()
        repeat_until(
            lambda: self._recorder.send_filtered_delete(
                {"owner": self._owner}, deletes, key, next(attempt_indexes)
            )
        )
        for line in deletes:
            del self._owned_passages[line["id"]]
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
        """Close the connection of a put after a short timeout, and delete its ID. The next turn reads the ID."""
        generator, passage_id = self._generator, next(self._abandoned_ids)
        self._recorder.send_get(passage_id)
        timeout_s = generator.choice([0.001, 0.01, 0.1, 0.5])
        self._recorder.send_write(
            [self._create_line(passage_id)], generator.random() < 0.3, timeout_s=timeout_s
        )
        delete = self._create_line(passage_id, delete_probability=1)
        repeat_until(lambda: self._recorder.send_write([delete], False, delete["tag"])[0])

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
