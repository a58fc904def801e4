"""The check step: the machines check every sampled answer against the whole corpus, part by part."""

import collections
import functools
import json
import subprocess
from typing import Any

from .loading import measure_node_size, summarize_sizes
from .machine import Machine, map_concurrently
from .resource_log import LOG_FILE_NAME, find_extremes
from .tasks import Task, distribute_tasks, execute_tasks
from .traffic import read_intervals
from .usage import compute_rates, describe_machine, summarize_interval

# Smaller parts balance unequal machines better, but each takes a second to start.
PART_PASSAGE_COUNT = 3_000_000


def list_checked_runs(intervals: dict[str, Any]) -> list[str]:
    return [name for name, interval in intervals.items() if interval["has_answers"]]


def check_part(machine: Machine, log_options: list[str], part_options: list[str]) -> Any:
    command = machine.make_bench_command("check", f"--model={machine.model}", *log_options, *part_options)
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["check"]


def execute_check(machine: Machine) -> None:
    intervals = machine.fetch_result(machine.control_host, "measured.signal")["intervals"]
    report_usage(machine, intervals)
    log_options = []
    for name in list_checked_runs(intervals):
        path = machine.data_directory / f"{name}-answers.json"
        path.write_text(json.dumps(machine.fetch_result(machine.control_host, f"{name}-answers", 0.5)))
        log_options.append(f"--answer-log={path}")
    execute_tasks(machine, "check", functools.partial(check_part, machine, log_options), 1)


def report_usage(machine: Machine, intervals: dict[str, Any]) -> None:
    report = {
        "machine": describe_machine(),
        "rates": compute_rates(machine, intervals),
        "size": measure_node_size(machine),
    }
    machine.write_result("usage.signal", report, is_printed=False)


def write_usage(machine: Machine, intervals: dict[str, Any]) -> dict[str, Any]:
    """Returns the fields that the machines' reports add to the check's result."""
    reports = machine.fetch_available_results(machine.list_hosts(), "usage.signal")
    usage = {
        name: summarize_interval(machine, {host: report["rates"][name] for host, report in reports.items()})
        for name in intervals
    }
    log_path = machine.output_directory / LOG_FILE_NAME
    for name, interval in intervals.items():
        usage[name]["nodes"]["extremes"] = find_extremes(log_path, machine.node_hosts, interval)
        usage[name]["gateways"]["extremes"] = find_extremes(log_path, machine.gateway_hosts, interval)
    rates_by_host = {host: report["rates"] for host, report in reports.items()}
    hosts = {"nodes": machine.node_hosts, "gateways": machine.gateway_hosts}
    details = {"hosts": hosts, "intervals": intervals, "rates_by_host": rates_by_host}
    machine.write_result("usage-by-host", details, is_printed=False)
    machines = collections.Counter(report["machine"] for report in reports.values())
    machine.write_result("usage", {"machines": machines, "intervals": usage}, is_printed=False)
    for name, summary in usage.items():
        cores = {
            role: summary[role]["median_busy_cores"] for role in ("control", "clients", "gateways", "nodes")
        }
        print(f"{name}: median busy cores {cores}", flush=True)
    lost_hosts = [host for host in machine.list_hosts() if host not in reports]
    return {"lost_hosts": lost_hosts} | summarize_sizes(
        machine, [report["size"] for report in reports.values()]
    )


def direct_usage(machine: Machine) -> None:
    intervals = read_intervals(machine)
    machine.write_result("measured.signal", {"intervals": intervals}, is_printed=False)
    if machine.roles == ["control"]:
        report_usage(machine, intervals)
    write_usage(machine, intervals)


def execute_usage(machine: Machine) -> None:
    report_usage(machine, machine.fetch_result(machine.control_host, "measured.signal")["intervals"])


def collect_usage(machine: Machine) -> None:
    """The part of the check step that needs no pass over the corpus."""
    machine.run_roles(direct_usage, execute_usage)


def list_failed_phases(machine: Machine) -> list[str]:
    paths = {phase: machine.result_directory / f"{phase}.json" for phase in machine.phases}
    return [
        phase
        for phase, path in paths.items()
        if not path.exists() or "failure" in json.loads(path.read_text())
    ]


def direct_check(machine: Machine) -> None:
    """Covers the runs that have ended, even if the measure step was aborted."""
    intervals = read_intervals(machine)
    if not (run_names := list_checked_runs(intervals)):
        raise RuntimeError(f"{machine.result_directory} has no answers to check")
    machine.write_result("measured.signal", {"intervals": intervals}, is_printed=False)
    if machine.roles == ["control"]:
        report_usage(machine, intervals)
    part_count = max(len(machine.node_hosts), machine.count // PART_PASSAGE_COUNT)
    tasks = [Task([f"--part={part}", f"--part-count={part_count}"], part) for part in range(part_count)]
    jobs = [lambda: write_usage(machine, intervals), lambda: distribute_tasks(machine, "check", tasks)]
    machine_fields, _ = map_concurrently(lambda job: job(), jobs)
    errors = sorted({error for task in tasks for error in task.result["examples"]})
    failed_phases = list_failed_phases(machine)
    result = {
        "checked": min(task.result["checked"] for task in tasks),
        "checked_by_run": dict(zip(run_names, tasks[0].result["checked_by_log"], strict=True)),
        "errors": errors,
        "failed_phases": failed_phases,
    }
    machine.write_result("check", result | machine_fields)
    if errors or failed_phases:
        raise SystemExit("an answer was wrong" if errors else f"these phases failed: {failed_phases}")


def check_runs(machine: Machine) -> None:
    machine.run_roles(direct_check, execute_check)
