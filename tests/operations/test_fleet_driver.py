"""bench/fleet runs unattended, with one loopback address for each machine."""

import json
import re
import subprocess
import sys

import pytest
from support.binary import BINARY, REPOSITORY
from support.corpus import write_passages
from support.ports import PortRange

NODE_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
CLIENT_HOSTS = ["127.0.0.5", "127.0.0.6"]
ROLES = {"127.0.0.1": ["control", "gateway"], "127.0.0.5": ["gateway", "client"], "127.0.0.6": ["client"]}
ROLES |= dict.fromkeys(NODE_HOSTS, ["node"])
PHASES = ["capacity", "writes", "storm", "slow-node", "gateway-loss", "loss", "crash"]


@pytest.fixture
def run_steps(tmp_path, model_path, sample_passages):
    """Runs the driver on hosts, and returns the exit codes."""
    ports = PortRange()
    options = [
        *("--control-host=127.0.0.1", "--gateway-hosts", "127.0.0.1", "127.0.0.5"),
        *("--node-hosts", *NODE_HOSTS),
        *(f"--driftless={BINARY}", f"--model={model_path}", f"--base-port={ports.base_port}"),
        f"--files={write_passages(tmp_path / 'sources.jsonl', sample_passages)}",
        *("--count=3000", "--shards=4", "--storm-shards=1", "--rates=300", "--step-seconds=0.5"),
        *("--write-burst-rate=100", "--timeout-seconds=120", "--phases", *PHASES),
    ]

    def run_drivers(*arguments, hosts=ROLES, options_by_host=None, has_clients=True):
        client_options = ["--client-hosts", *CLIENT_HOSTS] if has_clients else []
        processes = [
            subprocess.Popen(
                [sys.executable, "-m", "bench.fleet"]
                + [role for role in ROLES[host] if has_clients or role != "client"]
                + [f"--host={host}", *options, *client_options]
                + [f"--{name}-directory={tmp_path / host / name}" for name in ("data", "output")]
                + ["--steps", *arguments, *(options_by_host or {}).get(host, [])],
                cwd=REPOSITORY,
            )
            for host in hosts
        ]
        return [process.wait() for process in processes]

    yield run_drivers
    assert run_drivers("remove") == [0] * len(ROLES)
    ports.release()


@pytest.fixture
def read_result(tmp_path):
    return lambda name: json.loads((tmp_path / f"127.0.0.1/output/{name}.json").read_text())


def test_loads_and_checks_without_lost_machines(run_steps, read_result):
    lost_hosts = ["127.0.0.5", "127.0.0.2"]
    assert run_steps("start", "load") == [0] * len(ROLES)
    assert run_steps("stop", hosts=lost_hosts) == [0, 0]
    hosts = [host for host in ROLES if host not in lost_hosts]
    arguments = ["load", "measure", "check", "--phases=steady", "--target-rate=100", "--run-name=second"]
    assert run_steps(*arguments, hosts=hosts) == [0] * len(hosts)
    check = read_result("second/check")
    assert check["checked"] > 100 and check["errors"] == [] and check["lost_hosts"] == lost_hosts
    steps = read_result("second/steady")["steps"]
    assert [(step["error"], step["generator_count"]) for step in steps] == [(0, 2)] * 3


def test_sends_all_searches_from_the_control_machine_without_client_hosts(run_steps, read_result):
    hosts = [host for host in ROLES if ROLES[host] != ["client"]]
    arguments = ["start", "load", "measure", "check", "--phases=steady", "--target-rate=100"]
    assert run_steps(*arguments, hosts=hosts, has_clients=False) == [0] * len(hosts)
    check = read_result("check")
    assert check["checked"] > 0 and check["errors"] == []
    steps = read_result("steady")["steps"]
    assert [(step["rate"], step["generator_count"]) for step in steps] == [(100, 1)] * 3
    assert read_result("steady-1-report")["clients"] == {}


def test_measures_with_tls_and_api_keys(run_steps, read_result, tmp_path):
    command = [BINARY, "certificates", "create", f"--authority={tmp_path / 'authority'}"]
    subprocess.run([*command, f"--output={tmp_path / 'tls'}", "--host", *ROLES], check=True)
    arguments = ["start", "load", "measure", "check", "--phases", "steady", "storm", "--target-rate=100"]
    assert run_steps(*arguments, f"--tls-directory={tmp_path / 'tls'}", "--zones=3") == [0] * len(ROLES)
    check = read_result("check")
    assert check["checked"] > 0 and check["errors"] == []
    assert [(step["error"], step["generator_count"]) for step in read_result("steady")["steps"]] == [
        (0, 3)
    ] * 3
    assert read_result("usage")["intervals"]["steady-1"]["node_metrics"]
    audit_text = "".join(path.read_text() for path in (tmp_path / "127.0.0.1/data/gateway/audit").iterdir())
    assert '"fleet-' in audit_text and "/v1/search" in audit_text


