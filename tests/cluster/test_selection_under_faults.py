"""Phrases, grouped counts and changes by filter stay exact during crashes, lost disks, drift and upgrades."""

import collections
import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import get_model_space
from support.client import CONNECTION_ERRORS, Client, encode_json_lines
from support.corpus import generate_passages
from support.nemesis import Nemesis
from support.phrases import matches_phrases
from support.waiting import wait_until

OWNER_COUNT = 4
# Enough for a node to read a phrase's candidates in several rounds.
PASSAGES_PER_OWNER = 6000
STATES = ["draft", "signed", "expired", "2024-03-01", 7]
FAULT_KINDS = ["kill", "pause", "wipe", "rollback", "drift", "upgrade"]
# Most attempts are abandoned during a fault, and some without one.
TIMEOUTS_S = [0.005, 0.05, 2, 2, 2, 15]


class Owner:
    """The only writer of its passages. It repeats each write until that succeeds, so it knows their state."""

    def __init__(self, urls, name):
        self.check_counts = collections.Counter()
        self._urls = urls
        self._name = name
        self._generator = random.Random(name)
        self._texts = [passage["text"] for passage in generate_passages(PASSAGES_PER_OWNER, seed=name)]
        self.passages = {
            f"{name}-{index}": self._create_passage(index) for index in range(PASSAGES_PER_OWNER)
        }

    def run_until(self, stop_event):
        writes = [self._write_bulk, self._write_bulk, self._update_by_filter, self._delete_by_filter]
        while not stop_event.is_set():
            self._generator.choice(writes)()
            for check in (self._check_groups, self._check_list, self._check_search):
                check()

    def _create_passage(self, index):
        metadata = {"owner": self._name, "lot": index % 200, "state": self._generator.choice(STATES)}
        return {
            "id": f"{self._name}-{index}",
            "text": self._generator.choice(self._texts),
            "metadata": metadata,
        }

    def _send_request(self, path, body):
        """Return the reply, or None if the request has failed."""
        client = Client(self._generator.choice(self._urls), self._generator.choice(TIMEOUTS_S))
        with contextlib.closing(client), contextlib.suppress(*CONNECTION_ERRORS):
            response = client.send_request("POST", path, body)
            return None if response.status == 429 or response.status >= 500 else response.expect_json()
        return None

    def _repeat_write(self, path, body):
        def is_acknowledged():
            reply = self._send_request(path, body)
            return reply is not None and not reply.get("errors")

        wait_until(is_acknowledged, f"{path} succeeds")

    def _write_bulk(self):
        passages = list(map(self._create_passage, self._generator.sample(range(PASSAGES_PER_OWNER), 40)))
        self._repeat_write("/v1/bulk", encode_json_lines(passages))
        self.passages |= {passage["id"]: passage for passage in passages}

    def _choose_lot(self):
        """Return the body of a change by filter, and its matches."""
        lot = self._generator.randrange(200)
        matches = [passage for passage in self.passages.values() if passage["metadata"]["lot"] == lot]
        return {"filter": {"owner": self._name, "lot": lot}, "confirm": True}, matches

    def _update_by_filter(self):
        body, matches = self._choose_lot()
        state = self._generator.choice(STATES)
        self._repeat_write("/v1/update", body | {"set": {"state": state}})
        for passage in matches:
            passage["metadata"]["state"] = state

    def _delete_by_filter(self):
        body, matches = self._choose_lot()
        self._repeat_write("/v1/delete", body)
        for passage in matches:
            del self.passages[passage["id"]]

    def _choose_phrases(self, min_count):
        phrases = []
        for _ in range(self._generator.randint(min_count, 1)):
            words = self._generator.choice(self._texts).split()
            start = self._generator.randrange(len(words))
            phrases.append(" ".join(words[start : start + self._generator.randint(1, 3)]))
        return phrases

    def _choose_selection(self, min_phrase_count):
        """Return the body of a read, and its matches in the order of their IDs."""
        conditions = {"contains": self._choose_phrases(min_phrase_count), "excludes": self._choose_phrases(0)}
        matches = [
            passage
            for _, passage in sorted(self.passages.items())
            if matches_phrases(passage["text"], **conditions)
        ]
        return {"filter": {"owner": self._name}} | conditions, matches

    def _check_groups(self):
        body, matches = self._choose_selection(0)
        is_distinct = self._generator.random() < 0.5
        body |= {"group_by": "state", "distinct": "lot" if is_distinct else None}
        if reply := self._send_request("/v1/count", body):
            pairs = {
                (passage["metadata"]["state"], passage["metadata"]["lot"] if is_distinct else passage["id"])
                for passage in matches
            }
            assert reply["count"] == len({value for _, value in pairs}), body
            groups = {group["value"]: group["count"] for group in reply["groups"]}
            assert groups == collections.Counter(state for state, _ in pairs), body
            self.check_counts["groups"] += 1

    def _check_list(self):
        body, matches = self._choose_selection(1)
        if reply := self._send_request("/v1/list", body | {"limit": 20}):
            assert list(map(remove_read_fields, reply["passages"])) == matches[:20], body
            self.check_counts["list"] += 1

    def _check_search(self):
        body, matches = self._choose_selection(1)
        body |= {
            "query": self._generator.choice(self._texts),
            "k": 200,
            "allow_partial": False,
            "timeout_ms": 10_000,
        }
        if reply := self._send_request("/v1/search", body):
            expected = {passage["id"]: passage for passage in matches}
            assert len(reply["hits"]) == min(200, len(matches)), body
            assert all(remove_read_fields(hit) == expected.get(hit["id"]) for hit in reply["hits"]), body
            self.check_counts["search"] += 1


def remove_read_fields(passage):
    return {field: passage[field] for field in ("id", "text", "metadata")}


@pytest.mark.parametrize("round_count", [1, pytest.param(12, marks=pytest.mark.long)])
def test_selections_are_exact_under_faults(start_cluster, model_path, other_model_path, round_count):
    cluster = start_cluster(shards=2, replicas=3, nodes=3, etcd_members=3)
    owners = [Owner(cluster.urls, name) for name in range(OWNER_COUNT)]
    cluster.client.load_passages([passage for owner in owners for passage in owner.passages.values()])
    models = {get_model_space(path): path for path in (model_path, other_model_path)}
    nemesis = Nemesis(cluster, random.Random(round_count), FAULT_KINDS, models, print)
    stop_event = threading.Event()
    with ThreadPoolExecutor(OWNER_COUNT) as executor:
        runs = [executor.submit(owner.run_until, stop_event) for owner in owners]
        try:
            for _ in range(round_count):
                nemesis.run_round(duration_s=15, mean_gap_s=1)
                cluster.wait_until_verified()
            wait_until(
                lambda: all(
                    run.done() or len(owner.check_counts) == 3
                    for run, owner in zip(runs, owners, strict=True)
                ),
                "every kind of read is checked",
            )
        finally:
            stop_event.set()
        for run in runs:
            run.result()
    print(sum((owner.check_counts for owner in owners), collections.Counter()), nemesis.fault_counts)
    expected = {passage_id: passage for owner in owners for passage_id, passage in owner.passages.items()}
    assert {
        passage["id"]: remove_read_fields(passage) for passage in cluster.client.list_passages()
    } == expected
