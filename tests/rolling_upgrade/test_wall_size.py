"""Until the finalization, a wall stays within the limit of release 0.3.0, which counts its name."""

import bisect

from support.keys import connect, create_admin_key
from support.releases import replace_processes, start_previous_cluster


def test_name_counts_toward_the_size_of_a_wall_until_the_finalization(start_cluster, monkeypatch):
    options = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}
    cluster = start_previous_cluster(start_cluster, monkeypatch, **options)
    replace_processes(cluster)
    cluster.client.put_passage("lease", "Rent.", {"m": 1})
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    principals = [f"user:{index:020}" for index in range(10_000)]

    def send_wall(name, principal_count):
        wall = {"filter": {"m": 1}, "deny": principals[:principal_count]}
        return admin.send_request("PUT", f"/v1/walls/{name}", wall).status

    counts = range(len(principals))
    max_count = bisect.bisect_left(counts, True, key=lambda count: send_wall("w", count) == 413) - 1
    assert send_wall("w" * 100, max_count) == 413
    cluster.run_command("cluster", "finalize-upgrade", "--api-key", secret)
    assert send_wall("w" * 100, max_count) == 200
