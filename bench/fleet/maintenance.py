"""The steps that measure searches, at --target-rate, during a repair, an upgrade or a rolling restart."""

import json
import signal
import subprocess
import time
from typing import Any

from .deployment import start_servers
from .machine import Machine, fetch_json
from .phases import measure_storm, wait_for_restarted_node
from .traffic import make_run_command, run_traffic, summarize_step


def run_custom_traffic(machine: Machine) -> None:
    """Runs `bench run` with nothing but --run-options."""
    if "control" in machine.roles:
        output = subprocess.run(
            make_run_command(machine, machine.gateway_hosts), stdout=subprocess.PIPE, check=True
        )
        report = json.loads(output.stdout)
        machine.write_result("run-report", report, is_printed=False)
        machine.write_result(
            "run", {"steps": list(map(summarize_step, report["steps"])), "check": report.get("check")}
        )


def measure_storm_alone(machine: Machine) -> None:
    if "control" in machine.roles:
        machine.write_result("storm", measure_storm(machine, "storm", machine.target_rate))


def measure_upgrade(machine: Machine) -> None:
    """The result's progress has a row of elapsed seconds, reported progress and remaining seconds per poll."""
    url = machine.cluster_url
    progress: list[tuple[Any, ...]] = []

    def upgrade_model() -> None:
        start_time = time.monotonic()
        command = [machine.driftless, "space", "upgrade", f"--model={machine.upgrade_model}", f"--url={url}"]
        subprocess.run(command + machine.list_tls_options(), check=True)
        while upgrade := fetch_json(url + "/v1/cluster")["upgrade"]:
            elapsed_s = round(time.monotonic() - start_time)
            progress.append((elapsed_s, round(upgrade["progress"], 3), upgrade["remaining_seconds"]))
            time.sleep(5)

    if "control" in machine.roles:
        step = run_traffic(machine, "upgrade", machine.target_rate, 1, upgrade_model)
        machine.write_result("upgrade", summarize_step(step) | {"progress": progress})


def restart_node(machine: Machine) -> None:
    """Restarts the node when it is signalled, and reports when every replica is verified again."""
    machine.fetch_result(machine.control_host, f"restart-{machine.get_node_name()}.signal")
    start_time = time.time()
    machine.stop_process("node", signal.SIGTERM)
    start_servers(machine)
    wait_for_restarted_node(machine)
    machine.write_result(
        "restarted.signal", {"start_unix_s": start_time, "seconds": round(time.time() - start_time, 1)}
    )


def measure_rolling_restart(machine: Machine) -> None:
    restarts = []

    def restart_nodes() -> None:
        for index, host in enumerate(machine.node_hosts):
            machine.write_result(f"restart-node-{index}.signal", {"is_due": True}, is_printed=False)
            restarts.append(machine.fetch_result(host, "restarted.signal"))

    if "control" in machine.roles:
        step = run_traffic(machine, "restart", machine.target_rate, 1, restart_nodes)
        intervals = [
            (round(item["start_unix_s"] - step["start_unix_s"]), item["seconds"]) for item in restarts
        ]
        machine.write_result("restart", summarize_step(step) | {"start_and_duration_s": intervals})
    elif "node" in machine.roles:
        restart_node(machine)
