"""bench/fleet runs unattended, with one loopback address for each machine."""

import json
import subprocess
import sys

from support.binary import BINARY, REPOSITORY
from support.corpus import write_passages
from support.ports import PortRange

NODE_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
ROLES = {"127.0.0.1": ["control", "gateway"]} | dict.fromkeys(NODE_HOSTS, ["node"])


def test_loads_measures_and_checks_a_fleet(tmp_path, model_path, sample_passages):
    ports = PortRange()
    options = [
        *("--control-host=127.0.0.1", "--gateway-hosts=127.0.0.1", "--node-hosts", *NODE_HOSTS),
        *(f"--driftless={BINARY}", f"--model={model_path}", f"--base-port={ports.base_port}"),
        f"--files={write_passages(tmp_path / 'sources.jsonl', sample_passages)}",
        *("--count=3000", "--shards=4", "--storm-shards=1", "--rates=100", "--step-seconds=0.5"),
        "--timeout-seconds=120",
    ]

    def run_steps(*steps):
        processes = [
            subprocess.Popen(
                [sys.executable, "-m", "bench.fleet", *roles, f"--host={host}", *options, "--steps", *steps]
                + [f"--{name}-directory={tmp_path / host / name}" for name in ("data", "output")],
                cwd=REPOSITORY,
            )
            for host, roles in ROLES.items()
        ]
        assert [process.wait() for process in processes] == [0] * len(ROLES)

    try:
        run_steps("start", "load", "measure", "check")
    finally:
        run_steps("remove")
        ports.release()
    check = json.loads((tmp_path / "127.0.0.1/output/check.json").read_text())
    assert check["checked"] > 300 and check["errors"] == []
