"""The steps that send traffic, inject the faults and check the answers."""

import json
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .deployment import measure_node_size
from .machine import Machine, fetch_json

PHASES = ("capacity", "storm", "loss")
MAINTENANCE_PHASES = ("upgrade", "restart")
CHECK_COUNT_PER_PHASE = 400
STORM_STEP_COUNT = 9
LOSS_STEP_COUNT = 3


def summarize_step(step: dict[str, Any]) -> dict[str, Any]:
    fields = ("p50_ms", "p99_ms", "full_share", "partial", "refused", "timeout", "error", "dropped")
    return {
        "rate": step["rate"],
        **{field: step["searches"][field] for field in fields},
        "answered_p99_ms_by_window": [window["searches"]["answered_p99_ms"] for window in step["windows"]],
        "excluded_shards": step["excluded_shards"],
    }


def run_traffic(
    machine: Machine, name: str, options: list[str], inject_fault: Callable[[], None] | None = None
) -> Any:
    """Returns the report of `bench run`. The fault begins about half a step after the warm-up."""
    urls = ",".join(machine.get_url("gateway", host) for host in machine.gateway_hosts)
    command = machine.make_bench_command(
        "run", f"--model={machine.model}", f"--url={urls}", *options, *machine.run_options
    )
    report_path = machine.output_directory / f"{name}-report.json"
    with open(report_path, "w") as report, subprocess.Popen(command, stdout=report) as process:
        if inject_fault:
            time.sleep(machine.step_seconds)
            inject_fault()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return json.loads(report_path.read_text())


def run_phase(
    machine: Machine,
    phase: str,
    rates: object,
    step_count: int,
    inject_fault: Callable[[], None] | None = None,
) -> Any:
    options = [
        f"--rate={rates}",
        f"--duration={step_count * machine.step_seconds}",
        f"--warmup={machine.step_seconds / 2}",
        "--window=5",
        "--timeline-step=1",
        f"--query-seed={(*PHASES, *MAINTENANCE_PHASES).index(phase) + 1}",
        f"--check-count={CHECK_COUNT_PER_PHASE}",
        f"--answer-log={machine.output_directory}/{phase}-answers.json",
    ]
    return run_traffic(machine, phase, options, inject_fault)["steps"]


def measure_storm(machine: Machine, rate: int) -> None:
    times: dict[str, float] = {}

    def drift_shard(index: int) -> None:
        fault = {
            "kind": "weights",
            "shard": index * machine.shards // machine.storm_shards,
            "stored_fraction": 1,
        }
        fetch_json(
            machine.get_url("gateway", machine.gateway_hosts[0]) + "/v1/faults",
            fault,
            machine.timeout_seconds,
        )

    def drift_shards() -> None:
        times["injection_start_s"] = time.time()
        with ThreadPoolExecutor(machine.storm_shards) as executor:
            list(executor.map(drift_shard, range(machine.storm_shards)))
        times["injection_end_s"] = time.time()
        machine.wait_until_verified(0)
        times["verified_s"] = time.time()

    (step,) = run_phase(machine, "storm", rate, STORM_STEP_COUNT, drift_shards)
    offsets = {name: round(unix_s - step["start_unix_s"], 1) for name, unix_s in times.items()}
    partial_ends = [
        point["start_s"] + point["duration_s"] for point in step["timeline"] if point["searches"]["partial"]
    ]
    machine.write_result(
        "storm", summarize_step(step) | offsets | {"last_partial_s": max(partial_ends, default=None)}
    )


def measure_phases(machine: Machine) -> None:
    """The last node host is the one that is lost: its node stops without closing a connection."""
    if "control" in machine.roles:
        steps = run_phase(machine, "capacity", machine.rates, 1)
        capacity = max((step["rate"] for step in steps if step["meets_objective"]), default=0)
        machine.write_result(
            "capacity", {"capacity_per_s": capacity, "steps": list(map(summarize_step, steps))}
        )
        rate = capacity or steps[0]["rate"]
        measure_storm(machine, rate)
        machine.wait_until_verified(machine.count)
        (step,) = run_phase(
            machine,
            "loss",
            rate,
            LOSS_STEP_COUNT,
            lambda: machine.write_result("loss-start", {"unix_s": time.time()}),
        )
        machine.write_result("loss", summarize_step(step))
    elif "node" in machine.roles and machine.host == machine.node_hosts[-1]:
        machine.fetch_result(machine.control_host, "loss-start")
        machine.signal_process("node", signal.SIGSTOP)


def run_custom_traffic(machine: Machine) -> None:
    if "control" in machine.roles:
        report = run_traffic(machine, "run", [])
        machine.write_result(
            "run", {"steps": list(map(summarize_step, report["steps"])), "check": report.get("check")}
        )


def check_part(machine: Machine, phase: str) -> Any:
    log_path = machine.data_directory / f"{phase}-answers.json"
    log_path.write_text(json.dumps(machine.fetch_result(machine.control_host, f"{phase}-answers")))
    part = [f"--part={machine.node_hosts.index(machine.host)}", f"--part-count={len(machine.node_hosts)}"]
    command = machine.make_bench_command(
        "check", f"--model={machine.model}", f"--answer-log={log_path}", *part
    )
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["check"]


def check_answers(machine: Machine) -> None:
    """Each node's machine checks every sampled answer against its part of the corpus."""
    if "node" in machine.roles:
        machine.fetch_result(machine.control_host, "loss")
        machine.write_result(
            "node", {**measure_node_size(machine), "checks": [check_part(machine, phase) for phase in PHASES]}
        )
    if "control" in machine.roles:
        nodes = [machine.fetch_result(host, "node") for host in machine.node_hosts]
        errors = sorted({error for node in nodes for check in node["checks"] for error in check["examples"]})
        sizes = {
            f"{field}_per_passage": round(
                sum(node[field] for node in nodes) / machine.count / machine.replicas
            )
            for field in ("memory_bytes", "disk_bytes")
        }
        checked_count = min(sum(check["checked"] for check in node["checks"]) for node in nodes)
        machine.write_result("check", {"checked": checked_count, "errors": errors, **sizes})
        if errors:
            raise SystemExit("an answer was wrong")
