"""A temporary cluster, because only a gateway re-ranks."""

import json
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class RerankingCluster:
    binary: str
    url: str

    def load_passages(self, passages: list[dict[str, Any]]) -> None:
        lines = "".join(json.dumps(passage) + "\n" for passage in passages)
        command = [self.binary, "load", "-", "--url", self.url]
        subprocess.run(command, input=lines, text=True, check=True, capture_output=True)

    def search_ids(self, query: str, search_filter: dict[str, Any]) -> list[str]:
        body = {
            "query": query,
            "filter": search_filter,
            "rerank": True,
            "allow_partial": False,
            "timeout_ms": 60000,
        }
        with urllib.request.urlopen(f"{self.url}/v1/search", json.dumps(body).encode()) as response:
            return [hit["id"] for hit in json.load(response)["hits"]]


@contextmanager
def start_cluster(binary: str, model: Path, base_port: int) -> Iterator[RerankingCluster]:
    with tempfile.TemporaryDirectory() as parent_directory:
        directory = ["--directory", f"{parent_directory}/cluster"]
        counts = ("shards", "replicas", "nodes", "gateways", "controllers", "etcd-members")
        options = [f"--model={model}", f"--base-port={base_port}", *(f"--{name}=1" for name in counts)]
        try:
            subprocess.run(
                [binary, "cluster", "up", *directory, *options], check=True, stdout=subprocess.DEVNULL
            )
            yield RerankingCluster(binary, f"http://127.0.0.1:{base_port}")
        finally:
            subprocess.run([binary, "cluster", "down", *directory], check=False, stdout=subprocess.DEVNULL)
