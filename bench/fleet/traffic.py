"""Runs `driftless bench run` on the control machine, and keeps the list of the measured intervals."""

import contextlib
import json
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from typing import Any

from .machine import Machine

CHECK_COUNT_PER_RUN = 150


def read_intervals(machine: Machine) -> dict[str, Any]:
    """Returns the start and the duration of the load and of each run, by name."""
    with contextlib.suppress(FileNotFoundError):
        return dict(json.loads((machine.result_directory / "intervals.signal.json").read_text()))
    return {}


def record_interval(machine: Machine, name: str, start_unix_s: float, duration_s: float) -> None:
    interval = {
        "start_unix_s": start_unix_s,
        "duration_s": duration_s,
        "has_answers": (machine.result_directory / f"{name}-answers.json").exists(),
    }
    machine.write_result("intervals.signal", read_intervals(machine) | {name: interval}, is_printed=False)


def summarize_step(step: dict[str, Any]) -> dict[str, Any]:
    fields = ("p50_ms", "p99_ms", "answered_p50_ms", "answered_p99_ms", "full_share", "full_per_s")
    misses = ("partial", "refused", "timeout", "error", "dropped")
    return {
        "rate": step["rate"],
        **{field: step["searches"][field] for field in (*fields, *misses)},
        "answered_p99_ms_by_window": [window["searches"]["answered_p99_ms"] for window in step["windows"]],
        "excluded_shards": step["excluded_shards"],
        "writes": {field: step["writes"][field] for field in ("full_per_s", "full_share", "answered_p99_ms")},
    }


def make_run_command(machine: Machine, gateway_hosts: Sequence[str], *options: object) -> list[str]:
    urls = ",".join(machine.get_url("gateway", host) for host in gateway_hosts)
    return machine.make_bench_command(
        "run", f"--model={machine.model}", f"--url={urls}", *options, *machine.run_options
    )


def run_traffic(
    machine: Machine,
    name: str,
    rate: float,
    step_count: float,
    during_traffic: Callable[[], object] | None = None,
    *options: str,
    gateway_hosts: Sequence[str] = (),
) -> Any:
    """Returns the report of the run's only step, and saves a sample of its answers for the check step.

    during_traffic is called after half a step of measured traffic, which continues at least until it returns.
    """
    warmup_s = machine.step_seconds / 5
    command = make_run_command(
        machine,
        gateway_hosts or machine.list_live_gateways(),
        f"--rate={rate}",
        f"--duration={step_count * machine.step_seconds}",
        f"--warmup={warmup_s}",
        f"--window={machine.step_seconds / 2}",
        f"--timeline-step={machine.step_seconds / 10}",
        "--extend-until-input",
        f"--query-seed={zlib.crc32(f'{machine.run_name}/{name}'.encode())}",
        f"--check-count={CHECK_COUNT_PER_RUN}",
        f"--answer-log={machine.result_directory}/{name}-answers.json",
        *options,
    )
    report_path = machine.result_directory / f"{name}-report.json"
    with (
        open(report_path, "w") as report,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=report, stderr=subprocess.PIPE, text=True
        ) as process,
    ):
        assert process.stderr is not None
        first_line = process.stderr.readline()
        try:
            if during_traffic and first_line == "sending traffic\n":
                time.sleep(warmup_s + machine.step_seconds / 2)
                during_traffic()
        finally:
            messages = first_line + process.communicate()[1]
    if process.returncode:
        print(messages, file=sys.stderr)
        raise subprocess.CalledProcessError(process.returncode, command)
    (step,) = json.loads(report_path.read_text())["steps"]
    record_interval(machine, name, step["start_unix_s"], step["duration_s"])
    return step
