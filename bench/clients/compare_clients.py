#!/usr/bin/python3
"""Times Client, AsyncClient and the generated TypeScript client alternately, on the same requests.

It writes to the cluster, which should be empty. Run `npm ci` in clients/typescript first.
Each output line has a workload, a client, and the range over all rounds of the elapsed time and the client's
processor time for one item.
"""

import argparse
import asyncio
import itertools
import json
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from driftless import AsyncClient, Client, Passage

SCRIPT_PATH = Path(__file__).resolve().with_name("measure_typescript.mjs")
TIMEOUT_MS = 30_000


@dataclass(frozen=True)
class Workload:
    """Each of the passages is an item: a write, or the source of a query."""

    name: str
    passages: list[Passage]
    batch_size: int = 0
    """The writes in one call. 0 for searches."""
    k: int = 10
    concurrency: int = 1

    def split_calls(self) -> list[list[Passage]]:
        size = max(self.batch_size, 1)
        return [self.passages[start : start + size] for start in range(0, len(self.passages), size)]


def run_sync(url: str, workload: Workload) -> None:
    def send_call(passages: list[Passage]) -> None:
        if workload.batch_size:
            assert client.write_passages(passages) == len(passages)
        else:
            answer = client.search(passages[0].text[:80], k=workload.k, timeout_ms=TIMEOUT_MS)
            assert len(answer.hits) == workload.k

    with Client(url) as client, ThreadPoolExecutor(workload.concurrency) as executor:
        list(executor.map(send_call, workload.split_calls()))


async def run_async(url: str, workload: Workload) -> None:
    async def send_calls(calls: Iterator[list[Passage]]) -> None:
        for passages in calls:
            if workload.batch_size:
                assert await client.write_passages(passages) == len(passages)
            else:
                answer = await client.search(passages[0].text[:80], k=workload.k, timeout_ms=TIMEOUT_MS)
                assert len(answer.hits) == workload.k

    async with AsyncClient(url) as client:
        shared_calls = iter(workload.split_calls())
        await asyncio.gather(*(send_calls(shared_calls) for _ in range(workload.concurrency)))


def measure_workload(client_name: str, url: str, workload: Workload) -> tuple[float, float]:
    """Returns the elapsed time and the processor time in seconds."""
    if client_name == "typescript":
        description = json.dumps(asdict(workload)).encode()
        elapsed_s, cpu_s = json.loads(subprocess.check_output(["node", SCRIPT_PATH, url], input=description))
        return elapsed_s, cpu_s
    start_s, start_cpu_s = time.perf_counter(), time.process_time()
    if client_name == "sync":
        run_sync(url, workload)
    else:
        asyncio.run(run_async(url, workload))
    return time.perf_counter() - start_s, time.process_time() - start_cpu_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="JSON Lines with id and text")
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    parser.add_argument("--count", type=int, default=20_000)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with options.file.open() as file:
        records = enumerate(map(json.loads, itertools.islice(file, options.count)))
        passages = [
            Passage(record["id"], record["text"], {"matter": index % 97, "client": f"client {index % 13}"})
            for index, record in records
        ]
    AsyncClient()  # Imports aiohttp before the first measurement.
    for workload in (
        Workload("one bulk write", passages, batch_size=len(passages)),
        Workload("single writes", passages[:300], batch_size=1),
        Workload("search, k=10", passages[:1000]),
        Workload("search, k=10, 32 at once", passages[:2000], concurrency=32),
        Workload("search, k=1000", passages[:50], k=1000),
    ):
        results = defaultdict(list)
        for _, client_name in itertools.product(range(options.rounds), ("sync", "async", "typescript")):
            results[client_name].append(measure_workload(client_name, options.url, workload))
        for client_name, rounds in results.items():
            elapsed_us, cpu_us = (
                "-".join(f"{select(times_s) * 1e6 / len(workload.passages):.1f}" for select in (min, max))
                for times_s in zip(*rounds, strict=True)
            )
            print(
                f"{workload.name:26}{client_name:12}elapsed {elapsed_us} us, processor {cpu_us} us",
                flush=True,
            )


if __name__ == "__main__":
    main()
