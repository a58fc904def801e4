"""The requests of test_released_requests.py, and the program that stores a cluster which has applied them.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/released_requests.py COMMIT
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from support.client import Client, encode_json_lines
from support.cluster import Cluster
from support.format1_model import write_format1_model

BASE_PORTS = {"41f7d39": 10100, "5c69bda": 10200, "183e2a3": 10300}
# The JSON members beside `id` and `text`. The releases differ in what they store for them, or refuse.
MEMBERS = [
    '"metadata":{}',
    '"metadata":{"client":"acme","tags":["b",1.0],"draft":null}',
    '"metadata":{"amount":250.0,"limit":1e3,"rate":-0.0}',
    '"metadata":{"amount":0.12345678901234567890123,"serial":123456789012345678901234567890}',
    '"metadata":{"signed":"01/03/2024"}',
    '"metadata":{"matter":"10/11/12"}',
    '"metadata":{"signed":"13/03/2024 10:00 +02:00"}',
    '"metadata":{"signed":"01/03/2024"},"version":7',
    '"metadata":{"client":"VANDELAY"}',
    '"metadata":{"Client":"Vandelay"}',
    '"metadata":{"client":"Van-delay"}',
    '"metadata":{"client":"Vandelay"}',
    '"metadata":{"matter":"2024/017"}',
    '"metadata":{"state":"draft","state":"signed"}',
    '"metadata":{"parties":{"buyer":"acme"}}',
    '"client":"acme"',
    '"vector":[1,2]',
]
# Each shard gets over 1,024 of these lines, so that a refused line moves the end of a batch.
PLAIN_LINE_COUNT = 2300
VARIANTS = {"plain": ("admin", {}), "dated": ("admin", {"Date-Order": "dmy"}), "walled": ("walled", {})}


def get_archive_path(release):
    return Path(__file__).with_name("requests") / f"{release}.tar.xz"


def list_requests(variant):
    """Return (method, path, body, headers, passage IDs) for each request."""
    requests, lines, bulk_ids = [], ["not JSON", f'{{"id":"{variant}-removed","delete":true}}'], []
    for index, members in enumerate(MEMBERS):
        passage_id = f"{variant}-put-{index}"
        body = f'{{"id":"{passage_id}","text":"First.",{members}}}'
        condition = {"If-None-Match": "*"} if index == 1 else {}
        requests.append(("PUT", f"/v1/passages/{passage_id}", body, condition, [passage_id]))
    for index, members in enumerate(MEMBERS + MEMBERS[:1] * (PLAIN_LINE_COUNT if variant == "plain" else 9)):
        bulk_ids.append(f"{variant}-line-{index}")
        lines.append(f'{{"id":"{bulk_ids[-1]}","text":"First.",{members}}}')
    return [
        *requests,
        ("DELETE", f"/v1/passages/{variant}-deleted", None, {}, [f"{variant}-deleted"]),
        ("POST", "/v1/bulk", "\n".join(lines), {}, [*bulk_ids, f"{variant}-removed"]),
    ]


def list_passage_ids():
    return [
        each for variant in VARIANTS for *_, passage_ids in list_requests(variant) for each in passage_ids
    ]


def create_client(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def send_requests(cluster, secrets):
    """Return the status and the body of each reply, by idempotency key."""
    replies = {}
    for variant, (key_name, variant_headers) in VARIANTS.items():
        client = create_client(cluster, secrets[key_name])
        for index, (method, path, body, condition, _) in enumerate(list_requests(variant)):
            headers = variant_headers | condition | {"Idempotency-Key": f"{variant}-{index}"}
            response = client.send_request(method, path, body, headers)
            replies[f"{variant}-{index}"] = [response.status, response.parse_json()]
    return replies


def write_archive(release, directory, model_path):
    write_format1_model(model_path)
    options = {"shards": 2, "gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 2}
    with Cluster(directory / "cluster", BASE_PORTS[release], model=model_path, **options) as cluster:
        secrets = {"admin": cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()}
        wall = ["--deny", "client=Vandelay", "--deny", "matter=2024-017", "--api-key", secrets["admin"]]
        secrets["walled"] = cluster.run_command(
            "key", "create", "ann", "--role", "write", *wall
        ).stdout.strip()
        expected = {"secrets": secrets, "replies": send_requests(cluster, secrets)}
        (directory / "expected.json").write_text(json.dumps(expected))
        later_lines = encode_json_lines({"id": each, "text": "Later."} for each in list_passage_ids())
        reply = create_client(cluster, secrets["admin"]).send_bulk(later_lines, {"Wall-Removal": "allow"})
        assert reply.expect_json()["errors"] == []
    shutil.rmtree(directory / "cluster/logs")
    (directory / "cluster/logs").mkdir()
    for path in [*directory.rglob("*.model"), *directory.rglob("wal/*.tmp")]:
        path.write_bytes(b"")
    with tarfile.open(get_archive_path(release), "w:xz") as archive:
        archive.add(directory, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as model_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(model_directory) / "model")
