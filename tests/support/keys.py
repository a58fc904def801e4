"""Steps of the tests that use API keys on a cluster without TLS."""

from .client import CONNECTION_ERRORS, Client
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
