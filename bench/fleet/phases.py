"""The measure step: the control machine sends the traffic of each phase, and one other machine has its fault."""

import collections
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .loading import wait_for_layouts
from .machine import Machine, fetch_json, map_concurrently
from .traffic import make_run_command, read_intervals, run_traffic, summarize_step

STEADY_RUN_COUNT = 3
# Half a step without the fault, and two with it.
FAULT_STEP_COUNT = 2.5
# The capacity phase ends with the first rate at which fewer answers are full.
SATURATED_FULL_SHARE = 0.9
MAX_HOLD_SECONDS = 1800


def measure_capacity(machine: Machine, phase: str, _rate: int) -> dict[str, Any]:
    steps = []
    for rate in map(int, machine.rates.split(",")):
        step = run_traffic(machine, f"{phase}-{rate}", rate, 1)
        steps.append(summarize_step(step) | {"meets_objective": step["meets_objective"]})
        print(steps[-1], flush=True)
        if step["searches"]["full_share"] < SATURATED_FULL_SHARE:
            break
    return {
        "capacity_per_s": max((step["rate"] for step in steps if step["meets_objective"]), default=0),
        "max_full_per_s": max(step["full_per_s"] for step in steps),
        "is_saturated": steps[-1]["full_share"] < SATURATED_FULL_SHARE,
        "steps": steps,
    }


def choose_rate(machine: Machine, capacity: dict[str, Any]) -> int:
    """Returns the highest rate up to the target that met the objective, or failing that had no misses."""
    steps = [step for step in capacity["steps"] if step["rate"] <= machine.target_rate] or capacity["steps"][
        :1
    ]
    best = max(steps, key=lambda step: (step["meets_objective"], round(step["full_share"], 3), step["rate"]))
    return int(best["rate"])


def measure_steady(machine: Machine, phase: str, _rate: int) -> dict[str, Any]:
    names = [f"{phase}-{index + 1}" for index in range(STEADY_RUN_COUNT)]
    return {"steps": [summarize_step(run_traffic(machine, name, machine.target_rate, 1.5)) for name in names]}


