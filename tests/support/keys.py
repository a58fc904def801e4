"""Steps of the tests that use API keys on a cluster without TLS."""

from .client import CONNECTION_ERRORS, Client
from .recovery import set_argument
from .waiting import wait_until


def connect(cluster, secret=None, gateway_index=0):
    return Client(
        cluster.urls[gateway_index], headers={"Authorization": f"Bearer {secret}"} if secret else {}
    )


def create_admin_key(client, name):
    return client.send_request("POST", "/v1/keys", {"name": name, "role": "admin"}).expect_json()["secret"]


def get_access_status(client):
    """Return the status of a request that needs an admin key and no shard, or None without a connection."""
    try:
        return client.send_request("GET", "/v1/keys").status
    except CONNECTION_ERRORS:
        return None


def wait_for_access_status(client, expected_status):
    wait_until(lambda: get_access_status(client) == expected_status, f"the status is {expected_status}")


def replace_voters_without_gateways(cluster, names, metrics_client):
    """Stop the gateways, which alone change the key voters. Then kill the nodes and await their rebuilds.

    The cluster has one shard and one controller, whose metrics metrics_client reads.
    """
    cluster.kill_processes(*cluster.list_names("gateway"), "controller-0")
    set_argument(cluster, "controller-0", "--rebuild-timeout-seconds", 1)
    cluster.start_processes("controller-0")

    def are_replaced(dead_count):
        try:
            lines = metrics_client.send_request("GET", "/metrics").body.decode().splitlines()
        except CONNECTION_ERRORS:
            return False
        gauges = {
            'members{alive="false",role="node"}': dead_count,
            'replicas{state="unreachable"}': 0,
            'shards{condition="degraded"}': 0,
            'shards{condition="moving"}': 0,
        }
        return all(f"driftless_cluster_{series} {value}" in lines for series, value in gauges.items())

    for dead_count, name in enumerate(names, 1):
        cluster.kill_processes(name)
        wait_until(lambda count=dead_count: are_replaced(count), f"{name} is replaced")
