#!/usr/bin/env python3
"""Times backups and restores on a local cluster, and prints one line of JSON for each.

Ten amendments and some searches a second run beside each backup. The documents consist of the texts of the passage files.
"""

import argparse
import gzip
import http.client
import itertools
import json
import math
import os
import random
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CHANGED_SHARE = 0.0015
AMENDMENT_INTERVAL_S = 0.1

Figures = dict[str, Any]


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self._arguments, self._directory = arguments, directory

    def __enter__(self) -> "Cluster":
        arguments = self._arguments
        options = [
            "--shards",
            arguments.shards,
            "--nodes",
            arguments.nodes,
            "--replicas",
            arguments.replicas,
            "--base-port",
            arguments.base_port,
        ]
        self.run_command(
            "cluster", "up", "--directory", "cluster", "--model", arguments.model.resolve(), *options
        )
        return self

    def __exit__(self, *_: object) -> None:
        self.run_command("cluster", "down", "--directory", "cluster")
        shutil.rmtree(self._directory / "cluster")

    def run_command(self, *arguments: object) -> Figures:
        environment = os.environ | {"DRIFTLESS_URL": f"http://127.0.0.1:{self._arguments.base_port}"}
        command = [str(self._arguments.binary.resolve()), *map(str, arguments)]
        start_time, start_cpu_s = time.monotonic(), self._read_cpu_s()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=environment, cwd=self._directory)
        return {"seconds": time.monotonic() - start_time, "cpu_seconds": self._read_cpu_s() - start_cpu_s}

    def send_request(self, path: str, body: object) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self._arguments.base_port)
        connection.request("POST", path, json.dumps(body))
        response = connection.getresponse()
        reply = json.load(response)
        connection.close()
        if response.status != 200 or reply.get("errors") or reply.get("partial"):
            raise RuntimeError(f"{path} failed with status {response.status}: {str(reply)[:300]}")
        return reply

    def wait_until_idle(self) -> float:
        """Returns how long the background work after a load has taken."""
        start_time, cpu_s = time.monotonic(), -math.inf
        while (new_cpu_s := self._read_cpu_s()) - cpu_s > 0.25 * self._arguments.nodes:
            cpu_s = new_cpu_s
            time.sleep(1)
        return time.monotonic() - start_time

    def _read_cpu_s(self) -> float:
        """Of the servers and the finished commands."""
        cpu_s = os.times().children_user + os.times().children_system
        manifest_path = self._directory / "cluster/cluster.json"
        for process in json.loads(manifest_path.read_text())["processes"] if manifest_path.exists() else []:
            if (path := Path(f"/proc/{process['pid']}/stat")).exists():
                cpu_s += sum(map(int, path.read_text().rpartition(")")[2].split()[11:13])) / os.sysconf(
                    "SC_CLK_TCK"
                )
        return cpu_s


