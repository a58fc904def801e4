import pytest
from support.secured import SecuredCluster


@pytest.fixture(scope="module")
def secured(start_module_cluster):
    return SecuredCluster(start_module_cluster(tls=True))


@pytest.fixture
def private_secured(start_cluster):
    """For a test that stops processes."""
    return SecuredCluster(start_cluster(tls=True))
