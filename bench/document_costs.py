#!/usr/bin/env python3
"""Measures document writes, loads, reads and changes by filter on a local cluster with three replicas, and prints JSON.

Each document has texts of the passage files, such as those of CUAD, as its paragraphs.
"""

import argparse
import gzip
import http.client
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

WRITE_COUNT = 200
DOCUMENT_PARAGRAPH_COUNT = 100
LOADED_DOCUMENT_COUNT = 2000
SMALL_FILE_COUNT = 3000
LARGE_DOCUMENT_BYTES = 16_000_000
SEARCH_INTERVAL_S = 0.01
TRANCHE_COUNT, TRANCHE_DOCUMENT_COUNT, TRANCHE_PARAGRAPH_COUNT = 6, 500, 67
KEYED_PATHS = ("/v1/documents", "/v1/update", "/v1/delete")

Figures = dict[str, float]


class Gateway:
    def __init__(self, binary: Path, directory: Path, port: int) -> None:
        self.binary, self.directory, self.port = binary, directory, port
        self._connection = http.client.HTTPConnection("127.0.0.1", port)

    def time_command(self, *arguments: object) -> float:
        start_time = time.monotonic()
        environment = os.environ | {"DRIFTLESS_URL": f"http://127.0.0.1:{self.port}"}
        command = [str(self.binary), *map(str, arguments)]
        subprocess.run(command, check=True, capture_output=True, env=environment, cwd=self.directory)
        return time.monotonic() - start_time

    def connect(self) -> "Gateway":
        return Gateway(self.binary, self.directory, self.port)

    def send_request(self, path: str, body: bytes | None = None) -> Any:
        headers = {"Idempotency-Key": os.urandom(8).hex()} if path in KEYED_PATHS else {}
        self._connection.request("POST" if body else "GET", path, body, headers)
        response = self._connection.getresponse()
        reply = json.load(response)
        if response.status != 200 or reply.get("errors") or reply.get("partial"):
            raise RuntimeError(f"{path} failed with status {response.status}: {str(reply)[:300]}")
        return reply

    def measure_median_ms(self, path: str, bodies: list[bytes] | list[None]) -> float:
        durations_s = []
        for body in bodies:
            start_time = time.monotonic()
            self.send_request(path, body)
            durations_s.append(time.monotonic() - start_time)
        return 1000 * statistics.median(durations_s)


def make_text(texts: Iterator[str], paragraph_count: int) -> str:
    return "\n\n".join(itertools.islice(texts, paragraph_count))


def encode_document(document_id: str, text: str, **metadata: object) -> bytes:
    return json.dumps({"id": document_id, "text": text, "metadata": metadata}).encode()


def measure_writes(gateway: Gateway, texts: Iterator[str]) -> Figures:
    figures = {}
    for name, prefix, paragraph_count in (
        ("write", "long", DOCUMENT_PARAGRAPH_COUNT),
        ("amendment", "long", DOCUMENT_PARAGRAPH_COUNT),
        ("short_write", "short", 5),
    ):
        bodies = [
            encode_document(f"{prefix}-{index}", make_text(texts, paragraph_count), client="acme")
            for index in range(WRITE_COUNT)
        ]
        figures[f"{name}_median_ms"] = gateway.measure_median_ms("/v1/documents", bodies)
    puts = [encode_document(f"put-{index}", next(texts)) for index in range(WRITE_COUNT)]
    return figures | {"put_median_ms": gateway.measure_median_ms("/v1/bulk", puts)}


def measure_contention(gateway: Gateway, texts: Iterator[str]) -> Figures:
    """16 clients amend one document, each time with other metadata."""
    text = make_text(texts, 20)

    def time_amendments(writer_index: int) -> list[float]:
        client = gateway.connect()
        bodies = [encode_document("contended", text, draft=f"{writer_index}.{index}") for index in range(20)]
        return [client.measure_median_ms("/v1/documents", [body]) for body in bodies]

    with ThreadPoolExecutor(16) as executor:
        durations_ms = list(itertools.chain(*executor.map(time_amendments, range(16))))
    return {"contended_median_ms": statistics.median(durations_ms), "contended_max_ms": max(durations_ms)}


def write_files(directory: Path, texts: Iterator[str], file_count: int, paragraph_count: int) -> None:
    directory.mkdir()
    for index in range(file_count):
        (directory / f"{index}.txt").write_text(make_text(texts, paragraph_count))


def measure_loads(gateway: Gateway, texts: Iterator[str]) -> Figures:
    """Loads files, and then their stored passages under plain IDs."""
    write_files(gateway.directory / "files", texts, LOADED_DOCUMENT_COUNT, DOCUMENT_PARAGRAPH_COUNT)
    files_s = gateway.time_command("load", "--documents", "files", "--metadata", "run=files")
    passage_count, body = 0, {"filter": {"run": "files"}, "limit": 1000}
    with open(gateway.directory / "passages.jsonl", "w") as output:
        while body.get("cursor", True):
            page = gateway.send_request("/v1/list", json.dumps(body).encode())
            for passage in page["passages"]:
                passage_count += 1
                line = {"id": f"plain-{passage_count}", "text": passage["text"], "metadata": {"run": "plain"}}
                print(json.dumps(line), file=output)
            body["cursor"] = page["next_cursor"]
    passages_s = gateway.time_command("load", "passages.jsonl")
    return {
        "file_passages_per_s": passage_count / files_s,
        "plain_passages_per_s": passage_count / passages_s,
    }


