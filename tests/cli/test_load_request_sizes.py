"""`load` bounds the work of its requests, because every shard looks up each of their possible duplicates."""

import json
import threading
import time

from support.binary import run_driftless
from support.http_proxy import run_http_proxy


def test_possible_duplicates_are_limited_in_a_request_and_in_flight(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    directory = tmp_path.joinpath(*"abcdefghijklmnopqrst")  # A file has over 700 possible duplicates.
    directory.mkdir(parents=True)
    for index in range(600):
        (directory / f"{index}.txt").write_text(f"The rent is {index} pounds.")
    counts_by_thread, request_counts, in_flight_counts = {}, [], []

    def record_request(body):
        count = sum(len(json.loads(line)["possible_duplicates"]) for line in body.splitlines())
        counts_by_thread[threading.get_ident()] = count
        request_counts.append(count)
        in_flight_counts.append(sum(counts_by_thread.copy().values()))
        time.sleep(1)  # Stands for many shards.
        return body

    def record_reply(_):
        del counts_by_thread[threading.get_ident()]
        return False

    with run_http_proxy(lambda _: cluster.urls[0], record_reply, record_request) as url:
        run_driftless("load", "--documents", directory, "--url", url)
    assert cluster.client.count_passages() == 600
    assert max(in_flight_counts) <= 200_000
    assert max(request_counts) <= 50_000
