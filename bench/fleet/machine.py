"""One machine's view of the fleet: its settings, its processes and its result files."""

import contextlib
import functools
import http.client
import json
import math
import os
import select
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# Each takes the next port from --base-port.
SERVICES = ("gateway", "gateway-rpc", "loader", "loader-rpc", "node", "node-metrics", "controller", "etcd", "etcd-peer", "results", "tasks")  # fmt: skip
TLS_SERVICES = ("gateway", "loader", "node-metrics", "etcd")
REQUEST_ERRORS = (OSError, ValueError, http.client.HTTPException)
# A machine or server that has been unreachable for this long is lost, and no step waits for it.
MAX_OUTAGE_S = 20
PROBE_TIMEOUT_S = 3


def use_member_certificate(tls_directory: Path) -> None:
    """Makes this process's HTTPS requests those of an admin."""
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "member.crt", tls_directory / "member.key")
    urllib.request.install_opener(urllib.request.build_opener(urllib.request.HTTPSHandler(context=context)))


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


class Outages:
    """Since when each unreachable machine or server has been so."""

    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}

    def record_probe(self, name: str, is_reachable: bool) -> None:
        if is_reachable:
            self._start_times.pop(name, None)
        else:
            self._start_times.setdefault(name, time.monotonic())

    def is_lost(self, name: str) -> bool:
        return time.monotonic() - self._start_times.get(name, math.inf) > MAX_OUTAGE_S


