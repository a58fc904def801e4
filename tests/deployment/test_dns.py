"""Failover while one controller's name does not resolve."""

import os
import signal
import subprocess
from pathlib import Path

from support.waiting import wait_until


def test_lookup_that_hangs_blocks_neither_failover_nor_shutdown(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster()
    library_path = tmp_path / "slow_resolver.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", Path(__file__).with_name("slow_resolver.c"), "-o", library_path],
        check=True,
    )
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
    names = cluster.list_names("node", "gateway")
    cluster.kill_processes(*names)
    for name in names:
        argv = cluster.get_process(name)["argv"]
        index = argv.index("--controllers") + 1
        argv[index] = "dead.test:1," + argv[index].replace("127.0.0.1", "live.test")
        cluster.update_process(name, argv=argv)
    cluster.start_processes(*names)
    cluster.kill_processes(cluster.wait_until_verified()["active_controller"], "node-0")

    def can_write_all_shards():
        paths = [f"/v1/passages/{index}" for index in range(30)]
        return all(
            cluster.client.send_request("PUT", path, {"text": "notice"}).status == 200 for path in paths
        )

    wait_until(can_write_all_shards, "the other controller has replaced the primaries")
    cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
