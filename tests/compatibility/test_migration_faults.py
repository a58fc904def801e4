"""While a cluster of release 0.2.0 migrates, each answer is right or refused, whatever has been lost."""

import time

import pytest
from migration_checks import read_answer, read_stage, start_without_waiting
from support.cluster import Cluster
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
