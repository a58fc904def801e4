#!/usr/bin/python3
"""Times the Python client and range filters against an empty cluster.

It loads the passages of a JSON Lines file, with a random amount and date as metadata. Then it sends one
request at a time, and prints the median and the maximum of each kind.
"""

import argparse
import datetime
import itertools
import json
import random
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from driftless import Client, Passage

MAX_AMOUNT = 10**9
FIRST_DATE = datetime.date(2000, 1, 1)
DAY_COUNT = 10_000


def format_date(day: int) -> str:
    return (FIRST_DATE + datetime.timedelta(day)).isoformat()


def read_passages(path: Path, count: int) -> Iterator[Passage]:
    with path.open() as file:
        for record in map(json.loads, itertools.islice(file, count)):
            metadata: dict[str, int | str] = {
                "amount": random.randrange(MAX_AMOUNT),
                "signed": format_date(random.randrange(DAY_COUNT)),
            }
            yield Passage(record["id"], record["text"], metadata)


def draw_range(size: int, fraction: float) -> tuple[int, int]:
    start = random.randrange(int(size * (1 - fraction)))
    return start, start + int(size * fraction)


def draw_filter(field: str, fraction: float) -> dict[str, object]:
    """Every range is new, so that no cached selection answers it."""
    if field == "amount":
        return {field: dict(zip(("gte", "lt"), draw_range(MAX_AMOUNT, fraction), strict=True))}
    return {field: dict(zip(("gte", "lt"), map(format_date, draw_range(DAY_COUNT, fraction)), strict=True))}


def measure_requests(name: str, passages: list[Passage], send: Callable[[Passage], object]) -> None:
    durations_ms = []
    start_cpu_s = time.process_time()
    for passage in passages:
        start_s = time.perf_counter()
        send(passage)
        durations_ms.append((time.perf_counter() - start_s) * 1000)
    cpu_ms = (time.process_time() - start_cpu_s) * 1000 / len(passages)
    print(
        f"{name}: median {statistics.median(durations_ms):.2f} ms, max {max(durations_ms):.1f} ms, client {cpu_ms:.2f} ms"
    )


def measure_searches(client: Client, passages: list[Passage], field: str, fraction: float) -> None:
    measure_requests(
        f"search, {fraction:.1%} by {field}",
        passages,
        lambda passage: client.search(passage.text[:80], filter=draw_filter(field, fraction)),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="the output of `driftless bench corpus`")
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    parser.add_argument("--settle-seconds", type=float, default=30, help="for the index layouts to be built")
    options = parser.parse_args()
    random.seed(1)
    samples = list(read_passages(options.file, 200))
    with Client(options.url) as client:
        start_s, start_cpu_s = time.perf_counter(), time.process_time()
        count = client.write_passages(read_passages(options.file, options.count))
        cpu_us = (time.process_time() - start_cpu_s) * 1e6 / count
        print(f"write_passages: {count / (time.perf_counter() - start_s):.0f}/s, client {cpu_us:.1f} us each")
        time.sleep(options.settle_seconds)
        measure_requests("search", samples, lambda passage: client.search(passage.text[:80]))
        measure_requests("search, k=100", samples, lambda passage: client.search(passage.text[:80], k=100))
        for field, fraction in itertools.product(("signed", "amount"), (0.001, 0.5)):
            measure_searches(client, samples, field, fraction)
        measure_requests("get_passage", samples, lambda passage: client.get_passage(passage.id))
        measure_requests("put_passage", samples, lambda passage: client.put_passage(passage.id, passage.text))


if __name__ == "__main__":
    main()
