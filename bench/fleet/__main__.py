"""Run `python3 -m bench.fleet ROLE` on every machine, with the same options except --host.

The machines read each other's result files over plain HTTP: use a private network.
"""

import argparse
import math
import os
import shlex
from pathlib import Path

from . import checking, deployment, loading, maintenance, phases
from .machine import Machine, use_member_certificate

STEPS = {
    "start": deployment.start_roles,
    "load": loading.load_corpus,
    "measure": phases.measure_phases,
    "check": checking.check_runs,
    "usage": checking.collect_usage,
    "run": maintenance.run_custom_traffic,
    "storm": maintenance.measure_storm_alone,
    "upgrade": maintenance.measure_upgrade,
    "restart": maintenance.measure_rolling_restart,
    "stop": deployment.stop_roles,
    "remove": deployment.remove_cluster,
}


def parse_machine() -> Machine:
    parser = argparse.ArgumentParser(prog="python3 -m bench.fleet", description=__doc__)
    add = parser.add_argument
    add(
        "roles",
        nargs="+",
        choices=["control", "gateway", "node", "client"],
        help="control: etcd, controller and traffic; client: a share of the searches",
    )
    add("--steps", nargs="+", choices=STEPS, default=["start", "load", "measure", "check"])
    add(
        "--phases",
        nargs="+",
        choices=phases.PHASES,
        default=["capacity", "storm", "loss"],
        help="of the measure step",
    )
    add(
        "--run-name",
        default="",
        help="subdirectory for the results; use a new one for each command on a cluster",
    )
    add("--host", required=True, help="this machine, as the host lists name it")
    add("--bind-address", help="by default --host")
    add("--control-host", required=True)
    add("--node-hosts", nargs="+", required=True)
    add("--gateway-hosts", nargs="+", required=True)
    add("--client-hosts", nargs="+", default=[], help="send searches too, during the measure step")
    add("--driftless", default="driftless", help="the binary; etcd must be on PATH")
    add("--server-driftless", help="another binary for the servers, to compare versions")
    add(
        "--tls-directory",
        type=Path,
        help="this machine's certificates; enables TLS, API keys and the audit log",
    )
    add("--model", type=Path, required=True)
    add("--files", nargs="+", type=Path, required=True, help="passage files to splice")
    add("--profile", choices=["mixed", "stale"], default="mixed")
    add("--count", type=int, required=True, help="passages in all shards together")
    add("--shards", type=int, required=True)
    add("--replicas", type=int, default=3)
    add("--zones", type=int, default=0, help="assigns the nodes to this many zones in turn")
    add("--base-port", type=int, default=7700, help="the first of 11 ports")
    add("--data-directory", type=Path, required=True)
    add("--output-directory", type=Path, required=True, help="for logs and results")
    for command in ("node", "gateway", "controller", "run"):
        add(f"--{command}-options", type=shlex.split, default=[], help="further options, as one string")
    add(
        "--rates",
        default="1000,3000,4500,6000,8000,10000,13000,17000",
        help="searches/s of the capacity phase",
    )
    add(
        "--target-rate",
        type=int,
        default=6000,
        help="searches/s of the other phases, unless the capacity is lower",
    )
    add("--fault-rate", type=int, help="searches/s of the phases with a fault, whatever the capacity")
    add("--fault-seconds", type=float, help="of the phases with a fault or a burst; by default 2.5 steps")
    add("--write-burst-rate", type=int, default=3500, help="writes/s of the writes phase")
    add("--step-seconds", type=float, default=10)
    add("--storm-shards", type=int, default=30)
    add("--storm-stride", type=float, help="between the drifted shards; by default they span all shards")
    add("--upgrade-model", type=Path, help="the target of the upgrade step")
    add("--timeout-seconds", type=float, default=300, help="for each wait without progress")
    add(
        "--time-limit-seconds",
        type=float,
        default=math.inf,
        help="from this command's start; the measure step ends then, and the check follows",
    )
    machine = Machine(**vars(parser.parse_args()))
    if "gateway-loss" in machine.phases and len(machine.gateway_hosts) < 2:
        parser.error("the phase gateway-loss needs at least two --gateway-hosts")
    if ("client" in machine.roles) != (machine.host in machine.client_hosts):
        parser.error(f"--host={machine.host} must have the role client if and only if --client-hosts has it")
    if machine.control_host in machine.client_hosts:
        parser.error(f"--client-hosts must not have --control-host={machine.control_host}")
    return machine


def main() -> None:
    machine = parse_machine()
    if machine.tls_directory:
        use_member_certificate(machine.tls_directory)
    for directory in (machine.data_directory, machine.result_directory):
        directory.mkdir(parents=True, exist_ok=True)
    (machine.result_directory / "failure.signal.json").unlink(missing_ok=True)
    # The sampler counts the processor time of this process and of its commands.
    (machine.data_directory / "driver.pid").write_text(str(os.getpid()))
    with machine.signal_failure():
        for step in machine.steps:
            STEPS[step](machine)


if __name__ == "__main__":
    main()
