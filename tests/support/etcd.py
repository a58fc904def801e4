"""The operator's procedures for etcd."""

import contextlib
import re
import subprocess

from .client import CONNECTION_ERRORS, Client
from .secured import create_member_context
from .waiting import wait_until


def run_etcdctl(cluster, *arguments):
    """Return the command's output."""
    endpoint = f"--endpoints=https://{cluster.get_process('etcd-0')['address']}"
    command = ["etcdctl", endpoint, "--cacert=ca.crt", "--cert=member.crt", "--key=member.key", *arguments]
    return subprocess.check_output(command, cwd=cluster.directory / "tls", text=True)


def replace_etcd_member(cluster, name):
    """Remove the stopped member, add it again, and start it on its empty data directory."""
    argv = cluster.get_process(name)["argv"]
    peer_url = re.search(r"--initial-advertise-peer-urls[= ](\S+)", " ".join(argv))[1]
    other_name = next(other for other in cluster.list_names("etcd") if other != name)
    client = Client(
        f"https://{cluster.get_process(other_name)['address']}", 5, ssl_context=create_member_context(cluster)
    )

    def find_member():
        members = client.send_request("POST", "/v3/cluster/member/list", {}).parse_json()["members"]
        return next((member for member in members if peer_url in member["peerURLs"]), None)

    def register_empty_member():
        """Take the next step; etcd refuses it for some seconds after an election."""
        with contextlib.suppress(*CONNECTION_ERRORS, KeyError):
            if (member := find_member()) is None:
                client.send_request("POST", "/v3/cluster/member/add", {"peerURLs": [peer_url]})
            elif member.get("name"):
                client.send_request("POST", "/v3/cluster/member/remove", {"ID": member["ID"]})
            else:
                return True
        return False

    def has_member_joined():
        with contextlib.suppress(*CONNECTION_ERRORS, KeyError):
            return find_member().get("name")
        return False

    with contextlib.closing(client):
        wait_until(register_empty_member, f"{name} is registered as a new member", interval_s=0.3)
        cluster.update_process(name, argv=[*argv, "--initial-cluster-state=existing"])
        cluster.start_processes(name)
        wait_until(has_member_joined, f"{name} has joined", interval_s=0.3)
