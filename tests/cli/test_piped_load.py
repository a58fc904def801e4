"""`load` sends the lines of a pipe that stays open."""

import subprocess

from support.binary import BINARY
from support.client import encode_json_lines
from support.waiting import wait_until


def test_lines_apply_while_the_pipe_is_open(start_cluster):
    cluster = start_cluster(shards=1, nodes=1, replicas=1, gateways=1, controllers=1)
    put, delete = (
        encode_json_lines([{"id": "note"} | line]) for line in ({"text": "Rent."}, {"delete": True})
    )
    with subprocess.Popen(
        [BINARY, "load", "-", "--url", cluster.urls[0]], stdin=subprocess.PIPE, bufsize=0
    ) as process:
        process.stdin.write(put + delete[:5])
        wait_until(lambda: cluster.client.get_passage("note"), "the put is applied")
        process.stdin.write(delete[5:])
        wait_until(lambda: not cluster.client.get_passage("note"), "the delete is applied")
    assert process.returncode == 0
