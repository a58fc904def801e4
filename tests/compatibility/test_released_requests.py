"""A request that a released commit applied is not applied again when it is repeated after the upgrade."""

import json
import shutil
import tarfile

import pytest
from released_requests import (
    BASE_PORTS,
    create_client,
    get_archive_path,
    list_passage_ids,
    list_requests,
    send_requests,
)
from support.cluster import Cluster
from support.format1_model import write_format1_model


def list_refused_ids(idempotency_key, status, reply):
    variant, index = idempotency_key.split("-")
    _, _, body, _, passage_ids = list_requests(variant)[int(index)]
    if status != 200:
        return set(passage_ids)
    line_numbers = [error["line"] for error in reply.get("errors", []) if error["line"] != 1]
    return {json.loads(body.splitlines()[number - 1])["id"] for number in line_numbers}


@pytest.mark.parametrize("release", BASE_PORTS)
def test_repeated_requests_undo_no_later_write(tmp_path, release):
    with tarfile.open(get_archive_path(release)) as archive:
        archive.extractall(tmp_path)
    write_format1_model(tmp_path / "model")
    for path in tmp_path.rglob("*.model"):
        shutil.copyfile(tmp_path / "model", path)
    expected = json.loads((tmp_path / "expected.json").read_text())

    with Cluster(tmp_path / "cluster", BASE_PORTS[release]) as cluster:
        replies = send_requests(cluster, expected["secrets"])
        # A line that the release refused may be applied for the first time.
        applied_ids = set(list_passage_ids())
        for key, (status, reply) in expected["replies"].items():
            refused_ids = list_refused_ids(key, status, reply)
            applied_ids -= refused_ids
            assert list_refused_ids(key, *replies[key]) <= refused_ids, key
            assert refused_ids or replies[key] == [status, reply], key
        client = create_client(cluster, expected["secrets"]["admin"])
        passages = client.list_passages()
        assert applied_ids - {passage["id"] for passage in passages if passage["text"] == "Later."} == set()

        assert send_requests(cluster, expected["secrets"]) == replies
        assert client.list_passages() == passages
