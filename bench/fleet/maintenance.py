"""The steps that measure searches, at the last of --rates, during a repair, an upgrade or a rolling restart."""

import signal
import subprocess
import time
from typing import Any

from .deployment import start_roles
from .machine import Machine, fetch_json
from .measurement import STORM_STEP_COUNT, measure_storm, run_phase, summarize_step


def get_rate(machine: Machine) -> int:
    return int(machine.rates.rpartition(",")[2])


def measure_storm_alone(machine: Machine) -> None:
    if "control" in machine.roles:
        measure_storm(machine, get_rate(machine))


def measure_upgrade(machine: Machine) -> None:
    """The result's progress has a row of elapsed seconds, reported progress and remaining seconds per poll."""
    url = machine.get_url("gateway", machine.gateway_hosts[0])
    progress: list[tuple[Any, ...]] = []

    def upgrade_model() -> None:
        start_time = time.monotonic()
        command = [machine.driftless, "space", "upgrade", f"--model={machine.upgrade_model}", f"--url={url}"]
        subprocess.run(command, check=True)
        while upgrade := fetch_json(url + "/v1/cluster")["upgrade"]:
            elapsed_s = round(time.monotonic() - start_time)
            progress.append((elapsed_s, round(upgrade["progress"], 3), upgrade["remaining_seconds"]))
            time.sleep(5)

    if "control" in machine.roles:
        (step,) = run_phase(machine, "upgrade", get_rate(machine), STORM_STEP_COUNT, upgrade_model)
        machine.write_result("upgrade", summarize_step(step) | {"progress": progress})


def restart_node(machine: Machine) -> None:
    """Waits for the previous node host. Its turn ends when every replica is verified again."""
    (machine.output_directory / "restarted.json").unlink(missing_ok=True)
    time.sleep(machine.step_seconds)
    if index := machine.node_hosts.index(machine.host):
        machine.fetch_result(machine.node_hosts[index - 1], "restarted")
    start_time = time.time()
    machine.signal_process("node", signal.SIGTERM)
    machine.wait_until(lambda: machine.find_pid("node") is None, "the node has exited")
    start_roles(machine)
    time.sleep(2)  # Exceeds the controller's failure timeout, so the state is not that of the old process.
    machine.wait_until_verified(0)
    machine.write_result(
        "restarted", {"start_unix_s": start_time, "seconds": round(time.time() - start_time, 1)}
    )


def measure_rolling_restart(machine: Machine) -> None:
    if "control" in machine.roles:
        (step,) = run_phase(machine, "restart", get_rate(machine), STORM_STEP_COUNT)
        restarts = [machine.fetch_result(host, "restarted") for host in machine.node_hosts]
        intervals = [
            (round(item["start_unix_s"] - step["start_unix_s"]), item["seconds"]) for item in restarts
        ]
        machine.write_result("restart", summarize_step(step) | {"start_and_duration_s": intervals})
    elif "node" in machine.roles:
        restart_node(machine)
