"""The operator's procedures for etcd."""

import base64
import contextlib
import io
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


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read_varint(stream) << 7)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def delete_field(message, field_numbers):
    """Return the protobuf message without the nested field whose path is field_numbers."""
    stream, result = io.BytesIO(message), b""
    while (start := stream.tell()) < len(message):
        tag = read_varint(stream)
        field_number, wire_type = divmod(tag, 8)
        if wire_type == 0:
            read_varint(stream)
        else:
            value = stream.read({1: 8, 5: 4}.get(wire_type) or read_varint(stream))
        if field_number != field_numbers[0]:
            result += message[start : stream.tell()]
        elif len(field_numbers) > 1:
            value = delete_field(value, field_numbers[1:])
            result += encode_varint(tag) + encode_varint(len(value)) + value
    return result


def delete_record_field(cluster, key, field_numbers):
    """Apply delete_field to the value of key, which must have that field."""
    url = f"https://{cluster.get_process('etcd-0')['address']}"
    request = {"key": base64.b64encode(key.encode()).decode()}
    with contextlib.closing(Client(url, 30, ssl_context=create_member_context(cluster))) as client:
        (entry,) = client.send_request("POST", "/v3/kv/range", request).expect_json()["kvs"]
        value = base64.b64encode(delete_field(base64.b64decode(entry["value"]), field_numbers)).decode()
        assert value != entry["value"]
        client.send_request("POST", "/v3/kv/put", request | {"value": value}).expect_json()


def replace_etcd_member(cluster, name):
    """Remove the stopped member, add it again, and start it on its empty data directory."""
    argv = cluster.get_process(name)["argv"]
    peer_url = re.search(r"--initial-advertise-peer-urls[= ](\S+)", " ".join(argv))[1]
    context = create_member_context(cluster)
    clients = [
        Client(f"https://{cluster.get_process(other)['address']}", 5, ssl_context=context)
        for other in cluster.list_names("etcd")
        if other != name
    ]

    def find_member(client):
        members = client.send_request("POST", "/v3/cluster/member/list", {}).parse_json()["members"]
        return next((member for member in members if peer_url in member["peerURLs"]), None)

    def register_empty_member():
        """Take the next step; etcd refuses it for some seconds after an election."""
        with contextlib.suppress(*CONNECTION_ERRORS, KeyError):
            if (member := find_member(clients[0])) is None:
                clients[0].send_request("POST", "/v3/cluster/member/add", {"peerURLs": [peer_url]})
            elif member.get("name"):
                clients[0].send_request("POST", "/v3/cluster/member/remove", {"ID": member["ID"]})
            else:
                # The new member exits if the peer that it asks has not applied the addition (etcd issue 14174).
                return all(find_member(client) == member for client in clients[1:])
        return False

    def has_member_joined():
        with contextlib.suppress(*CONNECTION_ERRORS, KeyError):
            return find_member(clients[0]).get("name")
        return False

    with contextlib.ExitStack() as stack:
        for client in clients:
            stack.callback(client.close)
        wait_until(register_empty_member, f"{name} is registered as a new member", interval_s=0.3)
        cluster.update_process(name, argv=[*argv, "--initial-cluster-state=existing"])
        cluster.start_processes(name)
        wait_until(has_member_joined, f"{name} has joined", interval_s=0.3)