class Measurement:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self._arguments, self._directory = arguments, directory
        self._source_texts: list[str] = []
        for path in arguments.passage_files:
            with gzip.open(path) as lines:
                self._source_texts += [json.loads(line)["text"] for line in lines]
        # The number makes each paragraph new.
        self._texts = (
            f"{text} Ref {index}." for index, text in enumerate(itertools.cycle(self._source_texts))
        )
        self._random = random.Random(1)

    def measure_all(self) -> None:
        arguments = self._arguments
        location = ["--repository", arguments.repository or "repository"]
        with Cluster(arguments, self._directory) as cluster:
            figures = self._load_documents(cluster, list(range(arguments.documents)))
            expected_count = self._count_passages(cluster)
            print_figures(
                "load", figures | {"passages": expected_count, "settle_seconds": cluster.wait_until_idle()}
            )
            if arguments.kind == "export":
                location = ["export"]
            print_figures(
                "backup", self._run_beside_traffic(cluster, "backup", *location) | self._measure_size()
            )
            if arguments.kind == "repository":
                self._load_documents(
                    cluster,
                    self._random.sample(
                        range(arguments.documents), math.ceil(CHANGED_SHARE * arguments.documents)
                    ),
                )
                expected_count = self._count_passages(cluster)
                print_figures("increment", cluster.run_command("backup", *location) | self._measure_size())
                print_figures("verify", cluster.run_command("backups", "verify", *location))
                cluster.run_command("delete", "--filter", "client=c7")
                print_figures(
                    "only_missing",
                    cluster.run_command("restore", *location, "--only-missing", "--filter", "client=c7"),
                )
                self._check_count(cluster, expected_count)
        with Cluster(arguments, self._directory) as cluster:
            print_figures(
                "restore",
                cluster.run_command("restore", *location) | {"settle_seconds": cluster.wait_until_idle()},
            )
            self._check_count(cluster, expected_count)

    def _count_passages(self, cluster: Cluster) -> int:
        return int(cluster.send_request("/v1/count", {"filter": {"loaded": True}})["count"])

    def _check_count(self, cluster: Cluster, expected_count: int) -> None:
        if (count := self._count_passages(cluster)) != expected_count:
            raise RuntimeError(f"passage count mismatch: expected={expected_count}, actual={count}")

    def _make_document(self, document_id: str, **metadata: object) -> dict[str, object]:
        return {
            "id": document_id,
            "text": "\n\n".join(itertools.islice(self._texts, self._arguments.paragraphs)),
            "metadata": metadata,
        }

    def _load_documents(self, cluster: Cluster, indexes: list[int]) -> Figures:
        """With one paragraph, each is a plain passage."""
        path = self._directory / "input.jsonl"
        with path.open("w") as output:
            for index in indexes:
                print(
                    json.dumps(
                        self._make_document(f"contract-{index}", client=f"c{index % 100}", loaded=True)
                    ),
                    file=output,
                )
        figures = cluster.run_command("load", *["--documents"] * (self._arguments.paragraphs > 1), path)
        path.unlink()
        return figures

    def _measure_size(self) -> Figures:
        if self._arguments.kind == "export":
            return {"bytes": sum(path.stat().st_size for path in (self._directory / "export").iterdir())}
        command = [
            self._arguments.binary.resolve(),
            "backups",
            "list",
            "--json",
            "--repository",
            self._arguments.repository or "repository",
        ]
        return {
            "bytes": json.loads(subprocess.check_output(command, cwd=self._directory))["backups"][-1][
                "uploaded_bytes"
            ]
        }

    def _run_beside_traffic(self, cluster: Cluster, *arguments: object) -> Figures:
        """Latency counts from a search's scheduled time. A failed search is infinitely slow."""

        def time_search(query: str, start_time: float) -> float:
            try:
                cluster.send_request("/v1/search", {"query": query})
            except RuntimeError:
                return math.inf
            return 1000 * (time.monotonic() - start_time)

        def amend_documents() -> None:
            while not command.done():
                cluster.send_request(
                    "/v1/documents", self._make_document(f"amended-{self._random.randrange(8)}")
                )
                time.sleep(AMENDMENT_INTERVAL_S)

        with ThreadPoolExecutor(64) as executor:
            command = executor.submit(cluster.run_command, *arguments)
            amendments, searches, start_time = executor.submit(amend_documents), [], time.monotonic()
            while not command.done():
                searches.append(
                    executor.submit(time_search, self._random.choice(self._source_texts)[:80], start_time)
                )
                start_time += 1 / self._arguments.search_rate
                time.sleep(max(0, start_time - time.monotonic()))
        amendments.result()
        latencies_ms = sorted(search.result() for search in searches)
        return command.result() | {
            "searches": len(searches),
            "search_p99_ms": latencies_ms[len(searches) * 99 // 100],
        }


def print_figures(step: str, figures: Figures) -> None:
    print(
        json.dumps(
            {"step": step}
            | {name: round(value, 2) if value < math.inf else None for name, value in figures.items()}
        ),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("model", type=Path, help="fitted on the passage files")
    parser.add_argument("passage_files", nargs="+", help="gzipped JSON Lines")
    parser.add_argument("--kind", choices=["repository", "export"], default="repository")
    parser.add_argument("--repository", help="a new one; by default a temporary directory")
    parser.add_argument("--documents", type=int, default=10000)
    parser.add_argument("--paragraphs", type=int, default=67)
    parser.add_argument("--search-rate", type=float, default=100)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7700)
    with tempfile.TemporaryDirectory() as directory:
        Measurement(parser.parse_args(), Path(directory)).measure_all()


if __name__ == "__main__":
    main()
