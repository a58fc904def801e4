"""Reads the audit log of a gateway."""

import json


def list_audit_files(cluster, name="gateway-0"):
    return sorted(cluster.get_data_directory(name).glob("audit/*.jsonl"))


def read_audit_lines(cluster, key_name, name="gateway-0"):
    paths = list_audit_files(cluster, name)
    lines = [json.loads(line) for path in paths for line in path.read_bytes().split(b"\n")[:-1]]
    return [line for line in lines if line["key"] == key_name]
