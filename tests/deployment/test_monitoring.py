"""Prometheus with the example settings, the alert rules, the Grafana dashboard, and reports of faulty certificates."""

import contextlib
import json
import re
import subprocess
import time
from urllib.parse import quote

import pytest
from support.binary import REPOSITORY, run_driftless
from support.client import CONNECTION_ERRORS, Client
from support.secured import SecuredCluster
from support.waiting import wait_until

RULES_PATH = REPOSITORY / "packaging/prometheus/alerts.yml"
DASHBOARD_PATH = REPOSITORY / "packaging/grafana/dashboard.json"


@pytest.fixture
def secured(start_cluster):
    return SecuredCluster(start_cluster(tls=True, zones=3))


def issue_certificate(secured, output_directory, *flags):
    authority_directory = next(secured.cluster.directory.rglob("ca.key")).parent
    run_driftless(
        "certificates", "create", "--authority", authority_directory, "--output", output_directory, *flags
    )


def restart_with_certificate(secured, name, tls_directory, *flags):
    argv = secured.cluster.get_process(name)["argv"]
    argv[argv.index("--tls-directory") + 1] = str(tls_directory)
    secured.cluster.kill_processes(name)
    secured.cluster.update_process(name, argv=[*argv, *flags])
    secured.cluster.start_processes(name)


def test_alert_rules_pass_their_tests_and_name_an_action():
    subprocess.run(["promtool", "test", "rules", RULES_PATH.with_name("alerts_test.yml")], check=True)
    rules = RULES_PATH.read_text().split("- alert: ")[1:]
    assert rules and [rule.split()[0] for rule in rules if " action: " not in rule] == []


@pytest.fixture
def count_series(secured, start_program, adapt_example, tmp_path):
    """Starts Prometheus, and returns a function that counts the series of a query that have a number."""
    secured.admin.search("notice")
    issue_certificate(secured, tmp_path / "tls", "--metrics-only")
    targets = [
        f"127.0.0.1:{process['ports'][0 if process['role'] == 'gateway' else 1]}"
        for process in secured.cluster.read_manifest()["processes"]
        if process["role"] != "etcd"
    ]
    replacements = {
        "15s": "1s",
        "/usr/share/driftless/alerts.yml": RULES_PATH,
        "/etc/prometheus/driftless": tmp_path / "tls",
        '["ctl0:7721", "search0:7702", "store0:7711"]': json.dumps(targets),
    }
    address = f"127.0.0.1:{secured.cluster.base_port + 90}"
    start_program(
        "prometheus",
        f"--config.file={adapt_example('prometheus.yml', replacements)}",
        f"--web.listen-address={address}",
        "--storage.tsdb.path=data",
    )

    def count_query_series(expression):
        try:
            response = Client(f"http://{address}").send_request(
                "GET", f"/api/v1/query?query={quote(expression)}"
            )
        except CONNECTION_ERRORS:
            return 0
        series = response.parse_json()["data"]["result"] if response.status == 200 else []
        return sum(item["value"][1] != "NaN" for item in series)

    wait_until(lambda: count_query_series("up == 1") == len(targets), "every target is scraped")
    return count_query_series


def test_every_query_of_the_dashboard_has_data(secured, count_series):
    expressions = {
        target["expr"].replace("$job", "driftless").replace("$__rate_interval", "1m")
        for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
        for target in panel["targets"]
    }
    assert len(expressions) > 15

    def have_data():
        secured.admin.put_passage("monitored", "Notice is given in writing.")
        secured.admin.search("notice")
        return all(map(count_series, expressions))

    with contextlib.suppress(TimeoutError):
        wait_until(have_data, "every query has data")
    assert [expression for expression in expressions if not count_series(expression)] == []


def test_prometheus_scrapes_every_metric_of_the_rules(count_series):
    assert [
        name for name in re.findall(r"driftless_\w+", RULES_PATH.read_text()) if not count_series(name)
    ] == []
    assert count_series("driftless_controller_active == 1") == 1


def test_expiring_certificate_is_logged_and_measured(secured, tmp_path):
    assert "certificate" not in secured.cluster.read_log("node-0")
    issue_certificate(secured, tmp_path, "--days", 3)
    restart_with_certificate(secured, "node-0", tmp_path)
    assert f"{tmp_path}/member.crt expires at" in secured.cluster.read_log("node-0")
    expiry = re.search(
        r'expiry_timestamp_seconds{certificate="member"} (\S+)', secured.read_metrics("node-0")
    )[1]
    assert round((float(expiry) - time.time()) / 86400) == 3


def test_certificate_of_another_authority_is_reported_on_both_sides(secured, start_program, tmp_path, capfd):
    run_driftless("certificates", "create", "--authority", tmp_path / "other", "--output", tmp_path)
    (tmp_path / "ca.crt").write_bytes((secured.tls_directory / "ca.crt").read_bytes())
    controller = secured.cluster.get_process("controller-0")
    flags = ["--name=stranger", "--listen=127.0.0.1:0", "--advertise=127.0.0.2:1", "--data-directory=data"]
    start_program(
        controller["argv"][0], "node", *flags, "--tls-directory=.", f"--controllers={controller['address']}"
    )
    wait_until(
        lambda: "TLS handshake with 127.0.0.1 failed" in secured.cluster.read_log("controller-0"),
        "the controller logs the refusal",
    )
    assert re.search(
        r'tls_handshake_failures_total{peer="member"} [1-9]', secured.read_metrics("controller-0")
    )
    assert "other processes will refuse the certificate" in "".join(capfd.readouterr())
