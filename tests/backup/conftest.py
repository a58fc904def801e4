"""Repositories in a directory and on a real S3 server."""

import sys

import pytest
from support.binary import REPOSITORY
from support.repositories import DirectoryRepository, run_s3_server

sys.path.insert(0, str(REPOSITORY / "clients/python/src"))

SINGLE_NODE_OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(**SINGLE_NODE_OPTIONS)


@pytest.fixture
def start_small_cluster(start_cluster):
    """Like start_cluster, with one shard and one process of each role by default."""
    return lambda **options: start_cluster(**SINGLE_NODE_OPTIONS | options)


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def directory_repository(tmp_path):
    return DirectoryRepository(tmp_path / "new" / "repository")


@pytest.fixture
def s3_repository(s3_server):
    return s3_server.create_repository()


@pytest.fixture(params=["directory", "s3"])
def repository(request):
    return request.getfixturevalue(f"{request.param}_repository")
