"""The status and the metrics show a state that needs an operator while it lasts, and not after a restart."""

import signal

from support.client import Client
from support.corpus import generate_passages
from support.database_files import get_database
from support.metrics import read_node_metric
from support.secured import create_member_context
from support.waiting import wait_until

OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1, "etcd_members": 1}


def read_reported_state(cluster, status_text, metric):
    """Return whether the status contains status_text, and the value of the controller's metric."""
    return status_text in cluster.run_command("status").stdout, read_node_metric(
        cluster, "controller-0", metric
    )


def test_texts_without_an_intact_copy_are_reported_until_the_pack_is_back(start_cluster):
    cluster = start_cluster(**OPTIONS)
    cluster.client.load_passages(generate_passages(9000, seed=5))
    path = get_database(cluster, "node-0") / "texts/0/000000.pack"
    wait_until(path.exists, f"{path} exists")
    cluster.run_command("erase", "--wait")  # Afterwards, no log holds the texts.
    intact_content = path.read_bytes()

    def read_state():
        return read_reported_state(
            cluster,
            "damaged texts on node-0 have no intact copy",
            'driftless_cluster_shards{condition="damaged"}',
        )

    def restart_with_pack(content):
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        path.write_bytes(content)
        cluster.start_processes("node-0")

    assert read_state() == (False, 0)
    restart_with_pack(b"x" * 1000)
    wait_until(lambda: read_state() == (True, 1), "the damage is reported")
    wait_until(lambda: "no intact copy" in cluster.run_command("erase").stdout, "the erasure names the cause")
    restart_with_pack(intact_content)
    cluster.wait_until_verified()
    assert not read_state()[0]
    wait_until(lambda: read_state() == (False, 0), "the gauge is 0")
    cluster.run_command("erase", "--wait")


def test_etcd_alarm_is_reported_until_it_is_disarmed(start_cluster):
    cluster = start_cluster(**OPTIONS)
    url = f"https://{cluster.get_process('etcd-0')['address']}"
    etcd = Client(url, 30, ssl_context=create_member_context(cluster))

    def read_state():
        return read_reported_state(cluster, "etcd alarm    NOSPACE: ", "driftless_cluster_etcd_alarms")

    assert read_state() == (False, 0)
    alarm = {"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"}
    assert etcd.send_request("POST", "/v3/maintenance/alarm", alarm).status == 200
    wait_until(lambda: read_state() == (True, 1), "the alarm is reported")
    assert etcd.send_request("POST", "/v3/maintenance/alarm", alarm | {"action": "DEACTIVATE"}).status == 200
    etcd.close()
    wait_until(lambda: read_state() == (False, 0), "the alarm is no longer reported")
