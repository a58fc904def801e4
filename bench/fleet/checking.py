"""The check step: each node's machine checks every sampled answer against its part of the corpus."""

import collections
import json
import subprocess
from typing import Any

from .loading import measure_node_size, summarize_sizes
from .machine import Machine, map_concurrently
from .usage import compute_rates, describe_machine, summarize_interval


def check_part(machine: Machine, host: str, run_names: list[str]) -> Any:
    """Checks the part of the corpus that belongs to host."""
    log_options = []
    for name in run_names:
        path = machine.data_directory / f"{name}-answers.json"
        path.write_text(json.dumps(machine.fetch_result(machine.control_host, f"{name}-answers")))
        log_options.append(f"--answer-log={path}")
    part = [f"--part={machine.node_hosts.index(host)}", f"--part-count={len(machine.node_hosts)}"]
    command = machine.make_bench_command("check", f"--model={machine.model}", *log_options, *part)
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["check"]


def fetch_reports(machine: Machine, name: str, hosts: list[str]) -> dict[str, Any]:
    """Returns the result of each machine that supplies it, so that a lost machine does not void the run."""

    def fetch_report(host: str) -> Any:
        try:
            return machine.fetch_result(host, name)
        except (TimeoutError, RuntimeError) as error:
            print(error, flush=True)
            return None

    return {
        host: report
        for host, report in zip(hosts, map_concurrently(fetch_report, hosts), strict=True)
        if report
    }


def write_usage(machine: Machine, interval_names: list[str]) -> list[str]:
    """Returns the hosts that have reported."""
    reports = fetch_reports(machine, "usage.signal", machine.list_hosts())
    usage = {
        name: summarize_interval(machine, {host: report["rates"][name] for host, report in reports.items()})
        for name in interval_names
    }
    machines = collections.Counter(report["machine"] for report in reports.values())
    machine.write_result("usage", {"machines": machines, "intervals": usage}, is_printed=False)
    for name, summary in usage.items():
        cores = {role: summary[role]["median_busy_cores"] for role in ("control", "gateways", "nodes")}
        print(f"{name}: median busy cores {cores}", flush=True)
    return list(reports)


def check_runs(machine: Machine) -> None:
    measured = machine.fetch_result(machine.control_host, "measured.signal")
    intervals = measured["intervals"]
    run_names = [name for name, interval in intervals.items() if interval["has_answers"]]
    usage = {"machine": describe_machine(), "rates": compute_rates(machine, intervals)}
    machine.write_result("usage.signal", usage, is_printed=False)
    if "node" in machine.roles:
        report = {"size": measure_node_size(machine), "check": check_part(machine, machine.host, run_names)}
        machine.write_result("check.signal", report)
    if "control" not in machine.roles:
        return
    live_hosts = write_usage(machine, list(intervals))
    reports = fetch_reports(
        machine, "check.signal", [host for host in machine.node_hosts if host in live_hosts]
    )
    checks = [
        reports[host]["check"] if host in reports else check_part(machine, host, run_names)
        for host in machine.node_hosts
    ]
    errors = sorted({error for check in checks for error in check["examples"]})
    result = {
        "checked": min(check["checked"] for check in checks),
        "checked_by_run": dict(zip(run_names, checks[0]["checked_by_log"], strict=True)),
        "errors": errors,
        "failed_phases": measured["failed_phases"],
    }
    machine.write_result(
        "check", result | summarize_sizes(machine, [report["size"] for report in reports.values()])
    )
    if errors or measured["failed_phases"]:
        raise SystemExit(
            "an answer was wrong" if errors else f"these phases failed: {measured['failed_phases']}"
        )
