"""One machine's view of the fleet: its settings, its processes and its result files."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Each takes the next port from --base-port.
SERVICES = ("gateway", "gateway-rpc", "loader", "loader-rpc", "node", "node-metrics", "controller", "etcd", "etcd-peer", "results")  # fmt: skip


def fetch_json(url: str, body: object = None, timeout_s: float = 10) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(url, data, timeout_s) as response:
        return json.load(response)


@dataclass(frozen=True)
class Machine:
    """The fields are the command line options."""

    roles: list[str]
    steps: list[str]
    host: str
    bind_address: str | None
    control_host: str
    node_hosts: list[str]
    gateway_hosts: list[str]
    driftless: str
    server_driftless: str | None
    model: Path
    files: list[Path]
    count: int
    shards: int
    replicas: int
    base_port: int
    data_directory: Path
    output_directory: Path
    node_options: list[str]
    gateway_options: list[str]
    controller_options: list[str]
    run_options: list[str]
    rates: str
    step_seconds: float
    storm_shards: int
    upgrade_model: Path | None
    timeout_seconds: float

    def get_address(self, service: str, host: str | None = None) -> str:
        return f"{host or self.host}:{self.base_port + SERVICES.index(service)}"

    def get_url(self, service: str, host: str | None = None) -> str:
        return f"http://{self.get_address(service, host)}"

    def get_node_name(self) -> str:
        return f"node-{self.node_hosts.index(self.host)}"

    def make_bench_command(self, subcommand: str, *options: object) -> list[str]:
        arguments = [subcommand, *self.files, "--profile=mixed", f"--count={self.count}", *options]
        return [self.driftless, "bench", *map(str, arguments)]

    def start_process(self, name: str, *command: object) -> None:
        """The process outlives this one. Does nothing if it runs already."""
        if self.find_pid(name) is None:
            with open(self.output_directory / f"{name}.log", "a") as log:
                process = subprocess.Popen(
                    list(map(str, command)),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            (self.data_directory / f"{name}.pid").write_text(str(process.pid))

    def find_pid(self, name: str) -> int | None:
        """A process is recognized by its log file, so a reused PID is never returned."""
        try:
            pid = int((self.data_directory / f"{name}.pid").read_text())
            return pid if (self.output_directory / f"{name}.log").samefile(f"/proc/{pid}/fd/1") else None
        except OSError:
            return None

    def signal_process(self, name: str, signal_number: int) -> None:
        if pid := self.find_pid(name):
            os.kill(pid, signal_number)

    def stop_process(self, name: str) -> None:
        self.signal_process(name, signal.SIGKILL)
        self.wait_until(lambda: self.find_pid(name) is None, f"{name} has exited")

    def wait_until(self, poll: Callable[[], Any], description: str) -> Any:
        deadline = time.monotonic() + self.timeout_seconds
        last_error = None
        while time.monotonic() < deadline:
            try:
                if value := poll():
                    return value
            except (OSError, ValueError) as error:
                last_error = error
            time.sleep(0.2 + len(self.node_hosts) / 100)
        raise TimeoutError(f"timed out waiting until {description}; last error: {last_error}")

    def wait_until_verified(self, passage_count: int) -> Any:
        """Returns the cluster state, once it has at least passage_count passages on verified replicas."""

        def poll_state() -> Any:
            state = fetch_json(self.get_url("gateway", self.gateway_hosts[0]) + "/v1/cluster")
            states = [replica["state"] for shard in state["shards"] for replica in shard["replicas"]]
            is_verified = states == ["verified"] * self.shards * self.replicas
            return state if is_verified and state["passage_count"] >= passage_count else None

        return self.wait_until(poll_state, f"every replica is verified, with {passage_count} passages")

    def wait_for_layouts(self) -> None:
        def has_layouts(host: str) -> bool:
            with urllib.request.urlopen(
                self.get_url("node-metrics", host) + "/metrics", timeout=10
            ) as response:
                return not re.search(rb"\ndriftless_rows_awaiting_layout [1-9]", response.read())

        self.wait_until(lambda: all(map(has_layouts, self.node_hosts)), "every node has built its layouts")

    def write_result(self, name: str, result: dict[str, Any]) -> None:
        (self.output_directory / f"{name}.json").write_text(json.dumps(result))
        print(name, json.dumps(result), flush=True)

    def fetch_result(self, host: str, name: str) -> Any:
        url = f"{self.get_url('results', host)}/{name}.json"
        return self.wait_until(lambda: fetch_json(url), f"{url} exists")
