"""Fixtures for every Python test directory."""

import contextlib
import fcntl
import os
import shutil
import threading

import pytest

pytest.register_assert_rewrite("support")

from support import waiting  # noqa: E402
from support.binary import get_model_space, run_driftless  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.corpus import (  # noqa: E402
    SHARED_DATA,
    generate_passages,
    make_multilingual_passages,
    write_passages,
)
from support.embedder import Embedder  # noqa: E402
from support.format2_model import write_format2_model  # noqa: E402
from support.oracle import Oracle  # noqa: E402

CLUSTER_DEFAULTS = {"shards": 4, "etcd_members": 1, "node_threads": 2, "enable_fault_injection": True}


def replace_dummy_main_thread():
    """On a busy machine, an xdist worker may run its tests in a thread that `threading` has not started.

    In Python 3.11.2, a multiprocessing child that is forked from such a thread exits with 1 after its work.
    """
    if isinstance(threading.main_thread(), threading._DummyThread):
        threading._main_thread = threading._MainThread()


os.register_at_fork(after_in_child=replace_dummy_main_thread)


@pytest.fixture(autouse=True)
def extend_timeout_of_long_test(request):
    with pytest.MonkeyPatch.context() as monkeypatch:
        if request.node.get_closest_marker("long"):
            monkeypatch.setattr(waiting, "DEFAULT_TIMEOUT_S", waiting.LONG_TIMEOUT_S)
        yield


@pytest.fixture
def tmp_path(tmp_path, request):
    """Only a failed test keeps its files. Those of all tests would take tens of gigabytes."""
    failure_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
        # pytest reuses the name of a missing directory, and tests that share a cluster derive IDs from it.
        tmp_path.mkdir(exist_ok=True)


@pytest.fixture(scope="session")
def shared_data():
    """The directory of real contract data."""
    if not SHARED_DATA.is_dir():
        pytest.skip(f"{SHARED_DATA} does not exist")
    return SHARED_DATA


@pytest.fixture(scope="session")
def sample_passages():
    """Generated contracts and some non-ASCII passages. Tests must not modify the list."""
    return generate_passages(1500, seed=1) + make_multilingual_passages(100)


@pytest.fixture(scope="session")
def fit_model(tmp_path_factory):
    """fit_model(name, passages, ...) returns a bundle's path. Each name is fitted once for all workers."""
    directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        directory = directory.parent

    def fit(name, passages, seed=1):
        path = directory / f"{name}.model"
        with open(directory / f"{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                passage_path = write_passages(directory / f"{name}.jsonl", passages)
                run_driftless("model", "fit", passage_path, "--output", path, "--seed", seed)
        return path

    return fit


@pytest.fixture(scope="session")
def format2_model_path(tmp_path_factory):
    return write_format2_model(tmp_path_factory.mktemp("format2") / "format2.model")


@pytest.fixture(scope="session")
def model_path(fit_model, sample_passages):
    return fit_model("sample", sample_passages)


@pytest.fixture(scope="session")
def other_model_path(fit_model):
    """A model of another space than model_path."""
    return fit_model("other", generate_passages(1000, seed=2), seed=2)


@pytest.fixture(scope="session")
def embedder(model_path):
    return Embedder(model_path)


@pytest.fixture(scope="session")
def embedders_by_space(model_path, embedder):
    return {get_model_space(model_path): embedder}


@pytest.fixture(scope="session")
def sample_oracle(embedder, sample_passages):
    return Oracle(embedder, sample_passages)


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory, model_path):
    """Yield start(**options). On exit, close its clusters and delete their data, keeping the logs."""

    def start(**options):
        cluster = Cluster(
            tmp_path_factory.mktemp("cluster"), **CLUSTER_DEFAULTS | {"model": model_path} | options
        )
        cluster.__enter__()
        stack.callback(cluster.remove_data)
        stack.callback(cluster.close)
        return cluster

    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def start_cluster(tmp_path_factory, model_path):
    """start_cluster(shards=16, ...) returns a running, empty Cluster that lives until the test ends."""
    with open_cluster_factory(tmp_path_factory, model_path) as start:
        yield start


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, model_path):
    """Like start_cluster, for a module's own fixture. Mark the module with xdist_group to start it once."""
    with open_cluster_factory(tmp_path_factory, model_path) as start:
        yield start


@pytest.fixture
def loaded_cluster(start_cluster, sample_passages):
    """4 shards x 3 replicas on 3 nodes with 2 gateways, holding sample_passages."""
    cluster = start_cluster()
    cluster.client.load_passages(sample_passages)
    return cluster
