"""Each test here asserts the right behavior for a bug of docs/known-issues.md, and is expected to fail."""

import sys

import pytest
from support.binary import REPOSITORY

sys.path.insert(0, str(REPOSITORY / "clients/python/src"))

SINGLE_NODE_OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Only the test function's own assertion is an expected failure. That of a fixture or helper is a real one."""
    report = (yield).get_result()
    if hasattr(report, "wasxfail") and call.excinfo and call.excinfo.traceback[-1].name != item.originalname:
        del report.wasxfail
        report.outcome = "failed"


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(**SINGLE_NODE_OPTIONS)


@pytest.fixture
def start_small_cluster(start_cluster):
    """Like start_cluster, with one shard and one process of each role by default."""
    return lambda **options: start_cluster(**SINGLE_NODE_OPTIONS | options)
