"""The measure step: the control machine sends the traffic of each phase, and one other machine has its fault."""

import collections
import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .deployment import start_servers
from .loading import find_groups, wait_for_layouts
from .machine import PROBE_TIMEOUT_S, Machine, fetch_json, fetch_text, map_concurrently
from .traffic import (
    START_DELAY_S,
    make_run_command,
    publish_request,
    record_awaited_job,
    run_traffic,
    serve_requests,
    summarize_step,
)

STEADY_RUN_COUNT = 3
# Half a step without the fault, and two with it.
FAULT_STEP_COUNT = 2.5
# The capacity phase ends with the first rate at which fewer answers are full.
SATURATED_FULL_SHARE = 0.9
BISECTION_COUNT = 2
MIN_BISECTED_RATIO = 1.15
MAX_HOLD_SECONDS = 1800
GROUP_DRIFT_FRACTION = 0.3


def get_fault_step_count(machine: Machine) -> float:
    return machine.fault_seconds / machine.step_seconds if machine.fault_seconds else FAULT_STEP_COUNT


def measure_capacity(machine: Machine, phase: str, _rate: int) -> dict[str, Any]:
    """Raises the rate until the cluster saturates, and bisects the step to the first rate that misses."""
    steps: list[dict[str, Any]] = []
    failure: dict[str, str] = {}

    def summarize_steps() -> dict[str, Any]:
        return {
            "capacity_per_s": max((step["rate"] for step in steps if step["meets_objective"]), default=0),
            "max_full_per_s": max((step["full_per_s"] for step in steps), default=0),
            "is_saturated": any(step["full_share"] < SATURATED_FULL_SHARE for step in steps),
            "steps": steps,
        }

    def measure_rate(rate: int) -> None:
        try:
            step = run_traffic(machine, f"{phase}-{rate}", rate, 1)
        except subprocess.CalledProcessError as error:
            failure["failure"] = repr(error)
            return
        steps.append(summarize_step(step) | {"meets_objective": step["meets_objective"]})
        print(steps[-1], flush=True)
        steps.sort(key=lambda step: int(step["rate"]))
        machine.write_result(phase, summarize_steps() | {"failure": "incomplete"}, is_printed=False)

    rates = sorted(map(int, machine.rates.split(",")))
    # Cold caches and connections must not pass for saturation.
    run_traffic(machine, f"{phase}-warmup", rates[0], 0.5)
    for rate in rates:
        measure_rate(rate)
        if summarize_steps()["is_saturated"] or machine.get_remaining_seconds() <= 0:
            break
    for _ in range(BISECTION_COUNT):
        passed_rate = summarize_steps()["capacity_per_s"]
        missed_rate = min((step["rate"] for step in steps if step["rate"] > passed_rate), default=0)
        is_due = 0 < passed_rate < machine.target_rate and missed_rate > passed_rate * MIN_BISECTED_RATIO
        if is_due and machine.get_remaining_seconds() > 0:
            measure_rate((passed_rate + missed_rate) // 2)
    return summarize_steps() | failure


def choose_rate(machine: Machine, capacity: dict[str, Any]) -> int:
    """Returns the highest rate up to the target that met the objective, or failing that had no misses."""
    steps = [step for step in capacity["steps"] if step["rate"] <= machine.target_rate] or capacity["steps"][
        :1
    ]
    best = max(steps, key=lambda step: (step["meets_objective"], round(step["full_share"], 3), step["rate"]))
    return int(best["rate"])


def measure_steady(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    names = [f"{phase}-{index + 1}" for index in range(STEADY_RUN_COUNT)]
    return {"steps": [summarize_step(run_traffic(machine, name, rate, 1.5)) for name in names]}


def measure_writes(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    step_count = get_fault_step_count(machine)
    burst = [
        f"--burst-rate={machine.write_burst_rate}",
        f"--burst-duration={machine.step_seconds * step_count}",
    ]
    return summarize_step(run_traffic(machine, phase, rate, step_count, None, *burst))


def list_verified_shards(routes: list[Any]) -> list[Any]:
    """An injection needs every replica of its shard."""
    return [route for route in routes if all(replica["state"] == "verified" for replica in route["replicas"])]


def measure_storm(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    candidates = [route["shard"] for route in list_verified_shards(machine.fetch_cluster_state()["shards"])]
    stride = machine.storm_stride or len(candidates) / machine.storm_shards
    if len(candidates) <= max(int((machine.storm_shards - 1) * stride), machine.storm_shards - 1):
        raise RuntimeError(
            f"{len(candidates)} verified shards are too few for --storm-shards and --storm-stride"
        )
    shards = [candidates[int(index * stride)] for index in range(machine.storm_shards)]
    return measure_drift(machine, phase, rate, shards, 1)


def measure_group_drift(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    if not (groups := find_groups(list_verified_shards(machine.fetch_cluster_state()["shards"]))):
        raise RuntimeError("no shard is verified")
    return measure_drift(machine, phase, rate, max(groups.values(), key=len), GROUP_DRIFT_FRACTION)


def measure_drift(
    machine: Machine, phase: str, rate: int, shards: list[int], fraction: float
) -> dict[str, Any]:
    """The repair is held until fraction of the vectors have drifted. The traffic runs until all are verified."""
    routes = machine.fetch_cluster_state()["shards"]
    nodes = collections.Counter(replica["node"] for shard in shards for replica in routes[shard]["replicas"])
    unix_times: dict[str, float] = {}
    failure: dict[str, str] = {}

    def get_timeout_s() -> float:
        return max(machine.step_seconds, min(MAX_HOLD_SECONDS, machine.get_remaining_seconds()))

    def send_faults(**fields: object) -> None:
        url = machine.cluster_url + "/v1/faults"
        map_concurrently(lambda shard: fetch_json(url, {"shard": shard, **fields}, get_timeout_s()), shards)

    def have_drifted() -> bool:
        states = machine.fetch_cluster_state()["shards"]
        return all(
            replica["state"] != "verified" for shard in shards for replica in states[shard]["replicas"]
        )

    def drift_shards() -> None:
        unix_times["injection_start_s"] = time.time()
        try:
            send_faults(
                kind="weights",
                stored_fraction=fraction,
                perturb_stored=True,
                hold_repair_seconds=MAX_HOLD_SECONDS,
            )
            machine.wait_until(have_drifted, "the controller reports the drift")
        finally:
            unix_times["injection_end_s"] = time.time()
            send_faults(hold_repair_seconds=0)
        machine.wait_until_verified(timeout_s=get_timeout_s())
        unix_times["verified_s"] = time.time()
        hosts = [host for host in machine.node_hosts if machine.get_node_name(host) in nodes]
        record_awaited_job(machine, f"{phase}-repair", unix_times["injection_end_s"], hosts)
        time.sleep(machine.step_seconds / 4)  # Shows the return of the last replicas.

    def try_drifting_shards() -> None:
        """After a failure or a timeout, the traffic until then is still reported and checked."""
        try:
            drift_shards()
        except OSError as error:
            failure["failure"] = repr(error)

    step = run_traffic(machine, phase, rate, 1, try_drifting_shards)
    offsets = {name: round(unix_s - step["start_unix_s"], 1) for name, unix_s in unix_times.items()}
    ends_s = [
        point["start_s"] + point["duration_s"] for point in step["timeline"] if point["searches"]["partial"]
    ]
    # After a failure, the last partial answer marks only the end of the traffic.
    recovery_s = None if failure else round(max(ends_s, default=0) - offsets["injection_end_s"], 1)
    return (
        summarize_step(step)
        | offsets
        | failure
        | {
            "drifted_shards": shards,
            "max_drifted_replicas_per_node": max(nodes.values()),
            "last_partial_s": max(ends_s, default=None),
            "full_after_injection_s": recovery_s,
        }
    )


def wait_for_restarted_node(machine: Machine) -> None:
    time.sleep(2)  # Exceeds the controller's failure timeout, so the state is not that of the old process.
    machine.wait_until_verified()


def run_with_fault(machine: Machine, phase: str, rate: float, gateway_hosts: list[str]) -> dict[str, Any]:
    """Signals when the fault is due, and fails unless its machine confirms it."""
    unix_times: dict[str, float] = {}

    def start_fault() -> None:
        machine.write_result(f"{phase}-start.signal", {"is_due": True}, is_printed=False)
        if phase in LOCAL_FAULTS:
            unix_times.update(machine.fetch_result(get_faulty_host(machine, phase), f"{phase}-fault.signal"))
        if phase == "crash":
            wait_for_restarted_node(machine)
            unix_times["verified_s"] = time.time()
            time.sleep(machine.step_seconds)  # Shows the node's first searches.

    step_count = get_fault_step_count(machine)
    step = run_traffic(machine, phase, rate, step_count, start_fault, gateway_hosts=gateway_hosts)
    offsets = {name: round(unix_s - step["start_unix_s"], 1) for name, unix_s in unix_times.items()}
    return summarize_step(step) | offsets | {"start_unix_s": step["start_unix_s"]}


def measure_node_fault(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    return run_with_fault(machine, phase, rate, machine.list_live_gateways())


def measure_gateway_loss(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    """The lost gateway's share of the searches comes from a second client, which is not reported."""
    lost_host = get_faulty_host(machine, phase)
    surviving_hosts = [host for host in machine.list_live_gateways() if host != lost_host]
    share = rate / (len(surviving_hosts) + 1)
    duration_s = machine.step_seconds + (START_DELAY_S if machine.active_clients else 0)
    options = [f"--rate={share}", f"--duration={duration_s}", "--write-rate=0", "--check-count=0"]
    with subprocess.Popen(make_run_command(machine, [lost_host], *options), stdout=subprocess.DEVNULL):
        return run_with_fault(machine, phase, rate - share, surviving_hosts)


@contextlib.contextmanager
def pause_process(machine: Machine, service: str) -> Iterator[None]:
    """The process stops without closing a connection."""
    machine.signal_process(service, signal.SIGSTOP)
    try:
        yield
    finally:
        machine.signal_process(service, signal.SIGCONT)


@contextlib.contextmanager
def kill_and_restart(machine: Machine, service: str) -> Iterator[None]:
    machine.stop_process(service)
    start_servers(machine)
    yield


@contextlib.contextmanager
def halve_cores(machine: Machine, service: str) -> Iterator[None]:
    def set_cores(cores: list[int]) -> None:
        for thread in Path(f"/proc/{machine.find_pid(service)}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)

    all_cores = sorted(os.sched_getaffinity(0))
    set_cores(all_cores[: max(1, len(all_cores) // 2)])
    try:
        yield
    finally:
        set_cores(all_cores)


PHASES: dict[str, Callable[[Machine, str, int], dict[str, Any]]] = {
    "capacity": measure_capacity,
    "steady": measure_steady,
    "writes": measure_writes,
    "storm": measure_storm,
    "group-drift": measure_group_drift,
    "slow-node": measure_node_fault,
    "gateway-loss": measure_gateway_loss,
    "loss": measure_node_fault,
    "crash": measure_node_fault,
    "external": measure_node_fault,  # The operator causes the fault, such as a network partition.
}
# The role whose last machine has the fault, and the fault.
LOCAL_FAULTS = {
    "slow-node": ("node", halve_cores),
    "gateway-loss": ("gateway", pause_process),
    "loss": ("node", pause_process),
    "crash": ("node", kill_and_restart),
}


def get_faulty_host(machine: Machine, phase: str) -> str:
    return (machine.node_hosts if LOCAL_FAULTS[phase][0] == "node" else machine.gateway_hosts)[-1]


def wait_until_healthy(machine: Machine, timeout_s: float) -> None:
    def is_full_or_lost(host: str) -> bool:
        machine.probe_gateway(host)
        url, body = machine.get_url("gateway", host) + "/v1/search", {"query": "agreement"}
        return (
            host not in machine.list_live_gateways() or not fetch_json(url, body, PROBE_TIMEOUT_S)["partial"]
        )

    def wait_for_full_answer(host: str) -> None:
        machine.wait_until(lambda: is_full_or_lost(host), f"{host} gives a full answer", timeout_s=timeout_s)

    def wait_for_sample(host: str) -> None:
        url = machine.get_url("gateway", host) + "/metrics"
        pattern = r"\ndriftless_search_sample_loading [1-9]"
        machine.wait_until(
            lambda: machine.record_host_progress(host, not re.search(pattern, fetch_text(url))),
            f"{host} has loaded its sample",
            1,
            timeout_s,
        )

    machine.wait_until_verified(timeout_s=timeout_s)
    map_concurrently(wait_for_full_answer, machine.gateway_hosts)
    wait_for_layouts(machine, timeout_s)
    map_concurrently(wait_for_sample, machine.list_live_gateways())


def record_start(machine: Machine) -> None:
    """Records how long the servers, which this command has started on their data, took to become healthy."""
    start_unix_s = time.time() - (time.monotonic() - machine.start_time)
    record_awaited_job(machine, "start", start_unix_s, machine.node_hosts)
    nodes_end_unix_s = max(machine.unfinished_times.get(host, start_unix_s) for host in machine.node_hosts)
    record_awaited_job(machine, "sample", nodes_end_unix_s, machine.gateway_hosts)


def send_phases(machine: Machine) -> None:
    """A phase that fails is reported, and does not cost the later ones their measurement."""
    rate = machine.fault_rate or machine.target_rate
    health_timeout_s = machine.timeout_seconds
    # The other machines may still be restarting their servers.
    ready_hosts = machine.fetch_available_results(machine.list_hosts(), "ready.signal")
    machine.active_clients[:] = [host for host in ready_hosts if host in machine.client_hosts]
    for index, phase in enumerate(machine.phases):
        result: dict[str, Any] = {}
        try:
            wait_until_healthy(machine, max(1, min(health_timeout_s, machine.get_remaining_seconds())))
            if index == 0 and "start" in machine.steps and "load" not in machine.steps:
                record_start(machine)
        except TimeoutError as error:
            result["unhealthy_at_start"] = repr(error)
            health_timeout_s = machine.step_seconds  # The cause probably persists.
        try:
            if machine.get_remaining_seconds() <= 0:
                raise TimeoutError(f"--time-limit-seconds={machine.time_limit_seconds} has passed")
            result |= PHASES[phase](machine, phase, rate)
            if phase == "capacity" and result["steps"] and not machine.fault_rate:
                rate = choose_rate(machine, result)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            result["failure"] = repr(error)
        for moment in ("start", "end"):
            machine.write_result(f"{phase}-{moment}.signal", {"is_due": False}, is_printed=False)
        machine.write_result(phase, result)


def direct_phases(machine: Machine) -> None:
    try:
        send_phases(machine)
    finally:
        machine.active_clients.clear()
        publish_request(machine, is_finished=True)


def cause_faults(machine: Machine) -> None:
    for phase in machine.phases:
        if phase not in LOCAL_FAULTS or machine.host != get_faulty_host(machine, phase):
            continue
        if machine.fetch_result(machine.control_host, f"{phase}-start.signal", 0.1)["is_due"]:
            service, cause_fault = LOCAL_FAULTS[phase]
            with cause_fault(machine, service):
                machine.write_result(f"{phase}-fault.signal", {"fault_start_s": time.time()})
                machine.fetch_result(machine.control_host, f"{phase}-end.signal", 0.1)


def execute_phases(machine: Machine) -> None:
    jobs = [cause_faults, serve_requests] if "client" in machine.roles else [cause_faults]
    map_concurrently(lambda job: job(machine), jobs)


def measure_phases(machine: Machine) -> None:
    if {"control", "client"} & set(machine.roles):
        machine.wait_until(lambda: machine.client_options is not None, "the traffic has an API key")
    machine.write_result("ready.signal", {"host": machine.host}, is_printed=False)
    machine.run_roles(direct_phases, execute_phases)