def test_tabulates_the_time_of_a_load_and_a_restart(run_steps, read_result, tmp_path):
    assert run_steps("start", "load", "usage", "--run-name=first") == [0] * len(ROLES)
    arguments = ["stop", "start", "measure", "usage", "--phases", "storm", "group-drift", "--target-rate=100"]
    assert run_steps(*arguments, "--run-name=second") == [0] * len(ROLES)
    for run_name, job in [("first", "load"), ("second", "start"), ("second", "storm-repair")]:
        interval = read_result(f"{run_name}/usage-by-host")["intervals"][job]
        assert sorted(interval["finish_s_by_host"]) == NODE_HOSTS
        assert 0 < interval["duration_s"] == max(interval["finish_s_by_host"].values())
    group_drift = read_result("second/group-drift")
    assert group_drift["drifted_shards"] == [0, 1, 2, 3] and "failure" not in group_drift
    extremes = read_result("second/usage")["intervals"]["group-drift"]["nodes"]["extremes"]
    assert sorted(extremes) == ["anonymous_mib", "available_mib", "free_disk_mib"] and all(extremes.values())

    directories = [tmp_path / "127.0.0.1/output" / run_name for run_name in ("first", "second")]
    command = [sys.executable, "-m", "bench.fleet.time_table", *directories]
    lines = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=True).stdout
    for interval_name in ("first/load", "second/start", "second/storm"):
        rows = [line for line in lines.splitlines() if line.startswith(f"| {interval_name} |")]
        shares = [[int(share) for share in re.findall(r"(\d+)%", row)] for row in rows]
        # The nodes and the gateways each have a row of shares, and the finish times or the searches another.
        assert sorted(map(sum, shares)) == pytest.approx([0, 100, 100], abs=3)


def test_reports_failed_and_silent_clients(run_steps, read_result):
    assert run_steps("start", "load") == [0] * len(ROLES)
    # The first client's generator refuses its option, and the second client's driver ends at its first request.
    options_by_host = {"127.0.0.5": ["--run-options=--threads=0"], "127.0.0.6": ["--driftless=missing"]}
    arguments = ["measure", "--phases=steady", "--target-rate=100"]
    assert sorted(run_steps(*arguments, options_by_host=options_by_host)) == [0] * (len(ROLES) - 1) + [1]
    steps = [read_result(f"steady-{index}-report")["steps"][0] for index in (1, 2)]
    assert [list(step["failed_clients"]) for step in steps] == [CLIENT_HOSTS, CLIENT_HOSTS[:1]]
    assert [step["generator_count"] for step in steps] == [3, 2]
    assert not any(step["meets_objective"] for step in steps)


def test_loads_measures_and_checks_a_fleet(run_steps, read_result):
    assert run_steps("start", "load", "measure", "check") == [0] * len(ROLES)

    check = read_result("check")
    assert check["checked"] > 300 and check["errors"] == []
    assert list(check["checked_by_run"]) == ["capacity-warmup", "capacity-300", *PHASES[1:]] and all(
        check["checked_by_run"].values()
    )
    storm = read_result("storm")
    assert storm["excluded_shards"] == storm["drifted_shards"] == [0]
    assert (
        storm["injection_end_s"] < storm["verified_s"] < read_result("storm-report")["steps"][0]["duration_s"]
    )
    report = read_result("storm-report")
    (step,) = report["steps"]
    assert step["generator_count"] == 3 and list(report["clients"]) == CLIENT_HOSTS
    for client in report["clients"].values():
        assert client["start_unix_s"] + client["duration_s"] > step["start_unix_s"] + step["duration_s"]
    # Each generator alone sends a third of the rate.
    assert step["searches"]["count"] == pytest.approx(step["rate"] * step["duration_s"], rel=0.25)
    assert sum(point["searches"]["count"] for point in step["timeline"]) == step["searches"]["count"]
    usage = read_result("usage")["intervals"]["storm"]
    assert usage["clients"]["max_busy_cores"] > 0
    assert usage["nodes"]["mean"]["node"] > 0 and set(usage["busy_and_stolen_cores_by_host"]) == set(ROLES)
    assert any(name.startswith("search_stage_seconds") for name in usage["gateway_metrics"])