def measure_writes(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    burst = [
        f"--burst-rate={machine.write_burst_rate}",
        f"--burst-duration={machine.step_seconds * FAULT_STEP_COUNT}",
    ]
    return summarize_step(run_traffic(machine, phase, rate, FAULT_STEP_COUNT, None, *burst))


def measure_storm(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    """The repair is held until every vector has drifted, and the traffic runs until every replica is verified."""
    stride = machine.storm_stride or machine.shards / machine.storm_shards
    shards = [int(index * stride) for index in range(machine.storm_shards)]
    routes = machine.wait_until_verified()["shards"]
    nodes = collections.Counter(replica["node"] for shard in shards for replica in routes[shard]["replicas"])
    unix_times: dict[str, float] = {}

    def send_faults(**fields: object) -> None:
        url = machine.cluster_url + "/v1/faults"
        map_concurrently(lambda shard: fetch_json(url, {"shard": shard, **fields}, MAX_HOLD_SECONDS), shards)

    def have_drifted() -> bool:
        states = fetch_json(machine.cluster_url + "/v1/cluster")["shards"]
        return all(
            replica["state"] != "verified" for shard in shards for replica in states[shard]["replicas"]
        )

    def drift_shards() -> None:
        unix_times["injection_start_s"] = time.time()
        try:
            send_faults(kind="weights", stored_fraction=1, hold_repair_seconds=MAX_HOLD_SECONDS)
            machine.wait_until(have_drifted, "the controller reports the drift")
        finally:
            unix_times["injection_end_s"] = time.time()
            send_faults(hold_repair_seconds=0)
        machine.wait_until_verified(timeout_s=2 * machine.timeout_seconds)
        unix_times["verified_s"] = time.time()
        time.sleep(machine.step_seconds / 4)  # Shows the return of the last replicas.

    step = run_traffic(machine, phase, rate, 1, drift_shards)
    offsets = {name: round(unix_s - step["start_unix_s"], 1) for name, unix_s in unix_times.items()}
    ends_s = [
        point["start_s"] + point["duration_s"] for point in step["timeline"] if point["searches"]["partial"]
    ]
    return (
        summarize_step(step)
        | offsets
        | {
            "drifted_shards": shards,
            "max_drifted_replicas_per_node": max(nodes.values()),
            "last_partial_s": max(ends_s, default=None),
            "full_after_injection_s": round(max(ends_s, default=0) - offsets["injection_end_s"], 1),
        }
    )


def run_with_fault(machine: Machine, phase: str, rate: float, gateway_hosts: list[str]) -> dict[str, Any]:
    """Signals when the fault is due, and fails unless its machine confirms it."""
    unix_times: dict[str, float] = {}

    def start_fault() -> None:
        machine.write_result(f"{phase}-start.signal", {"is_due": True}, is_printed=False)
        if phase in LOCAL_FAULTS:
            unix_times.update(machine.fetch_result(get_faulty_host(machine, phase), f"{phase}-fault.signal"))

    step = run_traffic(machine, phase, rate, FAULT_STEP_COUNT, start_fault, gateway_hosts=gateway_hosts)
    offsets = {name: round(unix_s - step["start_unix_s"], 1) for name, unix_s in unix_times.items()}
    return summarize_step(step) | offsets | {"start_unix_s": step["start_unix_s"]}


def measure_node_fault(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    return run_with_fault(machine, phase, rate, machine.gateway_hosts)


def measure_gateway_loss(machine: Machine, phase: str, rate: int) -> dict[str, Any]:
    """The lost gateway's share of the searches comes from a second client, which is not reported."""
    *surviving_hosts, lost_host = machine.gateway_hosts
    share = rate / len(machine.gateway_hosts)
    options = [f"--rate={share}", f"--duration={machine.step_seconds}", "--write-rate=0", "--check-count=0"]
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
    "slow-node": measure_node_fault,
    "gateway-loss": measure_gateway_loss,
    "loss": measure_node_fault,
    "external": measure_node_fault,  # The operator causes the fault, such as a network partition.
}
# The role whose last machine has the fault, and the fault.
LOCAL_FAULTS = {
    "slow-node": ("node", halve_cores),
    "gateway-loss": ("gateway", pause_process),
    "loss": ("node", pause_process),
}


def get_faulty_host(machine: Machine, phase: str) -> str:
    return (machine.node_hosts if LOCAL_FAULTS[phase][0] == "node" else machine.gateway_hosts)[-1]


def wait_until_healthy(machine: Machine) -> None:
    def wait_for_full_answer(host: str) -> None:
        url, body = machine.get_url("gateway", host) + "/v1/search", {"query": "agreement"}
        machine.wait_until(lambda: not fetch_json(url, body)["partial"], f"{host} gives a full answer")

    machine.wait_until_verified()
    map_concurrently(wait_for_full_answer, machine.gateway_hosts)
    wait_for_layouts(machine)


def send_phases(machine: Machine) -> None:
    """A phase that fails is reported, and does not cost the later ones their measurement."""
    rate = machine.fault_rate or machine.target_rate
    failed_phases = []
    # The other machines may still be restarting their servers.
    map_concurrently(lambda host: machine.fetch_result(host, "ready.signal"), machine.list_hosts())
    for phase in machine.phases:
        try:
            wait_until_healthy(machine)
            result = PHASES[phase](machine, phase, rate)
            if phase == "capacity" and not machine.fault_rate:
                rate = choose_rate(machine, result)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            result = {"error": repr(error)}
            failed_phases.append(phase)
        for moment in ("start", "end"):
            machine.write_result(f"{phase}-{moment}.signal", {"is_due": False}, is_printed=False)
        machine.write_result(phase, result)
    measured = {"intervals": read_intervals(machine), "failed_phases": failed_phases}
    machine.write_result("measured.signal", measured, is_printed=False)


def cause_faults(machine: Machine) -> None:
    for phase in machine.phases:
        if phase not in LOCAL_FAULTS or machine.host != get_faulty_host(machine, phase):
            continue
        if machine.fetch_result(machine.control_host, f"{phase}-start.signal", 0.1)["is_due"]:
            service, cause_fault = LOCAL_FAULTS[phase]
            with cause_fault(machine, service):
                machine.write_result(f"{phase}-fault.signal", {"fault_start_s": time.time()})
                machine.fetch_result(machine.control_host, f"{phase}-end.signal", 0.1)


def measure_phases(machine: Machine) -> None:
    machine.write_result("ready.signal", {"host": machine.host}, is_printed=False)
    tasks = [send_phases, cause_faults] if "control" in machine.roles else [cause_faults]
    map_concurrently(lambda task: task(machine), tasks)
