"""Stores passages under an earlier release, and checks them during and after the cluster's migration."""

import collections
import contextlib
import random
import subprocess
import threading
import time

from support import binary
from support.client import CONNECTION_ERRORS, Client, make_passage_path
from support.corpus import generate_passages, make_queries
from support.oracle import compute_key_shard, compute_shard
from support.waiting import wait_until

CLIENTS = ["acme", "initech", "vandelay"]
PASSAGES_PER_DOCUMENT = 40
# They look like passages of a document, but are none.
PLAIN_IDS = ["invoice#131072", "invoice#900000000", "contract-1#131072", "contract-1#01", "#1"]


def generate_contents(passage_count):
    """Return the passages by ID. Nine in ten belong to documents."""
    texts = [passage["text"] for passage in generate_passages(min(passage_count, 20_000), seed=3)]
    contents = {}
    for index in range(passage_count):
        number, offset = divmod(index, PASSAGES_PER_DOCUMENT)
        metadata = {"client": CLIENTS[number % len(CLIENTS)]}
        passage_id = f"note-{index}"
        if number % 10 != 9:
            metadata["document"] = f"contract-{number}"
            passage_id = f"contract-{number}#{offset}"
        contents[passage_id] = {"text": f"{texts[index % len(texts)]} Item {index}.", "metadata": metadata}
    others = [*PLAIN_IDS, "invoice#131071", "a#1#2"]
    return contents | {each: {"text": f"Invoice {each}.", "metadata": {"client": "none"}} for each in others}


def store_contents(client, passage_count):
    """Return what the release's cluster has stored, and what it answers."""
    contents = generate_contents(passage_count)
    client.load_passages([{"id": each, **passage} for each, passage in contents.items()], batch_size=5000)
    deleted_versions = {each: client.delete_passage(each) for each in ("contract-2#7", "contract-3#0")}
    for each in deleted_versions:
        del contents[each]
    # One shard's versions run far ahead of the others'.
    client.load_passages([{"id": "contract-4#1", **contents["contract-4#1"]}] * 3000)
    sample_ids = random.Random(1).sample(sorted(contents), 200) + ["contract-4#1", *PLAIN_IDS]
    queries = make_queries(list(contents.values())[:2000], 20, seed=2)
    return {
        "passage_count": passage_count,
        "deleted_versions": deleted_versions,
        "versions": {each: client.get_passage(each)["version"] for each in sample_ids},
        "hits": {query: list_hits(client.search(query, allow_partial=False)) for query in queries},
    }


def list_hits(answer):
    return [[hit["id"], hit["distance"], hit["text"]] for hit in answer["hits"]]


