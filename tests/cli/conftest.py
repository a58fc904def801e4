import pytest
from support.workspace import Workspace


@pytest.fixture(scope="module")
def cluster_and_secret(start_module_cluster):
    cluster = start_module_cluster()
    return cluster, cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()


@pytest.fixture
def workspace(cluster_and_secret, tmp_path):
    workspace = Workspace(*cluster_and_secret, tmp_path)
    workspace.reset_cluster()
    return workspace
