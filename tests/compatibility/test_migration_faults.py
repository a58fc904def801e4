"""While a cluster migrates, each answer is right or refused, and a lost text does not stop it for good."""

import re
import shutil
import tarfile
import time
from pathlib import Path

import pytest
import write_pack_archive
from migration_checks import read_answer, read_stage, start_without_waiting
from support.audit_log import read_audit_lines
from support.client import make_passage_path
from support.cluster import Cluster
from support.database_files import flip_bit
from support.format1_model import write_format1_model
from support.metrics import read_cluster_metric
from support.waiting import wait_until
from test_migration import Release
from write_migration_archive import BASE_PORT, connect

pytestmark = pytest.mark.xdist_group("migration")


@pytest.fixture
def release(tmp_path):
    return Release(tmp_path)


@pytest.fixture
def cluster(release, tmp_path):
    cluster = Cluster(tmp_path / "cluster", BASE_PORT)
    yield cluster
    cluster.close()


def test_phrase_across_passages_is_found_or_refused(release, cluster):
    start_without_waiting(cluster)
    admin = connect(cluster, release.secrets["admin"])
    lease = {"filter": {"document": "lease"}}
    deadline = time.monotonic() + 300
    is_finished = False
    while not is_finished:
        assert time.monotonic() < deadline
        is_finished = read_stage(admin) == "finished"
        # Passage N ends with "lot N", and the next one starts with its clause number and "Duty".
        for index in range(8):
            phrase = f"lot {index} {index + 2} Duty"
            count = read_answer(admin, "POST", "/v1/count", lease | {"excludes": [phrase]})
            assert count is None or count["count"] == 8, phrase
            page = read_answer(admin, "POST", "/v1/list", lease | {"match": f'"lot {index}" /1 {index + 2}'})
            assert page is None or [each["id"] for each in page["passages"]] == [f"lease#{index}"]
            body = lease | {"query": "lot", "contains": [phrase], "allow_partial": False}
            answer = read_answer(admin, "POST", "/v1/search", body)
            assert answer is None or [each["id"] for each in answer["hits"]] == [f"lease#{index}"]
    cluster.start_all()
    assert admin.count_passages(lease["filter"], contains=["lot 0 2 Duty"]) == 1


@pytest.fixture
def packed_cluster(tmp_path):
    with tarfile.open(Path(__file__).with_name("packs-0.1.2.tar.xz")) as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    cluster = Cluster(tmp_path / "cluster", write_pack_archive.BASE_PORT)
    yield cluster
    cluster.close()


# The passages of one shard move, and those of the other one stay.
@pytest.mark.parametrize("shard", [0, 1])
def test_migration_waits_for_a_lost_text_until_its_passage_is_deleted(packed_cluster, shard):
    cluster, texts = packed_cluster, dict(write_pack_archive.TEXTS)
    flip_bit(cluster.directory / f"node-0/database/texts/{shard}/000000.pack", 8)
    start_without_waiting(cluster)
    client = cluster.client
    cluster.wait_for_state(
        lambda state: "is damaged" in state["migration"]["waiting_for"], "the migration waits for a text"
    )
    assert client.get_cluster_state()["migration"]["stage"] == "copying"
    wait_until(lambda: read_cluster_metric(cluster, "driftless_cluster_migrating") == 1, "the gauge is set")
    (damaged_id,) = re.findall(r'waits for the passage "(.+)"', cluster.read_log("node-0"))
    del texts[damaged_id]
    for intact_id in texts:
        assert "migrating" in client.send_request("DELETE", make_passage_path(intact_id)).expect_error(503)
    client.send_request("DELETE", make_passage_path(damaged_id), None, {"If-Match": '"0"'}).expect_error(503)
    assert client.count_passages() == len(texts) + 1
    secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    wall = ["--allow", "document=other", "--api-key", secret]
    client = connect(cluster, secret)
    walled_secret = cluster.run_command("key", "create", "ann", "--role", "write", *wall).stdout.strip()
    connect(cluster, walled_secret).send_request("DELETE", make_passage_path(damaged_id)).expect_error(503)

    client.delete_passage(damaged_id)
    assert [damaged_id] in [line.get("intended_deletes") for line in read_audit_lines(cluster, "root")]
    wait_until(lambda: read_stage(client) == "finished", "the migration has finished")
    wait_until(lambda: read_cluster_metric(cluster, "driftless_cluster_migrating") == 0, "the gauge is reset")
    cluster.start_all()
    document = client.send_request("GET", "/v1/document?id=lease").expect_json()
    for passages in (client.list_passages(), document["passages"]):
        assert sorted((each["id"], each["text"]) for each in passages) == sorted(texts.items())
    client.put_passage(damaged_id, "Written again.")
