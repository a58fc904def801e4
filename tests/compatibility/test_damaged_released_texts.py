"""A text that is damaged during the migration of a released database changes no collapsed answer."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from support.client import Client
from support.cluster import Cluster
from support.database_files import flip_bit
from support.format1_model import write_format1_model
from support.waiting import wait_until

# The archive of test_released_walls.py has a pack, and one text for all passages.
pytestmark = pytest.mark.xdist_group("released_walls")


@pytest.mark.parametrize("is_text_repairable", [True, False])
def test_passage_whose_text_was_damaged_collapses_with_its_copies(tmp_path, is_text_repairable):
    with tarfile.open(Path(__file__).parent / "walls/183e2a3.tar.xz") as archive:
        archive.extractall(tmp_path)
    model_path = write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(model_path, path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    # Each pack has another damaged text, unless all lack the same one.
    for index, path in enumerate(sorted(tmp_path.glob("cluster/node-*/database/texts/0/000000.pack"))):
        flip_bit(path, 8 + (2000 * index if is_text_repairable else 0))

    with Cluster(tmp_path / "cluster", expected["base_port"]) as cluster:
        admin = Client(cluster.urls[0], headers={"Authorization": f"Bearer {expected['admin_secret']}"})
        passage_count = wait_until(lambda: count_passages(admin), "the shard serves")

        def check_collapsed_answer():
            body = {"query": "clause", "collapse": True, "allow_partial": False}
            response = admin.send_request("POST", "/v1/search", body)
            if response.status not in (429, 503):
                assert [hit["copy_count"] for hit in response.expect_json()["hits"]] == [passage_count]
            return response.status == 200

        if is_text_repairable:
            wait_until(check_collapsed_answer, "a collapsed search succeeds")
        for _ in range(30):
            check_collapsed_answer()


def count_passages(client):
    response = client.send_request("POST", "/v1/count", {})
    return response.status == 200 and response.parse_json()["count"]
