"""Runs `driftless bench run` on the control and client machines, and keeps the list of the measured intervals."""

import contextlib
import itertools
import json
import math
import os
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .machine import REQUEST_ERRORS, Machine, fetch_text, map_concurrently

CHECK_COUNT_PER_RUN = 150
# From a request to its start time: the clients must poll it, and load the passage files and the model.
START_DELAY_S = 5
CLIENT_POLL_INTERVAL_S = 0.1
# From the end of the traffic, for a client's search log.
CLIENT_TIMEOUT_S = 30
TRAFFIC_END_LINE = "reading search logs\n"


def read_intervals(machine: Machine) -> dict[str, Any]:
    """Returns the start and the duration of the load and of each run, by name."""
    with contextlib.suppress(FileNotFoundError):
        return dict(json.loads((machine.result_directory / "intervals.signal.json").read_text()))
    return {}


def record_interval(
    machine: Machine, name: str, start_unix_s: float, duration_s: float, **fields: object
) -> None:
    interval = fields | {
        "start_unix_s": start_unix_s,
        "duration_s": duration_s,
        "has_answers": (machine.result_directory / f"{name}-answers.json").exists(),
    }
    machine.write_result("intervals.signal", read_intervals(machine) | {name: interval}, is_printed=False)


def record_job(machine: Machine, name: str, start_unix_s: float, finish_times: dict[str, float]) -> None:
    """Records work that each host finishes at its own Unix time. The interval ends when 90% of the hosts have."""
    seconds = {host: round(max(0, unix_s - start_unix_s), 1) for host, unix_s in finish_times.items()}
    duration_s = sorted(seconds.values())[math.ceil(0.9 * len(seconds)) - 1]
    record_interval(machine, name, start_unix_s, duration_s, finish_s_by_host=seconds)


def record_awaited_job(machine: Machine, name: str, start_unix_s: float, hosts: list[str]) -> None:
    """For work whose end the control machine has just waited for."""
    record_job(machine, name, start_unix_s, {host: machine.unfinished_times.get(host, 0) for host in hosts})


def summarize_step(step: dict[str, Any]) -> dict[str, Any]:
    fields = ("p50_ms", "p99_ms", "answered_p50_ms", "answered_p99_ms", "full_share", "full_per_s")
    misses = ("partial", "refused", "timeout", "error", "dropped")
    return {
        **{
            field: step[field]
            for field in ("rate", "generator_count", "failed_clients", "latency_parts")
            if field in step
        },
        **{field: step["searches"][field] for field in (*fields, *misses)},
        "answered_p99_ms_by_window": [window["searches"]["answered_p99_ms"] for window in step["windows"]],
        "excluded_shards": step["excluded_shards"],
        "writes": {field: step["writes"][field] for field in ("full_per_s", "full_share", "answered_p99_ms")},
    }


def make_run_command(machine: Machine, gateway_hosts: Sequence[str], *options: object) -> list[str]:
    urls = ",".join(machine.get_url("gateway", host) for host in gateway_hosts)
    return machine.make_bench_command(
        "run",
        f"--model={machine.model}",
        f"--url={urls}",
        *machine.client_options,
        *options,
        *machine.run_options,
    )


def make_seed_option(machine: Machine, name: str) -> str:
    return f"--query-seed={zlib.crc32(f'{machine.run_name}/{name}'.encode())}"


def publish_request(machine: Machine, is_finished: bool = False, **parameters: object) -> None:
    """The clients send the searches that parameters describe, until the next request replaces this one."""
    machine.write_result("traffic.signal", {"is_finished": is_finished, **parameters}, is_printed=False)


def wait_for_next_request(machine: Machine, previous_request: Any) -> Any:
    def poll_request() -> Any:
        request = machine.poll_result(machine.control_host, "traffic.signal")
        return None if request == previous_request else request

    return machine.wait_until(poll_request, "the next traffic request", CLIENT_POLL_INTERVAL_S, math.inf)


