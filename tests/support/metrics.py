"""The Prometheus metrics of a cluster without TLS."""

import re

from .client import Client


def read_node_metric(cluster, node_name, series):
    """series is a metric's name with its labels. One that does not exist yet is 0."""
    argv = cluster.get_process(node_name)["argv"]
    client = Client("http://" + argv[argv.index("--metrics-listen") + 1])
    metrics = client.send_request("GET", "/metrics").body.decode()
    client.close()
    match = re.search(rf"^{re.escape(series)} (\S+)", metrics, re.MULTILINE)
    return float(match[1]) if match else 0


def read_cluster_metric(cluster, series):
    """A standby controller reports 0."""
    return max(read_node_metric(cluster, name, series) for name in cluster.list_names("controller"))