@dataclass(frozen=True)
class Machine:
    """The fields without a default are the command line options."""

    roles: list[str]
    steps: list[str]
    phases: list[str]
    run_name: str
    host: str
    bind_address: str | None
    control_host: str
    node_hosts: list[str]
    gateway_hosts: list[str]
    client_hosts: list[str]
    driftless: str
    server_driftless: str | None
    tls_directory: Path | None
    model: Path
    files: list[Path]
    profile: str
    count: int
    shards: int
    replicas: int
    zones: int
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
    fault_seconds: float | None
    write_burst_rate: int
    step_seconds: float
    storm_shards: int
    storm_stride: float | None
    upgrade_model: Path | None
    timeout_seconds: float
    time_limit_seconds: float
    start_time: float = field(default_factory=time.monotonic)
    outages: Outages = field(default_factory=Outages)
    # On the control machine: the client hosts that get a share of the next run's searches.
    active_clients: list[str] = field(default_factory=list)
    # On the control machine: the Unix time at which a wait last found each host's work unfinished.
    unfinished_times: dict[str, float] = field(default_factory=dict)

    @property
    def result_directory(self) -> Path:
        return self.output_directory / self.run_name

    @property
    def cluster_url(self) -> str:
        """The first gateway that is not lost. No phase stops it."""
        return self.get_url("gateway", self.list_live_gateways()[0])

    def get_remaining_seconds(self) -> float:
        return self.start_time + self.time_limit_seconds - time.monotonic()

    def list_live_gateways(self) -> list[str]:
        """Returns the hosts whose gateway is not lost, or all of them if none is left."""
        hosts = [
            host for host in self.gateway_hosts if not self.outages.is_lost(self.get_url("gateway", host))
        ]
        return hosts or self.gateway_hosts

    def probe_gateway(self, host: str) -> None:
        url = self.get_url("gateway", host)
        try:
            fetch_json(url + "/healthz", timeout_s=PROBE_TIMEOUT_S)
            self.outages.record_probe(url, True)
        except REQUEST_ERRORS:
            self.outages.record_probe(url, False)

    def fetch_cluster_state(self) -> Any:
        self.probe_gateway(self.list_live_gateways()[0])
        state = fetch_json(self.cluster_url + "/v1/cluster")
        for node in state["nodes"]:
            self.outages.record_probe(node["name"], node["alive"])
        replicas = [replica for shard in state["shards"] for replica in shard["replicas"]]
        unverified_names = {replica["node"] for replica in replicas if replica["state"] != "verified"}
        for host in self.node_hosts:
            self.record_host_progress(host, self.get_node_name(host) not in unverified_names)
        return state

    def record_host_progress(self, host: str, is_finished: bool) -> bool:
        """Returns is_finished."""
        if not is_finished:
            self.unfinished_times[host] = time.time()
        return is_finished

    def list_hosts(self) -> list[str]:
        return list(
            dict.fromkeys([self.control_host, *self.gateway_hosts, *self.node_hosts, *self.client_hosts])
        )

    def get_address(self, service: str, host: str | None = None) -> str:
        return f"{host or self.host}:{self.base_port + SERVICES.index(service)}"

    def get_url(self, service: str, host: str | None = None) -> str:
        scheme = "https" if self.tls_directory and service in TLS_SERVICES else "http"
        return f"{scheme}://{self.get_address(service, host)}"

    def list_tls_options(self) -> list[str]:
        """For a server, or a command that acts as admin."""
        return [f"--tls-directory={self.tls_directory}"] if self.tls_directory else []

    @functools.cached_property
    def client_options(self) -> list[str]:
        """For the traffic, which has an API key as a customer's does. Creates that key."""
        if not self.tls_directory:
            return []
        key = fetch_json(
            self.cluster_url + "/v1/keys", {"name": f"fleet-{uuid.uuid4().hex}", "role": "admin"}
        )
        return [f"--ca-file={self.tls_directory / 'ca.crt'}", f"--api-key={key['secret']}"]

    def get_node_name(self, host: str | None = None) -> str:
        return f"node-{self.node_hosts.index(host or self.host)}"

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
        """Returns the cluster state, once it has passage_count passages, and only lost nodes are not verified."""

        def is_shard_verified(shard: Any) -> bool:
            return len(shard["replicas"]) == self.replicas and all(
                replica["state"] == "verified" or self.outages.is_lost(replica["node"])
                for replica in shard["replicas"]
            )

        def poll_state() -> Any:
            state = self.fetch_cluster_state()
            is_verified = (
                state["active_controller"] and sum(map(is_shard_verified, state["shards"])) == self.shards
            )
            return state if is_verified and state["passage_count"] >= passage_count else None

        return self.wait_until(
            poll_state, f"every replica is verified, with {passage_count} passages", 0.5, timeout_s
        )

    def write_result(self, name: str, result: dict[str, Any], is_printed: bool = True) -> None:
        temporary_path = self.result_directory / f"{name}.tmp"
        temporary_path.write_text(json.dumps(result))
        temporary_path.replace(self.result_directory / f"{name}.json")
        if is_printed:
            print(time.strftime("%H:%M:%S"), name, json.dumps(result), flush=True)

    def get_result_url(self, host: str, name: str) -> str:
        return f"{self.get_url('results', host)}/{Path(self.run_name, name)}.json"

    def poll_result(self, host: str, name: str) -> Any:
        """Returns None while that machine lacks the result. Raises RuntimeError if it has failed or is lost."""
        try:
            with contextlib.suppress(urllib.error.HTTPError):
                return fetch_json(self.get_result_url(host, name), timeout_s=2 * PROBE_TIMEOUT_S)
            self.outages.record_probe(host, True)
            failure = fetch_json(self.get_result_url(host, "failure.signal"), timeout_s=PROBE_TIMEOUT_S)
        except urllib.error.HTTPError:
            return None
        except REQUEST_ERRORS as error:
            self.outages.record_probe(host, False)
            if host != self.control_host and self.outages.is_lost(host):
                raise RuntimeError(
                    f"{host} has been unreachable for over {MAX_OUTAGE_S} s: {error}"
                ) from error
            return None
        raise RuntimeError(f"{host} has failed: {failure['error']}")

    def fetch_result(self, host: str, name: str, interval_s: float | None = None) -> Any:
        """Waits for poll_result. The control machine has timeouts of its own, so a wait for it needs none."""
        poll = functools.partial(self.poll_result, host, name)
        if host != self.control_host:
            return self.wait_until(poll, f"{host} has the result {name}", 0.5)
        # All machines together poll the control machine at most a hundred times a second.
        return self.wait_until(poll, name, interval_s or 0.2 + len(self.node_hosts) / 50, math.inf)

    def fetch_available_results(self, hosts: list[str], name: str) -> dict[str, Any]:
        """Returns the result of each machine that supplies it, so that a lost machine does not end the run."""
        results = {}

        def fetch_from_host(host: str) -> None:
            try:
                results[host] = self.fetch_result(host, name)
            except (TimeoutError, RuntimeError) as error:
                print(error, flush=True)

        map_concurrently(fetch_from_host, hosts)
        return {host: results[host] for host in hosts if host in results}

    def run_roles(
        self, run_control: Callable[["Machine"], None], run_server: Callable[["Machine"], None]
    ) -> None:
        """Runs this machine's parts of a step concurrently. run_server is for every role but control."""

        def run_part(part: Callable[["Machine"], None]) -> None:
            with self.signal_failure():
                part(self)

        parts = {run_control if role == "control" else run_server for role in self.roles}
        map_concurrently(run_part, parts)

    @contextlib.contextmanager
    def signal_failure(self) -> Iterator[None]:
        """An exception ends the other machines' waits for this one."""
        try:
            yield
        except BaseException as error:
            if not (self.result_directory / "failure.signal.json").exists():
                self.write_result("failure.signal", {"error": repr(error)})
            raise