def send_client_share(machine: Machine, request: Any) -> None:
    """Sends searches until request is replaced, and then publishes their log, or the error."""
    name, window_s = Path(request["name"]).name, machine.step_seconds / 10
    command = make_run_command(
        machine,
        [host for host in machine.gateway_hosts if host in request["gateways"]],
        f"--rate={float(request['rate'])}",
        f"--start-time={float(request['start_unix_s'])}",
        *("--warmup=0", f"--duration={window_s}", f"--window={window_s}", "--extend-until-input"),
        *(
            "--write-rate=0",
            "--check-count=0",
            "--answer-log=" + str(machine.data_directory / "no-answers.json"),
        ),
        make_seed_option(machine, f"{name}/{machine.host}"),
        f"--search-log={machine.result_directory}/{name}-searches.json",
    )
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        wait_for_next_request(machine, request)
        output, messages = process.communicate()
    if process.returncode:
        result = {"error": f"bench run exited with code {process.returncode}: {messages[-500:]}"}
    else:
        report = json.loads(output)
        (step,) = report["steps"]
        result = {field: step[field] for field in ("start_unix_s", "duration_s", "searches")}
        result["request_errors"] = report["request_errors"]
    machine.write_result(f"{name}-client.signal", result, is_printed=False)


def serve_requests(machine: Machine) -> None:
    request = None
    while not (request := wait_for_next_request(machine, request))["is_finished"]:
        if machine.host in request.get("clients", []):
            send_client_share(machine, request)


def fetch_search_log(machine: Machine, name: str, host: str) -> dict[str, Any]:
    """Returns the client's result with the path of its log. A client that is silent gets no further share."""
    try:
        result: dict[str, Any] = machine.wait_until(
            lambda: machine.poll_result(host, f"{name}-client.signal"),
            f"{host} has the searches of {name}",
            timeout_s=CLIENT_TIMEOUT_S,
        )
        if "error" not in result:
            path = machine.data_directory / f"searches-{host}.json"
            path.write_text(fetch_text(machine.get_result_url(host, f"{name}-searches")))
            result["path"] = str(path)
        return result
    except (*REQUEST_ERRORS, RuntimeError) as error:
        machine.active_clients.remove(host)
        return {"error": repr(error)}


def describe_client_failures(step: dict[str, Any], results: dict[str, Any]) -> dict[str, str]:
    """Returns the reason for each client whose share of step is missing or incomplete."""
    failures = {}
    for host, result in results.items():
        if "error" in result:
            failures[host] = result["error"]
        elif (delay_s := result["start_unix_s"] - step["start_unix_s"]) > 0:
            failures[host] = f"started {delay_s:.2f} s after the measured interval began"
    return failures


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
    The active clients share rate with this machine, and send until its traffic has ended.
    """
    warmup_s = machine.step_seconds / 5
    clients = list(machine.active_clients)
    gateways = gateway_hosts or machine.list_live_gateways()
    share = rate / (len(clients) + 1)
    start_unix_s = time.time() + (START_DELAY_S if clients else 0)
    command = make_run_command(
        machine,
        gateways,
        f"--rate={share}",
        f"--start-time={start_unix_s}",
        f"--duration={step_count * machine.step_seconds}",
        f"--warmup={warmup_s}",
        f"--window={machine.step_seconds / 2}",
        f"--timeline-step={machine.step_seconds / 10}",
        "--extend-until-input",
        "--merge-search-logs",
        make_seed_option(machine, name),
        f"--check-count={CHECK_COUNT_PER_RUN}",
        f"--answer-log={machine.result_directory}/{name}-answers.json",
        *options,
    )
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        assert process.stdin is not None and process.stderr is not None
        log_paths = []
        try:
            publish_request(
                machine, name=name, rate=share, gateways=gateways, clients=clients, start_unix_s=start_unix_s
            )
            messages = process.stderr.readline()
            if during_traffic and messages == "sending traffic\n":
                time.sleep(warmup_s + machine.step_seconds / 2)
                during_traffic()
            with contextlib.suppress(BrokenPipeError):
                os.write(process.stdin.fileno(), b"\n")  # Ends the extension of the step.
            messages += "".join(itertools.takewhile(lambda line: line != TRAFFIC_END_LINE, process.stderr))
            publish_request(machine)
            fetched = map_concurrently(lambda host: fetch_search_log(machine, name, host), clients)
            log_paths = [result.pop("path") for result in fetched if "path" in result]
        finally:
            publish_request(machine)
            output, last_messages = process.communicate("\n".join(log_paths))
    if process.returncode:
        print(messages + last_messages, file=sys.stderr)
        raise subprocess.CalledProcessError(process.returncode, command)
    report = json.loads(output)
    report["clients"] = dict(zip(clients, fetched, strict=True))
    (step,) = report["steps"]
    failures = describe_client_failures(step, report["clients"])
    step |= {"rate": round(rate), "generator_count": len(clients) + 1, "failed_clients": failures}
    step["meets_objective"] &= not failures
    machine.write_result(f"{name}-report", report, is_printed=False)
    record_interval(machine, name, step["start_unix_s"], step["duration_s"])
    return step
