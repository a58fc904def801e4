"""A replica that copies its shard over a slow link."""

import contextlib
import random
import re
import signal
import time

import pytest
from support.cluster import list_replicas
from support.database_files import get_database
from support.disk_faults import DiskFaults
from support.proxy import TcpProxy
from support.recovery import erase_disks, set_argument
from support.waiting import wait_until

SOURCE_NODES = ("node-0", "node-1")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=1, controllers=1)


@contextlib.contextmanager
def proxy_source_nodes(cluster):
    with contextlib.ExitStack() as stack:
        proxies = []
        for name in SOURCE_NODES:
            proxies.append(
                stack.enter_context(TcpProxy(f"127.0.0.1:{cluster.get_process(name)['ports'][0]}"))
            )
            cluster.kill_processes(name)
            set_argument(cluster, name, "--advertise", proxies[-1].address)
            cluster.start_processes(name)
            cluster.wait_until_verified()
        yield proxies


@contextlib.contextmanager
def start_slow_rebuild(cluster, bytes_per_s):
    """Give node-2 an empty disk, and let it copy a shard of about 2 MB at bytes_per_s.

    Yield the proxies of the other nodes, and the DiskFaults of node-2.
    """
    with contextlib.ExitStack() as stack:
        proxies = stack.enter_context(proxy_source_nodes(cluster))
        faults = stack.enter_context(DiskFaults(cluster, "node-2"))
        generator = random.Random(1)
        cluster.client.load_passages(
            [
                {"id": f"p{index}", "text": "supplier " + generator.randbytes(400).hex(" ", 4)}
                for index in range(1500)
            ]
        )
        cluster.run_command("erase", "--wait")  # Trims the log, so that the node needs a snapshot.
        cluster.kill_processes("node-2")
        erase_disks(cluster, ["node-2"])
        wait_until(cluster.can_write_all_shards, "node-2 is evicted")
        for proxy in proxies:
            proxy.response_bytes_per_s = bytes_per_s
        faults.start_process()
        wait_until(
            lambda: "installing a snapshot" in cluster.read_current_log("node-2"), "the transfer starts"
        )
        yield proxies, faults


def test_snapshot_finishes_on_a_slow_link(cluster):
    with start_slow_rebuild(cluster, 120_000):
        cluster.wait_until_verified()


@pytest.mark.parametrize("name", SOURCE_NODES)
def test_restarted_replica_serves_before_the_rebuild_ends(cluster, name):
    with start_slow_rebuild(cluster, 10_000):
        epoch = cluster.client.get_cluster_state()["shards"][0]["epoch"]
        cluster.kill_processes(name)
        cluster.wait_for_state(
            lambda state: state["shards"][0]["epoch"] > epoch, "an epoch depends on node-2"
        )
        cluster.start_processes(name)
        wait_until(cluster.can_write_all_shards, "the shard accepts writes")
        cluster.wait_for_full_answers()
        assert cluster.client.get_cluster_state()["shards"][0]["replicas"][2]["state"] == "recovering"


def test_replica_is_rebuilt_elsewhere_if_its_snapshot_blocks_on_the_disk(start_cluster):
    cluster = start_cluster(
        nodes=4, shards=1, controllers=1, controller_argument="--rebuild-timeout-seconds=3"
    )
    cluster.run_command("nodes", "drain", "node-3")  # It receives no replica before the disk blocks.
    with start_slow_rebuild(cluster, 10_000) as (proxies, faults):
        faults.set_rule("sync", ".log")
        for proxy in proxies:
            proxy.response_bytes_per_s = None
        faults.wait_for_match()
        cluster.run_command("nodes", "undrain", "node-3")
        cluster.wait_for_state(
            lambda state: [replica["node"] for replica in list_replicas(state)] == [*SOURCE_NODES, "node-3"],
            "node-3 has replaced node-2",
        )


def load_and_delete_pack(cluster, passages):
    """Leaves node-2 stopped, without its first pack."""
    pack_path = get_database(cluster, "node-2") / "texts/0/000000.pack"
    cluster.client.load_passages(passages)
    wait_until(pack_path.exists, "the pack exists")
    cluster.client.delete_passage("absent")
    cluster.run_command("erase", "--wait")  # Makes the pack's row durable.
    cluster.kill_processes("node-2")
    pack_path.unlink()


def wait_for_pack_repair(cluster):
    wait_until(lambda: is_pack_repaired(cluster.read_current_log("node-2")), "the pack is repaired")


def is_pack_repaired(log):
    return re.search(r"replaced (\d+) of \1 damaged", log)


def test_shutdown_interrupts_the_repair_of_a_pack(cluster):
    generator = random.Random(1)
    passages = [
        {"id": f"p{index}", "text": "supplier " + generator.randbytes(30).hex(" ", 4)}
        for index in range(8300)
    ]
    with proxy_source_nodes(cluster) as proxies:
        load_and_delete_pack(cluster, passages)
        for proxy in proxies:
            proxy.response_bytes_per_s = 40_000  # The pack takes about 20 s.
        cluster.start_processes("node-2")
        wait_until(lambda: "000000.pack" in cluster.read_current_log("node-2"), "node-2 misses the pack")
        time.sleep(3)
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        assert not is_pack_repaired(cluster.read_log("node-2"))
        assert "no other replica" not in cluster.read_log("node-2").rpartition("node-2 is stopping")[2]
        for proxy in proxies:
            proxy.response_bytes_per_s = None
        cluster.start_processes("node-2")
        wait_for_pack_repair(cluster)


def test_deleted_pack_is_repaired_on_a_slow_link(cluster):
    generator = random.Random(1)
    # The first texts fill one reply. The others complete the pack.
    passages = [
        {"id": f"p{index}", "text": "supplier " + generator.randbytes(500 if index < 256 else 1).hex(" ", 4)}
        for index in range(8300)
    ]
    with proxy_source_nodes(cluster) as proxies:
        load_and_delete_pack(cluster, passages)
        for proxy in proxies:
            proxy.response_bytes_per_s = 120_000
        cluster.start_processes("node-2")
        wait_for_pack_repair(cluster)


def test_drift_is_repaired_while_packs_are_copied_over_a_slow_link(start_cluster):
    """The node has fewer threads for repairs than missing packs."""
    cluster = start_cluster(shards=2, controllers=1, node_threads=1)
    generator = random.Random(1)
    passages = [
        {"id": f"p{index}", "text": "supplier " + generator.randbytes(30).hex(" ", 4)}
        for index in range(17_400)
    ]
    with proxy_source_nodes(cluster) as proxies:
        cluster.client.load_passages(passages)
        second_pack_path = get_database(cluster, "node-2") / "texts/1/000000.pack"
        wait_until(second_pack_path.exists, "the pack of shard 1 exists")
        load_and_delete_pack(cluster, passages[:1])
        second_pack_path.unlink()
        for proxy in proxies:
            proxy.response_bytes_per_s = 10_000  # The packs take over two minutes.
        cluster.start_processes("node-2")
        wait_until(
            lambda: cluster.read_current_log("node-2").count("of its pack await a copy") >= 2,
            "the first attempts have timed out",
        )
        time.sleep(2)  # The second ones begin, with a longer timeout.
        cluster.wait_until_verified()
        cluster.client.inject_fault(kind="weights", shard=0, replica=2, stored_fraction=0)
        wait_until(lambda: "repaired shard 0" in cluster.read_current_log("node-2"), "the drift is repaired")
        assert not is_pack_repaired(cluster.read_current_log("node-2"))
        for proxy in proxies:
            proxy.response_bytes_per_s = None
        wait_for_pack_repair(cluster)
