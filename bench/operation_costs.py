#!/usr/bin/env python3
"""Measures loading, single writes and search capacity on a default local cluster with an API key, and prints JSON."""

import argparse
import http.client
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

PASSAGE_COUNT = 1_000_000
WRITE_COUNT = 300
DOCUMENT_PASSAGE_COUNT = 100


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def time_command(*arguments: object) -> float:
    start_time = time.monotonic()
    run_command(*arguments)
    return time.monotonic() - start_time


def measure_median_ms(port: int, method: str, requests: list[tuple[str, dict[str, str]]]) -> float:
    """Sends each request, a path and a body, after the response to the one before."""
    connection = http.client.HTTPConnection("127.0.0.1", port)
    durations_s = []
    for index, (path, body) in enumerate(requests):
        headers = {
            "Authorization": f"Bearer {os.environ['DRIFTLESS_API_KEY']}",
            "Idempotency-Key": f"{method}-{index}",
        }
        start_time = time.monotonic()
        connection.request(method, path, json.dumps(body).encode(), headers)
        response = connection.getresponse()
        reply = json.load(response)
        durations_s.append(time.monotonic() - start_time)
        if response.status != 200 or reply.get("errors"):
            raise RuntimeError(f"{method} {path} failed: {reply}")
    return round(1000 * statistics.median(durations_s), 2)


def measure_writes(binary: Path, directory: Path, port: int) -> dict[str, float]:
    with open(directory / "corpus.jsonl") as corpus:
        texts = [json.loads(next(corpus))["text"] for _ in range(2 * WRITE_COUNT * DOCUMENT_PASSAGE_COUNT)]
    documents = ["\n\n".join(texts[index :: 2 * WRITE_COUNT]) for index in range(2 * WRITE_COUNT)]
    (directory / "documents").mkdir()
    for index, text in enumerate(documents[WRITE_COUNT:]):
        (directory / f"documents/{index}.txt").write_text(text)
    puts = [(f"/v1/passages/put-{index}", {"text": texts[index]}) for index in range(WRITE_COUNT)]
    writes = [
        ("/v1/documents", {"id": f"document-{index}", "text": documents[index]})
        for index in range(WRITE_COUNT)
    ]
    return {
        "load_passages_per_s": round(
            PASSAGE_COUNT / time_command(binary, "load", directory / "corpus.jsonl")
        ),
        "load_files_s": round(time_command(binary, "load", "--documents", directory / "documents"), 2),
        "put_median_ms": measure_median_ms(port, "PUT", puts),
        "document_write_median_ms": measure_median_ms(port, "POST", writes),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("passage_files", nargs="+")
    parser.add_argument("--base-port", type=int, default=7700)
    arguments = parser.parse_args()
    binary, port = arguments.binary, arguments.base_port
    corpus_arguments = [*arguments.passage_files, "--profile", "mixed", "--count", PASSAGE_COUNT]
    os.environ["DRIFTLESS_URL"] = f"http://127.0.0.1:{port}"
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        model_arguments = ["--model", directory / "model"]
        (directory / "corpus.jsonl").write_text(run_command(binary, "bench", "corpus", *corpus_arguments))
        run_command(binary, "model", "fit", *arguments.passage_files, "--output", directory / "model")
        run_command(binary, "cluster", "up", "--directory", directory, "--base-port", port, *model_arguments)
        try:
            os.environ["DRIFTLESS_API_KEY"] = run_command(
                binary, "key", "create", "root", "--role", "admin"
            ).strip()
            figures = measure_writes(binary, directory, port)
            # The added passages are outside the corpus, so the answers cannot be checked against it.
            search_arguments = [
                f"--url=http://127.0.0.1:{port}",  # `bench run` of 183e2a3 ignores DRIFTLESS_URL.
                "--find-capacity",
                "--rate=6000",
                "--duration=3",
                "--threads=4",
                "--check-count=0",
            ]
            report = run_command(
                binary, "bench", "run", *corpus_arguments, *model_arguments, *search_arguments
            )
            print(json.dumps(figures | {"search_capacity_per_s": json.loads(report)["capacity_per_s"]}))
        finally:
            run_command(binary, "cluster", "down", "--directory", directory)


if __name__ == "__main__":
    main()
