import pytest
from support.drift import make_sensitive_passages


@pytest.fixture
def sensitive_passages(sample_passages):
    """Every shard holds passages whose codes the narrow drifts change."""
    return sample_passages + make_sensitive_passages(200)


@pytest.fixture
def sensitive_cluster(start_cluster, sensitive_passages):
    cluster = start_cluster()
    cluster.client.load_passages(sensitive_passages)
    return cluster