def measure_small_files(gateway: Gateway, texts: Iterator[str]) -> Figures:
    write_files(gateway.directory / "small", texts, SMALL_FILE_COUNT, 5)
    return {"small_files_s": gateway.time_command("load", "--documents", "small")}


def measure_large_document(gateway: Gateway, texts: Iterator[str]) -> Figures:
    """Searches start at a fixed rate while the document is written and amended. A failed one is infinitely slow."""
    query = json.dumps({"query": "termination for convenience", "timeout_ms": 5000}).encode()

    def time_search(start_time: float) -> float:
        try:
            gateway.connect().send_request("/v1/search", query)
        except RuntimeError:
            return float("inf")
        return 1000 * (time.monotonic() - start_time)

    figures = {}
    for name in ("large_write", "large_amendment"):
        text = (
            make_text(texts, LARGE_DOCUMENT_BYTES // 100)
            .encode()[:LARGE_DOCUMENT_BYTES]
            .decode(errors="ignore")
        )
        body, searches = encode_document("large", text, client="acme"), []
        with ThreadPoolExecutor(64) as executor:
            write, start_time = (
                executor.submit(gateway.measure_median_ms, "/v1/documents", [body]),
                time.monotonic(),
            )
            while not write.done():
                searches.append(executor.submit(time_search, start_time))
                start_time += SEARCH_INTERVAL_S
                time.sleep(max(0, start_time - time.monotonic()))
        figures[f"{name}_ms"] = write.result()
        figures[f"{name}_slowest_search_ms"] = max(search.result() for search in searches)
    gateway.send_request("/v1/documents", encode_document("small", make_text(texts, 50)))
    for name in ("large", "small"):
        path = f"/v1/document?id={name}&start=10&limit=5"
        figures[f"{name}_page_median_ms"] = gateway.measure_median_ms(path, [None] * 15)
    return figures


def measure_changes(gateway: Gateway, texts: Iterator[str]) -> Figures:
    """Updates and deletes single documents and tranches of them, and takes a backup beside amendments."""
    with open(gateway.directory / "tranches.jsonl", "wb") as output:
        for index in range(TRANCHE_COUNT * TRANCHE_DOCUMENT_COUNT):
            text = make_text(texts, TRANCHE_PARAGRAPH_COUNT)
            output.write(encode_document(f"contract-{index}", text, tranche=index % TRANCHE_COUNT) + b"\n")
    gateway.time_command("load", "--documents", "tranches.jsonl")
    time.sleep(5)  # For the background work after a load.

    def count_matches(search_filter: object) -> int:
        return int(gateway.send_request("/v1/count", json.dumps({"filter": search_filter}).encode())["count"])

    figures: Figures = {"tranche_passage_count": count_matches({"tranche": 0})}
    figures["backup_s"] = gateway.time_command("backup", "idle")
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(gateway.time_command, "backup", "busy")
        while not backup.done():
            gateway.send_request("/v1/documents", encode_document("amended", make_text(texts, 5)))
            time.sleep(0.1)
    figures["backup_beside_amendments_s"] = backup.result()
    selections: dict[str, list[Any]] = {
        "one": [{"document": f"contract-{TRANCHE_COUNT * index + 5}"} for index in range(20)],
        "tranche": [{"tranche": index} for index in range(3)],
    }
    fields_by_route: dict[str, dict[str, Any]] = {"update": {"set": {"state": "closed"}}, "delete": {}}
    for name, fields in fields_by_route.items():
        for size, filters in selections.items():
            expected_count = sum(map(count_matches, filters))
            bodies = [json.dumps({"filter": each} | fields).encode() for each in filters]
            figures[f"{name}_{size}_median_ms"] = gateway.measure_median_ms(f"/v1/{name}", bodies)
            if (
                name == "update"
                and sum(count_matches([each, fields["set"]]) for each in filters) != expected_count
            ):
                raise RuntimeError("an update has missed passages")
            if name == "delete" and any(map(count_matches, filters)):
                raise RuntimeError("a delete has missed passages")
    return figures


MEASUREMENTS: dict[str, Callable[[Gateway, Iterator[str]], Figures]] = {
    "writes": measure_writes,
    "contention": measure_contention,
    "large": measure_large_document,
    "small-files": measure_small_files,
    "loads": measure_loads,
    "changes": measure_changes,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("model", type=Path, help="fitted on the passage files")
    parser.add_argument("passage_files", nargs="+", help="gzipped JSON Lines")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=7700)
    parser.add_argument("--measure", choices=MEASUREMENTS, action="append")
    arguments = parser.parse_args()
    source_texts = []
    for path in arguments.passage_files:
        with gzip.open(path) as lines:
            source_texts += [json.loads(line)["text"] for line in lines]
    # The number makes each paragraph new.
    texts = (f"{text} Ref {index}." for index, text in enumerate(itertools.cycle(source_texts)))
    with tempfile.TemporaryDirectory() as directory:
        gateway = Gateway(arguments.binary.resolve(), Path(directory), arguments.base_port)
        options = [
            "--shards",
            arguments.shards,
            "--base-port",
            arguments.base_port,
            "--model",
            arguments.model.resolve(),
        ]
        try:
            gateway.time_command("cluster", "up", "--directory", "cluster", *options)
            figures: Figures = {}
            for name in arguments.measure or MEASUREMENTS:
                figures |= MEASUREMENTS[name](gateway.connect(), texts)
            print(json.dumps({name: round(value, 2) for name, value in figures.items()}))
        finally:
            gateway.time_command("cluster", "down", "--directory", "cluster")


if __name__ == "__main__":
    main()
