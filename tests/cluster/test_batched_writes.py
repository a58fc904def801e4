"""Small writes and changes by filter that depend on each other and share a commit, beside faults."""

import collections
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.client import CONNECTION_ERRORS, Client, make_passage_path
from support.drift import DRIFTS
from support.oracle import Oracle, compute_shard
from support.splits import split_shards
from support.waiting import LONG_TIMEOUT_S, wait_until

THREAD_COUNT = 16


def send_until_final(url, method, path, body, headers):
    """Return the first response that is neither a 429 nor a 5xx."""

    def send_request():
        with contextlib.suppress(*CONNECTION_ERRORS), contextlib.closing(Client(url)) as client:
            response = client.send_request(method, path, body, headers)
            return response.status != 429 and response.status < 500 and response

    return wait_until(send_request, f"{method} {path} has a final status", timeout_s=LONG_TIMEOUT_S)


def send_concurrently(cluster, requests):
    """Each request is a method, a path, a body and headers. They alternate between the gateways."""
    urls = itertools.cycle(cluster.urls)
    with ThreadPoolExecutor(len(requests)) as executor:
        futures = [executor.submit(send_until_final, next(urls), *request) for request in requests]
        return [future.result() for future in futures]


def read_json(cluster, method, path, body=None):
    return send_until_final(cluster.urls[0], method, path, body, {}).expect_json()


def inject_faults(cluster):
    """Kill and pause the primary of a busy shard, make its embedder drift, and split the shard."""

    def find_primary():
        replicas = cluster.wait_until_verified()["shards"][-1]["replicas"]
        return next(replica["node"] for replica in replicas if replica["primary"])

    for shard_count in (2, 3):
        primary = find_primary()
        cluster.kill_processes(primary)
        time.sleep(2)
        cluster.start_processes(primary)
        shard = cluster.wait_until_verified()["shards"][-1]["shard"]
        for replica in range(3 if shard_count == 2 else 1):
            cluster.client.inject_fault(shard=shard, replica=replica, **DRIFTS["weights"])
        primary = find_primary()
        cluster.pause_processes(primary)
        time.sleep(2)
        cluster.resume_processes(primary)
        cluster.wait_until_verified()
        split_shards(cluster, shard_count)


def repeat_beside_faults(cluster, run_round):
    is_stopped = threading.Event()

    def run_rounds():
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            run_round(index)
        return index + 1

    with ThreadPoolExecutor(1) as executor:
        rounds = executor.submit(run_rounds)
        try:
            inject_faults(cluster)
        finally:
            is_stopped.set()
        print(f"round_count={rounds.result()}")
    cluster.wait_until_verified()


def test_dependent_writes_of_one_batch_take_effect_in_one_order(start_cluster, embedder):
    cluster = start_cluster(shards=1)
    passages = {}

    def make_put(passage_id, text, key, headers=None):
        return (
            "PUT",
            make_passage_path(passage_id),
            {"text": text},
            {"Idempotency-Key": key} | (headers or {}),
        )

    def run_round(index):
        counter_id, retried_id, document_id = (
            f"counter-{index // 4}",
            f"retried-{index}",
            f"lease-{index // 2}",
        )
        condition = {"If-None-Match": "*"}
        if counter_id in passages:
            response = send_until_final(cluster.urls[0], "GET", make_passage_path(counter_id), None, {})
            assert response.expect_json()["text"] == passages[counter_id]
            condition = {"If-Match": response.headers["ETag"]}
        rival_texts = [f"The fee of round {index} is {number} pounds." for number in range(6)]
        rivals = [make_put(counter_id, text, f"rival-{index}-{text}", condition) for text in rival_texts]
        retried_text = f"Notice {index} is given once."
        duplicates = [make_put(retried_id, retried_text, f"duplicate-{index}")] * 4
        # The second round of a document deletes a third of its passages, and adds others.
        part_texts = {f"{document_id}#{3 * number + index % 2}": f"Clause {number}." for number in range(8)}
        deleted_ids = [f"{document_id}#{number}" for number in (0, 9, 21)] if index % 2 else []
        parts = [make_put(name, text, f"put-{name}") for name, text in part_texts.items()]
        parts += [
            ("DELETE", make_passage_path(name), None, {"Idempotency-Key": name}) for name in deleted_ids
        ]

        responses = send_concurrently(cluster, rivals + duplicates + parts)
        statuses = [response.status for response in responses]
        assert sorted(statuses[:6]) == [200] + [412] * 5 and set(statuses[6:]) == {200}, responses
        passages.update({counter_id: rival_texts[statuses.index(200)], retried_id: retried_text} | part_texts)
        for name in deleted_ids:
            del passages[name]
        versions = {response.parse_json()["version"] for response in responses[6:10]}
        assert versions == {read_json(cluster, "GET", make_passage_path(retried_id))["version"]}
        page = read_json(cluster, "GET", f"/v1/document?id={document_id}")["passages"]
        assert {passage["id"]: passage["text"] for passage in page} == {
            name: text for name, text in passages.items() if name.startswith(f"{document_id}#")
        }

    repeat_beside_faults(cluster, run_round)
    assert {passage["id"]: passage["text"] for passage in cluster.client.list_passages()} == passages
    oracle = Oracle(embedder, [{"id": name, "text": text} for name, text in passages.items()])
    cluster.wait_for_full_answers()
    for query in ("fee in pounds", "notice is given", "clause 3"):
        oracle.check_search(cluster.client, query, 100)