class ExpectedContents:
    """Each check of a read returns whether the cluster has answered, and asserts that an answer is exact."""

    def __init__(self, stored):
        self.stored = stored
        self.contents = generate_contents(stored["passage_count"])
        for each in stored["deleted_versions"]:
            del self.contents[each]
        self.ids = sorted(self.contents, key=str.encode)
        self._client_counts = collections.Counter(
            each["metadata"]["client"] for each in self.contents.values()
        )
        self._filter = {"client": {"any_of": [*CLIENTS, "none"]}}

    def check_search(self, client, generator):
        query, hits = generator.choice(list(self.stored["hits"].items()))
        body = {"query": query, "allow_partial": False, "timeout_ms": 5000}
        answer = read_answer(client, "POST", "/v1/search", body)
        assert answer is None or list_hits(answer) == hits, query
        return answer is not None

    def check_count(self, client, generator):
        name = generator.choice(CLIENTS)
        answer = read_answer(client, "POST", "/v1/count", {"filter": {"client": name}})
        assert answer is None or answer["count"] == self._client_counts[name], name
        return answer is not None

    def check_phrase_count(self, client, generator):
        number = generator.randrange(5 * PASSAGES_PER_DOCUMENT, self.stored["passage_count"])
        answer = read_answer(client, "POST", "/v1/count", {"contains": [f"item {number}"]})
        assert answer is None or answer["count"] == 1, number
        return answer is not None

    def check_list(self, client, generator):
        document_id = f"contract-{generator.randrange(2, 9)}"
        answer = read_answer(client, "POST", "/v1/list", {"filter": {"document": document_id}, "limit": 1000})
        if answer is not None:
            expected_ids = [f"{document_id}#{index}" for index in range(PASSAGES_PER_DOCUMENT)]
            assert [(each["id"], each["text"]) for each in answer["passages"]] == [
                (each, self.contents[each]["text"]) for each in sorted(expected_ids) if each in self.contents
            ]
        return answer is not None

    def check_get(self, client, generator):
        passage_id = generator.choice(self.ids)
        answer = read_answer(client, "GET", make_passage_path(passage_id))
        assert answer is None or answer["text"] == self.contents[passage_id]["text"], passage_id
        return answer is not None

    def list_checks(self):
        return [self.check_search, self.check_count, self.check_phrase_count, self.check_list, self.check_get]

    def check_passages(self, client):
        """Compare all passages and some documents."""
        passages = client.list_passages(self._filter)
        assert [each["id"] for each in passages] == self.ids
        for each in passages:
            assert {"text": each["text"], "metadata": each["metadata"]} == self.contents[each["id"]]
        for number in range(9):
            document = client.send_request("GET", f"/v1/document?id=contract-{number}").expect_json()
            ids = [f"contract-{number}#{index}" for index in range(PASSAGES_PER_DOCUMENT)]
            assert [each["id"] for each in document["passages"]] == [
                each for each in ids if each in self.contents
            ]
        for query, hits in self.stored["hits"].items():
            assert list_hits(client.search(query, allow_partial=False)) == hits

    def check_versions(self, client, shard_count, has_migrated=True):
        """Only a passage that has changed its shard has a new version, and no version is issued again."""
        last_version = max((self.stored["versions"] | self.stored["deleted_versions"]).values())
        for passage_id, version in self.stored["versions"].items():
            passage = client.get_passage(passage_id)
            assert passage["shard"] == compute_shard(passage_id, shard_count)
            has_moved = has_migrated and passage["shard"] != compute_key_shard(passage_id, shard_count)
            assert passage["version"] > last_version if has_moved else passage["version"] == version
        for passage_id, deleted_version in self.stored["deleted_versions"].items():
            version = client.put_passage(passage_id, "Again.", headers={"Wall-Removal": "allow"})
            # Each shard counts its own versions, and only a migration raises them all.
            assert version > (last_version if has_migrated else deleted_version)
            client.delete_passage(passage_id)


def read_answer(client, method, path, body=None):
    with contextlib.suppress(*CONNECTION_ERRORS):
        response = client.send_request(method, path, body)
        if response.status not in (429, 503):
            return response.expect_json()
    return None


def read_stage(client):
    """Return the migration's stage, "finished", or None if no controller answers."""
    state = read_answer(client, "GET", "/v1/cluster")
    return state and state["active_controller"] and state.get("migration", {"stage": "finished"})["stage"]


@contextlib.contextmanager
def check_reads_continuously(cluster, expected, headers=None):
    """Yield a list, to which one reader of each kind per gateway adds (kind, stage, is_answered, seconds)."""
    reads, failures, is_stopped = [], [], threading.Event()

    def run_reader(url, check):
        client, generator = Client(url, 30, headers), random.Random(url)
        try:
            while not is_stopped.is_set():
                stage, start = read_stage(client), time.monotonic()
                is_answered = check(client, generator)
                reads.append((check.__name__, stage, is_answered, time.monotonic() - start))
                time.sleep(0.02)
        except BaseException as error:
            failures.append(error)

    threads = [
        threading.Thread(target=run_reader, args=[url, check])
        for url in cluster.urls
        for check in expected.list_checks()
    ]
    for thread in threads:
        thread.start()
    try:
        yield reads
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    if failures:
        raise failures[0]


def start_without_waiting(cluster):
    """Start the processes on this binary. Unlike `cluster up`, nothing then waits for them or restarts them."""
    command = [binary.BINARY, "cluster", "up", "--directory", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:

        def have_started():
            manifest = cluster.read_manifest()
            return (
                manifest["format_version"] == 3
                and not manifest["plain_etcd_peers"]
                and all(map(cluster.is_running, cluster.list_names()))
            )

        try:
            wait_until(have_started, "all processes have started", interval_s=0.01)
        finally:
            process.kill()


def migrate_with_kills(cluster, generator, max_uptime_s, headers=None):
    """Kill and restart processes until the migration has finished. Return the stages at the kills."""
    clients = [Client(url, 30, headers) for url in cluster.urls]
    stages = []

    def find_stage():
        return next(filter(None, map(read_stage, clients)), None)

    while wait_until(find_stage, "a controller answers") != "finished":
        time.sleep(generator.uniform(0, max_uptime_s))
        stages.append(find_stage())
        names = cluster.list_names("node", "controller", "gateway")
        names = generator.sample(names, generator.choice([1, 1, 2, 2, 3, len(names)]))
        cluster.kill_processes(*names)
        cluster.start_processes(*names)
    return stages
