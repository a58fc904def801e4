"""A cluster serves no client until its restore has finished, and resuming a restore undoes no write."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.binary import BINARY
from support.client import Client, encode_json_lines
from support.http_proxy import run_http_proxy
from support.metrics import read_cluster_metric
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("unfinished_restore")

PASSAGE_COUNT = 40


@pytest.fixture(scope="module")
def backups(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(shards=2)
    cluster.client.load_passages(
        [{"id": f"clause-{index}", "text": f"rent {index}"} for index in range(PASSAGE_COUNT)]
    )
    directory = tmp_path_factory.mktemp("backups")
    cluster.run_command("backup", directory / "open")
    secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    cluster.run_command("backup", directory / "secured", "--api-key", secret)
    return SimpleNamespace(open=directory / "open", secured=directory / "secured", secret=secret)


def kill_restore_before(cluster, directory, path_prefix):
    has_arrived, is_killed = threading.Event(), threading.Event()

    def select_url(path):
        if not path.startswith(path_prefix):
            return cluster.urls[0]
        has_arrived.set()
        is_killed.wait()
        return None

    with (
        run_http_proxy(select_url) as url,
        subprocess.Popen([BINARY, "restore", directory, "--revive-keys", "--url", url]) as process,
    ):
        try:
            wait_until(
                lambda: has_arrived.is_set() or process.poll() is not None, f"restore requests {path_prefix}"
            )
            assert has_arrived.is_set()
        finally:
            process.kill()
            process.wait()
            is_killed.set()


def test_cluster_serves_nothing_until_the_restore_is_resumed(backups, start_cluster, tmp_path):
    target = start_cluster(shards=3)
    kill_restore_before(target, backups.open, "/v1/bulk")
    target.stop_all()
    target.start_all()
    search = target.client.send_request("POST", "/v1/search", {"query": "rent", "allow_partial": False})
    search.expect_error(503)
    series = 'driftless_cluster_shards{condition="restoring"}'
    wait_until(lambda: read_cluster_metric(target, series) == 3, "the gauge counts the shards")
    requests = [
        ("POST", "/v1/count", {}),
        ("POST", "/v1/list", {}),
        ("GET", "/v1/passages/clause-0"),
        ("GET", "/v1/document?id=lease"),
        ("GET", "/v1/export/passages?shard=0"),
        ("PUT", "/v1/passages/clause-0", {"text": "edited"}),
        ("DELETE", "/v1/passages/clause-1"),
        ("POST", "/v1/delete", {"filter": {"client": "acme"}}),
        ("POST", "/v1/documents", {"id": "lease", "text": "rent"}),
    ]
    with ThreadPoolExecutor(len(requests)) as executor:
        for response in executor.map(lambda request: Client(target.urls[1]).send_request(*request), requests):
            assert "restore has not finished" in response.expect_error(503)
    wait_until(
        lambda: "restore has not finished" in target.run_command("status").stdout, "status names the restore"
    )
    assert "restore has not finished" in target.run_command("backup", tmp_path, check=False).stderr
    assert "another restore" in target.run_command("restore", backups.secured, "--merge", check=False).stderr

    kill_restore_before(target, backups.open, "/v1/restore/finish")
    target.run_command("restore", backups.open, "--merge")
    target.wait_for_full_answers()
    wait_until(lambda: "restore" not in target.run_command("status").stdout, "status names no restore")
    wait_until(lambda: read_cluster_metric(target, series) == 0, "the gauge counts no shard")
    assert sorted(passage["text"] for passage in target.client.list_passages()) == sorted(
        f"rent {index}" for index in range(PASSAGE_COUNT)
    )


def test_resuming_a_finished_restore_undoes_no_write(backups, start_cluster):
    target = start_cluster(shards=3)
    target.run_command("restore", backups.open)
    target.client.delete_passage("clause-0")
    target.client.put_passage("clause-1", "rent 1", {"client": "acme"})
    result = target.run_command("restore", backups.open, "--merge")
    assert target.client.get_passage("clause-0") is None
    assert target.client.get_passage("clause-1")["metadata"] == {"client": "acme"}
    assert "already finished" in result.stdout

    target.client.load_passages([{"id": f"clause-{index}", "delete": True} for index in range(PASSAGE_COUNT)])
    target.run_command("restore", backups.open)
    assert target.client.count_passages() == PASSAGE_COUNT


def test_interrupted_attempt_can_neither_write_nor_finish(start_cluster):
    client = start_cluster(shards=2).client

    def write_passage(attempt_id):
        line = encode_json_lines([{"id": "clause", "text": f"attempt {attempt_id}"}])
        headers = {"Driftless-Restore-Attempt": str(attempt_id)}
        return client.send_request("POST", "/v1/bulk", line, headers).expect_json()["acknowledged"] == 1

    for attempt_id in (1, 2):
        client.send_request("POST", f"/v1/restore/begin?backup=7&attempt={attempt_id}").expect_json()
    assert write_passage(2) and not write_passage(1)
    client.send_request("POST", "/v1/restore/finish?attempt=1").expect_error(412)
    client.send_request("POST", "/v1/restore/finish?attempt=2").expect_json()
    assert client.get_passage("clause")["text"] == "attempt 2"
    assert not write_passage(2)


def test_attempt_that_only_the_first_shard_has_replaced_finishes_no_shard(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=2, etcd_members=1, insecure=True)
    client, attempt_id = cluster.client, 0x0123456789ABCDEF
    state = client.get_cluster_state()
    first_node, other_node = (shard["replicas"][0]["node"] for shard in state["shards"])
    assert first_node != other_node

    def drop_begin(data):
        # A serialized RestoreState with this attempt_id.
        if b"\x21" + attempt_id.to_bytes(8, "little") in data:
            raise ConnectionAbortedError

    def has_begun_on_first_shard():
        lines = encode_json_lines([{"id": f"clause-{index}", "text": "rent"} for index in range(20)])
        headers = {"Driftless-Restore-Attempt": str(attempt_id)}
        return client.send_request("POST", "/v1/bulk", lines, headers).expect_json()["acknowledged"]

    address = next(node["address"] for node in state["nodes"] if node["name"] == other_node)
    with TcpProxy(address) as proxy, ThreadPoolExecutor() as executor:
        proxy.on_request = drop_begin
        cluster.kill_processes(other_node)
        set_argument(cluster, other_node, "--advertise", proxy.address)
        cluster.start_processes(other_node)
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        client.send_request("POST", "/v1/restore/begin?backup=7&attempt=1").expect_json()
        executor.submit(
            cluster.get_client(1).send_request, "POST", f"/v1/restore/begin?backup=7&attempt={attempt_id}"
        )
        wait_until(has_begun_on_first_shard, "the second attempt has begun on the first shard")
        cluster.kill_processes("gateway-1")
        client.send_request("POST", "/v1/restore/finish?attempt=1").expect_error(412)
        response = client.send_request("POST", "/v1/restore/begin?backup=7&attempt=3&resume=1")
        assert response.expect_json() == {"finished": False}


def test_temporary_key_of_a_killed_restore_is_no_last_admin_key_and_is_revoked(backups, start_cluster):
    target = start_cluster(shards=1)
    kill_restore_before(target, backups.secured, "/v1/bulk")
    admin = Client(target.urls[0], headers={"Authorization": f"Bearer {backups.secret}"})
    assert "no admin key" in admin.send_request("DELETE", "/v1/keys/root").expect_error(409)
    assert "--api-key" in target.run_command("restore", backups.secured, "--merge", check=False).stderr
    target.run_command("restore", backups.secured, "--merge", "--api-key", backups.secret)
    keys = admin.send_request("GET", "/v1/keys").expect_json()["keys"]
    assert len(keys) == 2 and [key["name"] for key in keys if not key["revoked"]] == ["root"]
    assert admin.count_passages() == PASSAGE_COUNT


def test_restore_whose_last_reply_was_lost_may_be_finished_again(start_cluster):
    client = start_cluster(shards=2).client
    client.send_request("POST", "/v1/restore/begin?backup=7&attempt=1").expect_json()
    client.send_request("POST", "/v1/restore/finish?attempt=1").expect_json()
    client.put_passage("clause", "later text")
    client.send_request("POST", "/v1/restore/finish?attempt=1").expect_json()
    assert client.get_passage("clause")["text"] == "later text"


def test_restore_finishes_beside_clients_that_retry_their_writes(backups, start_cluster):
    target = start_cluster(shards=2)
    kill_restore_before(target, backups.open, "/v1/bulk")
    is_refused, is_restored = threading.Event(), threading.Event()

    def retry_write(path, body):
        while not is_restored.is_set():
            with contextlib.closing(Client(target.urls[1], 1)) as client:
                with contextlib.suppress(TimeoutError):
                    client.send_request("POST", path, body)
                is_refused.set()

    with ThreadPoolExecutor() as executor:
        writers = [
            executor.submit(retry_write, "/v1/documents", {"id": "lease", "text": "rent"}),
            executor.submit(retry_write, "/v1/delete", {"filter": {"document": "lease"}}),
        ]
        try:
            wait_until(is_refused.is_set, "a write fails")
            target.run_command("restore", backups.open, "--merge")
        finally:
            is_restored.set()
        for writer in writers:
            writer.result()
    assert target.client.count_passages({"document": {"exists": False}}) == PASSAGE_COUNT


def test_resuming_a_finished_restore_fails_if_the_cluster_was_emptied(backups, start_cluster):
    target = start_cluster(shards=2)
    target.run_command("restore", backups.open)
    target.client.load_passages([{"id": f"clause-{index}", "delete": True} for index in range(PASSAGE_COUNT)])
    result = target.run_command("restore", backups.open, "--merge", check=False)
    assert result.returncode != 0 and "without --merge" in result.stderr
    assert target.client.count_passages() == 0
    target.run_command("restore", backups.open)
    assert target.client.count_passages() == PASSAGE_COUNT
