"""One machine's view of the fleet: its settings, its processes and its result files."""

import contextlib
import http.client
import json
import math
import os
import select
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Each takes the next port from --base-port.
SERVICES = ("gateway", "gateway-rpc", "loader", "loader-rpc", "node", "node-metrics", "controller", "etcd", "etcd-peer", "results")  # fmt: skip
REQUEST_ERRORS = (OSError, ValueError, http.client.HTTPException)


def fetch_json(url: str, body: object = None, timeout_s: float = 10) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(url, data, timeout_s) as response:
        return json.load(response)


def fetch_text(url: str, timeout_s: float = 10) -> str:
    with urllib.request.urlopen(url, timeout=timeout_s) as response:
        return str(response.read().decode())


def map_concurrently(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(256) as executor:
        return list(executor.map(function, items))


@dataclass(frozen=True)
class Machine:
    """The fields are the command line options."""

    roles: list[str]
    steps: list[str]
    phases: list[str]
    run_name: str
    host: str
    bind_address: str | None
    control_host: str
    node_hosts: list[str]
    gateway_hosts: list[str]
    driftless: str
    server_driftless: str | None
    model: Path
    files: list[Path]
    profile: str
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
    target_rate: int
    fault_rate: int | None
    write_burst_rate: int
    step_seconds: float
    storm_shards: int
    storm_stride: float | None
    upgrade_model: Path | None
    timeout_seconds: float

    @property
    def result_directory(self) -> Path:
        return self.output_directory / self.run_name

    @property
    def cluster_url(self) -> str:
        """The first gateway, which no phase stops."""
        return self.get_url("gateway", self.gateway_hosts[0])

    def list_hosts(self) -> list[str]:
        return list(dict.fromkeys([self.control_host, *self.gateway_hosts, *self.node_hosts]))

    def get_address(self, service: str, host: str | None = None) -> str:
        return f"{host or self.host}:{self.base_port + SERVICES.index(service)}"

    def get_url(self, service: str, host: str | None = None) -> str:
        return f"http://{self.get_address(service, host)}"

    def get_node_name(self) -> str:
        return f"node-{self.node_hosts.index(self.host)}"

    def make_bench_command(self, subcommand: str, *options: object) -> list[str]:
        arguments = [subcommand, *self.files, f"--profile={self.profile}", f"--count={self.count}", *options]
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

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns once every thread has exited. Until then, the process may hold its ports."""
        if pid := self.find_pid(name):
            with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb") as process:
                os.kill(pid, signal_number)
                self.wait_until(lambda: select.select([process], [], [], 0)[0], f"{name} has exited", 0.05)

    def wait_until(
        self,
        poll: Callable[[], Any],
        description: str,
        interval_s: float = 0.2,
        timeout_s: float | None = None,
    ) -> Any:
        deadline = time.monotonic() + (timeout_s or self.timeout_seconds)
        last_error = None
        while time.monotonic() < deadline:
            try:
                if value := poll():
                    return value
            except REQUEST_ERRORS as error:
                last_error = error
            time.sleep(interval_s)
        raise TimeoutError(f"timed out waiting until {description}; last error: {last_error}")

    def wait_until_verified(self, passage_count: int = 0, timeout_s: float | None = None) -> Any:
        """Returns the cluster state, once it has at least passage_count passages on verified replicas."""

        def poll_state() -> Any:
            state = fetch_json(self.cluster_url + "/v1/cluster")
            states = [replica["state"] for shard in state["shards"] for replica in shard["replicas"]]
            is_verified = state["active_controller"] and states == ["verified"] * self.shards * self.replicas
            return state if is_verified and state["passage_count"] >= passage_count else None

        return self.wait_until(
            poll_state, f"every replica is verified, with {passage_count} passages", 0.5, timeout_s
        )

    def write_result(self, name: str, result: dict[str, Any], is_printed: bool = True) -> None:
        (self.result_directory / f"{name}.json").write_text(json.dumps(result))
        if is_printed:
            print(time.strftime("%H:%M:%S"), name, json.dumps(result), flush=True)

    def get_result_url(self, host: str, name: str) -> str:
        return f"{self.get_url('results', host)}/{Path(self.run_name, name)}.json"

    def fetch_result(self, host: str, name: str, interval_s: float | None = None) -> Any:
        """Waits for a result of that machine, and raises RuntimeError if its driver has failed instead.

        The control machine's driver has timeouts of its own, so a wait for it needs none.
        """

        def poll_result() -> Any:
            with contextlib.suppress(*REQUEST_ERRORS):
                return fetch_json(self.get_result_url(host, name))
            raise RuntimeError(
                f"{host} has failed: {fetch_json(self.get_result_url(host, 'failure.signal'))['error']}"
            )

        if host != self.control_host:
            return self.wait_until(poll_result, f"{host} has the result {name}", 0.5)
        # All machines together poll the control machine at most a hundred times a second.
        return self.wait_until(poll_result, name, interval_s or 0.2 + len(self.node_hosts) / 50, math.inf)
