"""Run `python3 -m bench.fleet ROLE` on every machine, with the same options except --host.

The machines read each other's result files over HTTP, and the cluster runs without TLS: use a private network.
"""

import argparse
import shlex
from pathlib import Path

from . import deployment, maintenance, measurement
from .machine import Machine

STEPS = {
    "start": deployment.start_roles,
    "load": deployment.load_corpus,
    "measure": measurement.measure_phases,
    "check": measurement.check_answers,
    "run": measurement.run_custom_traffic,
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
        choices=["control", "gateway", "node"],
        help="control: etcd, controller and client",
    )
    add("--steps", nargs="+", choices=STEPS, default=["start", "load", "measure", "check"])
    add("--host", required=True, help="this machine, as the host lists name it")
    add("--bind-address", help="by default --host")
    add("--control-host", required=True)
    add("--node-hosts", nargs="+", required=True)
    add("--gateway-hosts", nargs="+", required=True)
    add("--driftless", default="driftless", help="the binary; etcd must be on PATH")
    add("--server-driftless", help="another binary for the servers, to compare versions")
    add("--model", type=Path, required=True)
    add("--files", nargs="+", type=Path, required=True, help="passage files to splice")
    add("--count", type=int, required=True, help="passages in all shards together")
    add("--shards", type=int, required=True)
    add("--replicas", type=int, default=3)
    add("--base-port", type=int, default=7700, help="the first of ten ports")
    add("--data-directory", type=Path, required=True)
    add("--output-directory", type=Path, required=True, help="for logs and results")
    for command in ("node", "gateway", "controller", "run"):
        add(f"--{command}-options", type=shlex.split, default=[], help="further options, as one string")
    add("--rates", default="1000,2000,3000,3600,4400,5200,6000", help="searches/s of the capacity steps")
    add("--step-seconds", type=float, default=10)
    add("--storm-shards", type=int, default=30)
    add("--upgrade-model", type=Path, help="the target of the upgrade step")
    add("--timeout-seconds", type=float, default=1200, help="for each wait")
    return Machine(**vars(parser.parse_args()))


def main() -> None:
    machine = parse_machine()
    for directory in (machine.data_directory, machine.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    for step in machine.steps:
        STEPS[step](machine)


if __name__ == "__main__":
    main()
