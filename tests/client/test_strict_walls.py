"""The client's wall_removal decides whether a write may take a passage out of a wall."""

import pytest
from driftless import BulkError, Client, Document


def test_client_lifts_a_wall_only_with_permission(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.put_passage("lease#0", "Rent.", {"document": "lease", "access": "restricted"})
    secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    cluster.run_command(
        "key", "create", "ann", "--role", "read", "--deny", "access=restricted", "--api-key", secret
    )
    documents = [Document("lease", "Rent.", {"access": "open"})]
    for options in ({}, {"wall_removal": "strict"}):
        with (
            Client(cluster.urls, api_key=secret, **options) as client,
            pytest.raises(BulkError, match="wall"),
        ):
            client.write_documents(documents)
    with Client(cluster.urls, api_key=secret, wall_removal="allow") as client:
        assert client.write_documents(documents) == 1
