"""A cluster of `driftless cluster up`, with each node on cores of its own."""

import collections
import contextlib
import json
import os
import select
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NODE_COUNT = 3
MAX_IDLE_CORES = 1


def wait_until(condition: Callable[[], bool], timeout_s: float = 900) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition.__name__} was not true within timeout_s={timeout_s}")
        time.sleep(0.2)


@dataclass
class LocalCluster:
    binary: Path
    directory: Path
    base_port: int
    node_core_count: int

    def list_cores(self, process_name: str) -> list[int]:
        """The first nodes get node_core_count cores each, and all other processes share the rest."""
        cores = sorted(os.sched_getaffinity(0))
        role, _, index = process_name.partition("-")
        other_cores = cores[NODE_COUNT * self.node_core_count :]
        if role != "node":
            return other_cores
        # An added node shares the last of those, unless there are enough for it.
        return cores[int(index) * self.node_core_count :][: self.node_core_count] or other_cores

    def build_command(self, *arguments: object, process_name: str = "client") -> list[str]:
        cores = ",".join(map(str, self.list_cores(process_name)))
        return ["taskset", "-c", cores, str(self.binary), *map(str, arguments)]

    def run_command(self, *arguments: object, **options: Any) -> None:
        command = self.build_command(*arguments, "--url", self.list_urls()[0])
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, **options)

    def start_cluster(self, model: Path, shard_count: int) -> None:
        self.start_missing_processes(
            "client",
            f"--model={model}",
            f"--shards={shard_count}",
            f"--nodes={NODE_COUNT}",
            f"--base-port={self.base_port}",
            f"--node-threads={self.node_core_count}",
            "--controllers=1",
            "--etcd-members=1",
            "--enable-fault-injection",
        )
        for name in self.list_nodes():
            cores = ",".join(map(str, self.list_cores(name)))
            command = ["taskset", "--all-tasks", "--cpu-list", "--pid", cores, str(self._get_pid(name))]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_missing_processes(self, process_name: str, *options: str) -> None:
        """Starts them on the cores of process_name, and returns when every replica is verified."""
        arguments = ["cluster", "up", "--directory", self.directory, *options]
        command = self.build_command(*arguments, process_name=process_name)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def stop_cluster(self) -> None:
        command = self.build_command("cluster", "down", "--directory", self.directory)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        os.kill(self._get_pid(name), signal_number)

    def stop_process(self, name: str, signal_number: signal.Signals) -> None:
        descriptor = os.pidfd_open(self._get_pid(name))
        signal.pidfd_send_signal(descriptor, signal_number)
        select.select([descriptor], [], [])
        os.close(descriptor)

    def list_urls(self) -> list[str]:
        return list(self._read_manifest()["gateways"])

    def list_nodes(self) -> list[str]:
        return [entry["name"] for entry in self._read_manifest()["processes"] if entry["role"] == "node"]

    def send_request(self, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(self.list_urls()[0] + path, data, timeout=600) as response:
            return json.load(response)

    def list_replicas(self) -> list[dict[str, Any]]:
        shards = self.send_request("/v1/cluster")["shards"]
        return [replica for shard in shards for replica in shard["replicas"]]

    def is_verified(self) -> bool:
        return {replica["state"] for replica in self.list_replicas()} == {"verified"}

    def is_idle(self) -> bool:
        """Takes two seconds. The nodes build layouts and word indexes after a load or a start."""
        start_times_ns = self.read_thread_times_ns()
        time.sleep(2)
        busy_s = (self.read_thread_times_ns() - start_times_ns).total() / 1e9
        return busy_s < 2 * MAX_IDLE_CORES and self.is_verified()

    def read_thread_times_ns(self) -> collections.Counter[str]:
        """Returns the processor time of all running processes, by thread name."""
        times_ns: collections.Counter[str] = collections.Counter()
        for entry in self._read_manifest()["processes"]:
            with contextlib.suppress(OSError):
                for thread in Path(f"/proc/{entry['pid']}/task").iterdir():
                    name = (thread / "comm").read_text().strip()
                    times_ns[name] += int((thread / "schedstat").read_text().split()[0])
        return times_ns

    def _get_pid(self, name: str) -> int:
        return int(
            next(entry["pid"] for entry in self._read_manifest()["processes"] if entry["name"] == name)
        )

    def _read_manifest(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())