def test_chained_changes_by_filter_move_each_passage_like_its_equals(start_cluster):
    """An update creates the matches of another, whose step may be planned before that update is applied."""
    cluster = start_cluster(shards=1)
    generator = random.Random(1)
    stage_sizes = (4, 8, 8, 16, 16, 40, 40, 200)

    def run_round(index):
        initial_stages = {
            f"note-{stage}-{number}": stage
            for stage, size in enumerate(stage_sizes)
            for number in range(size)
        }
        lines = [
            {"id": name, "text": "a note", "metadata": {"stage": stage}}
            for name, stage in initial_stages.items()
        ]
        wait_until(
            lambda: read_json(cluster, "POST", "/v1/bulk", lines)["acknowledged"] == len(lines),
            "the notes are stored",
            timeout_s=LONG_TIMEOUT_S,
        )
        # A target of None deletes.
        moves = [generator.sample(range(len(stage_sizes)), 2) for _ in range(THREAD_COUNT - 2)]
        moves += [(generator.randrange(len(stage_sizes)), None) for _ in range(2)]
        generator.shuffle(moves)
        requests = [
            (
                "POST",
                "/v1/delete" if target is None else "/v1/update",
                {"filter": {"stage": source}, "confirm": True}
                | ({} if target is None else {"set": {"stage": target}}),
                {"Idempotency-Key": f"change-{index}-{number}"},
            )
            for number, (source, target) in enumerate(moves)
        ]
        responses = send_concurrently(cluster, requests)
        listed = read_json(cluster, "POST", "/v1/list", {"limit": 1000})["passages"]
        final_stages = {passage["id"]: passage["metadata"]["stage"] for passage in listed}

        stages_by_cohort = collections.defaultdict(set)
        for name, stage in initial_stages.items():
            stages_by_cohort[stage, compute_shard(name, 1, split_count=2)].add(final_stages.get(name))
        assert all(len(stages) == 1 for stages in stages_by_cohort.values()), stages_by_cohort
        if any(response.status == 409 for response in responses):
            return  # A retry has left matches unchanged, so its count is unknown.
        expected_counts = collections.Counter(initial_stages.values())
        for (source, target), response in zip(moves, responses, strict=True):
            count = response.expect_json()["deleted_count" if target is None else "updated_count"]
            expected_counts.update({source: -count, target: count})
        assert collections.Counter(map(final_stages.get, initial_stages)) == expected_counts

    repeat_beside_faults(cluster, run_round)


def test_update_stays_behind_an_earlier_one_whose_last_step_is_rejected(start_cluster):
    """The second update's step lists its matches before the first update's last step has created all of them.

    That last step has the table. It is rejected if an update of another cell starts after it was planned,
    because it lacks the cell's text. The second update's step follows it in the log, and must be rejected too.
    """
    cluster = start_cluster(shards=1)
    cell_count = 24
    # A step evaluates 512 KiB of metadata, so the first update takes two.
    notes = [
        {"id": f"note-{number}", "text": "a note", "metadata": {"stage": 0, "padding": "x" * 3000}}
        for number in range(100)
    ]
    table = [{"id": "table#0", "text": "a title", "metadata": {"stage": 0}}] + [
        {"id": f"table#{number + 1}", "text": "a cell", "metadata": {"cell": number}}
        for number in range(cell_count)
    ]
    updates = [({"stage": 0}, {"stage": 1}), ({"stage": 1}, {"stage": 2})]
    updates += [({"cell": number}, {"color": "red"}) for number in range(cell_count)]

    def send_update(search_filter, fields, key):
        body = {"filter": search_filter, "set": fields, "confirm": True}
        response = send_until_final(cluster.urls[0], "POST", "/v1/update", body, {"Idempotency-Key": key})
        return response.expect_json()["updated_count"]

    for index in range(30):
        cluster.client.load_passages(notes)
        cluster.client.load_passages(table)
        with ThreadPoolExecutor(len(updates)) as executor:
            futures = []
            for number, update in enumerate(updates):
                futures.append(executor.submit(send_update, *update, f"update-{index}-{number}"))
                time.sleep(0.001 * (index % 4 + 1))
        first_count, second_count, *cell_counts = (future.result() for future in futures)
        assert first_count == len(notes) + 1 and cell_counts == [1] * cell_count
        # Either update may start first.
        stages = collections.Counter(
            passage["metadata"].get("stage") for passage in cluster.client.list_passages()
        )
        assert second_count in (0, first_count)
        assert stages == {2 if second_count else 1: first_count, None: cell_count}
