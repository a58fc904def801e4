"""The only writer of a cluster, which therefore knows the one correct reply of every read."""

import collections
import contextlib
import functools
import itertools
import random
from concurrent.futures import ThreadPoolExecutor

from support.binary import get_model_space
from support.client import CONNECTION_ERRORS, Client, encode_json_lines, make_passage_path
from support.corpus import generate_passages
from support.documents import make_clauses, make_document
from support.embedder import Embedder
from support.oracle import compute_shard
from support.phrases import matches_phrases
from support.waiting import wait_until

CLIENTS = ["acme", "globex", "initech"]
MATTER_COUNT = 40
CLAUSES = make_clauses(6, "Lessor")
DOCUMENT_IDS = ["lease", "loan", "license"]
# The number of texts that only one passage ever has, so that their vectors identify it.
UNIQUE_TEXT_COUNT = 60


def select_stored_fields(passage):
    return {field: passage[field] for field in ("id", "text", "metadata")}


class ReferenceStore:
    """Writes through the first gateway. The key `walled` denies client=acme."""

    def __init__(self, cluster, model_paths, shard_count):
        self.passages = {}
        self.reply_counts = collections.Counter()
        self._urls = cluster.urls
        self._shard_count = shard_count
        self._generator = random.Random(1)
        self._serials = itertools.count()
        self._shared_texts = [passage["text"] for passage in generate_passages(400, seed=1)]
        self._unique_texts = [
            f"{text} Countersigned by Witness{index}."
            for index, text in enumerate(self._shared_texts[:UNIQUE_TEXT_COUNT])
        ]
        texts = self._shared_texts + self._unique_texts + CLAUSES
        self._text_indexes = {text: index for index, text in enumerate(texts)}
        self._embedders = {get_model_space(path): Embedder(path) for path in model_paths}
        self._vectors = {space: embedder.embed_passages(texts) for space, embedder in self._embedders.items()}
        self._matrices = {
            space: embedder.create_matrix(self._vectors[space]) for space, embedder in self._embedders.items()
        }
        self._recent_passages = []  # Their states before and after the last changes.
        self.secrets = {}
        for field in ("client", "matter"):
            self.require_success("PUT", f"/v1/schema/{field}", {"type": "keyword"})
        for name, fields in {"admin": {"role": "admin"}, "walled": {"deny": {"client": "acme"}}}.items():
            body = {"name": name, "role": "write"} | fields
            self.secrets[name] = self.require_success("POST", "/v1/keys", body)["secret"]

    def send_request(
        self, method, path, body=None, key="admin", gateway_index=0, timeout_s=120, lifts_wall=False
    ):
        """Return the response, or None if the request has failed."""
        headers = {"Authorization": f"Bearer {self.secrets[key]}"} if key in self.secrets else {}
        client = Client(self._urls[gateway_index], timeout_s, headers)
        with contextlib.closing(client), contextlib.suppress(*CONNECTION_ERRORS):
            response = client.send_request(
                method, path, body, {"Wall-Removal": "allow"} if lifts_wall else {}
            )
            return None if response.status in (429, 503) else response
        return None

    def require_success(self, method, path, body=None, key="admin", lifts_wall=False):
        def send_attempt():
            response = self.send_request(method, path, body, key, lifts_wall=lifts_wall)
            reply = response and response.expect_json()
            assert not reply or all(error["status"] in (429, 503) for error in reply.get("errors", [])), reply
            return reply and not reply.get("errors") and reply

        return wait_until(send_attempt, f"{method} {path} succeeds")

    def load_passages(self, passage_count):
        for start in range(0, passage_count, 1000):
            self._put_passages([self._create_passage() for _ in range(min(1000, passage_count - start))])
        for document_id in DOCUMENT_IDS:
            self._write_document(document_id, client="globex", matter=-1)

    def put_unique_passages(self, count):
        passages = [self._create_passage() | {"text": self._unique_texts.pop()} for _ in range(count)]
        for passage in passages:
            passage["metadata"] = {"tag": passage["id"].replace("-", ".")}
        self._put_passages(passages)
        return passages

    def list_vectors(self, text):
        return [vectors[self._text_indexes[text]] for vectors in self._vectors.values()]

    def delete_passages(self, passages):
        lines = [{"id": passage["id"], "delete": True} for passage in passages]
        self.require_success("POST", "/v1/bulk", encode_json_lines(lines))
        self._recent_passages += [self.passages.pop(passage["id"]) for passage in passages]

    def change_passages(self):
        """Use every kind of write once, and move passages across the wall in both directions."""
        generator = self._generator
        self._recent_passages = []
        targets = generator.sample(self._select_plain_passages(range(MATTER_COUNT)), 12)
        self.delete_passages(targets[:6])
        edits = [self._create_passage() | {"id": passage["id"]} for passage in targets[6:]]
        self._put_passages(edits + [self._create_passage() for _ in range(30)])

        deleted_matter, updated_matter = generator.sample(range(MATTER_COUNT), 2)
        body = {"filter": {"matter": deleted_matter}, "confirm": True}
        self.require_success("POST", "/v1/delete", body, key="walled")
        for passage in self._select_plain_passages([deleted_matter]):
            if passage["metadata"]["client"] != "acme":
                self._recent_passages.append(self.passages.pop(passage["id"]))

        document_id = generator.choice(DOCUMENT_IDS)
        self._update_client({"matter": updated_matter}, generator.choice(CLIENTS[:2]))
        self._update_client({"document": document_id}, generator.choice(CLIENTS[:2]))
        self._write_document(document_id, draft=next(self._serials))

    def check_reads(self, gateway_indexes, requires_full_replies=True):
        """Read through every route with both keys. A reply may be a failure only if that is allowed."""
        checks = [self._check_get, self._check_document, self._check_count, self._check_list]
        checks += [self._check_search] * 4
        timeout_s = 120 if requires_full_replies else 3

        def run_check(check, key, gateway_index, sample):
            visible_passages = [
                passage
                for _, passage in sorted(self.passages.items())
                if key == "admin" or passage["metadata"].get("client") != "acme"
            ]

            def send_read(method, path, body=None):
                return self.send_request(method, path, body, key, gateway_index, timeout_s)

            is_full = functools.partial(check, send_read, visible_passages, sample)
            if requires_full_replies:
                wait_until(is_full, f"{check.__name__} gets a full reply")
            return "full" if requires_full_replies or is_full() else "failed or partial"

        tasks = [
            (*task, self._choose_sample())
            for task in itertools.product(checks, ["admin", "walled"], gateway_indexes)
        ]
        with ThreadPoolExecutor(len(tasks)) as executor:
            self.reply_counts.update(executor.map(run_check, *zip(*tasks, strict=True)))

    def check_all_passages(self):
        client = Client(self._urls[0], headers={"Authorization": f"Bearer {self.secrets['admin']}"})
        with contextlib.closing(client):
            stored = list(map(select_stored_fields, client.list_passages()))
        assert stored == [passage for _, passage in sorted(self.passages.items())]

    def _create_passage(self):
        generator = self._generator
        metadata = {"client": generator.choice(CLIENTS), "matter": generator.randrange(MATTER_COUNT)}
        return {
            "id": f"passage-{next(self._serials)}",
            "text": generator.choice(self._shared_texts),
            "metadata": metadata,
        }

    def _select_plain_passages(self, matters):
        return [passage for passage in self.passages.values() if passage["metadata"].get("matter") in matters]

    def _lifts_wall(self, passage_id, client):
        stored = self.passages.get(passage_id)
        return stored is not None and stored["metadata"].get("client") == "acme" != client

    def _put_passages(self, passages):
        lifts_wall = any(self._lifts_wall(each["id"], each["metadata"].get("client")) for each in passages)
        self.require_success("POST", "/v1/bulk", encode_json_lines(passages), lifts_wall=lifts_wall)
        self._recent_passages += passages
        self.passages |= {passage["id"]: passage for passage in passages}

    def _update_client(self, search_filter, client):
        body = {"filter": search_filter, "set": {"client": client}, "confirm": True}
        matches = [
            each for each in self.passages.values() if each["metadata"].items() >= search_filter.items()
        ]
        lifts_wall = any(self._lifts_wall(passage["id"], client) for passage in matches)
        self.require_success("POST", "/v1/update", body, lifts_wall=lifts_wall)
        for passage in matches:
            passage["metadata"] = passage["metadata"] | {"client": client}
        self._recent_passages += matches

    def _write_document(self, document_id, **metadata):
        clauses = CLAUSES[: self._generator.randint(1, len(CLAUSES))]
        self.require_success("POST", "/v1/documents", make_document(document_id, clauses, **metadata))
        stored = [self.passages.pop(f"{document_id}#{index}", None) for index in range(len(CLAUSES))]
        metadata = (stored[0]["metadata"] if stored[0] else {"document": document_id}) | metadata
        for index, text in enumerate(clauses):
            passage_id = f"{document_id}#{index}"
            self.passages[passage_id] = {"id": passage_id, "text": text, "metadata": metadata}

    def _choose_sample(self):
        """Return a recently changed passage, and conditions that it meets."""
        passage = self._generator.choice(self._recent_passages)
        conditions = {}
        if self._generator.random() < 0.5:
            conditions["contains"] = [max(passage["text"].split(), key=len)]
        return {
            "passage": passage,
            "conditions": conditions,
            "document_id": self._generator.choice(DOCUMENT_IDS),
        }

    @staticmethod
    def _select_matches(passages, sample):
        return [passage for passage in passages if matches_phrases(passage["text"], **sample["conditions"])]

    @staticmethod
    def _check_get(send_read, passages, sample):
        passage_id = sample["passage"]["id"]
        if response := send_read("GET", make_passage_path(passage_id)):
            stored = [] if response.status == 404 else [select_stored_fields(response.expect_json())]
            assert stored == [passage for passage in passages if passage["id"] == passage_id]
        return bool(response)

    @staticmethod
    def _check_document(send_read, passages, sample):
        if response := send_read("GET", f"/v1/document?id={sample['document_id']}"):
            stored = [] if response.status == 404 else response.expect_json()["passages"]
            assert list(map(select_stored_fields, stored)) == [
                passage for passage in passages if passage["id"].startswith(f"{sample['document_id']}#")
            ]
        return bool(response)

    def _check_count(self, send_read, passages, sample):
        if response := send_read("POST", "/v1/count", {"group_by": "client"} | sample["conditions"]):
            reply, matches = response.expect_json(), self._select_matches(passages, sample)
            expected_groups = collections.Counter(passage["metadata"].get("client") for passage in matches)
            del expected_groups[None]
            assert reply["count"] == len(matches), sample
            assert {group["value"]: group["count"] for group in reply["groups"]} == expected_groups, sample
        return bool(response)

    def _check_list(self, send_read, passages, sample):
        matter = sample["passage"]["metadata"].get("matter", 0)
        body = {"filter": {"matter": matter}, "limit": 1000} | sample["conditions"]
        if response := send_read("POST", "/v1/list", body):
            passages = [passage for passage in passages if passage["metadata"].get("matter") == matter]
            stored = list(map(select_stored_fields, response.expect_json()["passages"]))
            assert stored == self._select_matches(passages, sample)[:1000], sample
        return bool(response)

    def _check_search(self, send_read, passages, sample):
        query = sample["passage"]["text"]
        body = {"query": query, "k": 200, "timeout_ms": 2000} | sample["conditions"]
        if not (response := send_read("POST", "/v1/search", body)):
            return False
        answer = response.expect_json()
        space, excluded_shards = answer["space"], {entry["shard"] for entry in answer["shards"]["excluded"]}
        distances = self._matrices[space].compute_distances(self._embedders[space].embed_queries([query])[0])
        ranking = sorted(
            (int(distances[self._text_indexes[passage["text"]]]), passage["id"], passage)
            for passage in self._select_matches(passages, sample)
            if not excluded_shards or compute_shard(passage["id"], self._shard_count) not in excluded_shards
        )
        hits = [(hit["distance"], hit["id"], select_stored_fields(hit)) for hit in answer["hits"]]
        assert hits == ranking[:200], sample
        assert answer["partial"] == bool(excluded_shards)
        return not answer["partial"]
