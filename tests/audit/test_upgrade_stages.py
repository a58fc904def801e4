"""Every route stays exact and walled, and an erasure complete, at each stage of an upgrade to format 3.

The tests hold a stage by pausing the controllers. With DRIFTLESS_RELEASED_BINARY, that binary creates the cluster.
"""

import contextlib
import os
import shutil
import threading

import pytest
import support.binary
from support.binary import BINARY
from support.waiting import wait_until

from .node_files import find_tags, list_files
from .reference_store import ReferenceStore

SHARD_COUNT = 2
# The cell and the coordinates, of which a vector file may omit some.
POSITION_BYTES = 17
# On a loaded machine, a write may need a controller to evict a slow replica.
MAX_HOLD_S = 15
RELEASED_BINARY = os.environ.get("DRIFTLESS_RELEASED_BINARY")
PASSAGE_COUNT = int(os.environ.get("DRIFTLESS_UPGRADE_PASSAGE_COUNT", 4000))


def replace_release(cluster, store):
    """One node gets the new release first, which has to leave the answers of the others correct."""
    cluster.kill_processes("node-0")
    cluster.update_process("node-0", argv=[str(BINARY), *cluster.get_process("node-0")["argv"][1:]])
    cluster.start_processes("node-0")
    wait_until(lambda: "version" in cluster.read_current_log("node-0"), "node-0 refuses its peers")
    store.delete_passages(store.put_unique_passages(4)[:2])
    cluster.kill_processes(*cluster.list_names("node", "gateway", "controller"))
    cluster.stop_all()


@pytest.fixture
def deployment(start_cluster, format2_model_path, model_path, monkeypatch):
    """A loaded cluster with a model of format 2, and its store."""
    with monkeypatch.context() as patch:
        patch.setattr(support.binary, "BINARY", RELEASED_BINARY or BINARY)
        cluster = start_cluster(shards=SHARD_COUNT, model=format2_model_path)
    store = ReferenceStore(cluster, [format2_model_path, model_path], SHARD_COUNT)
    store.load_passages(PASSAGE_COUNT)
    if RELEASED_BINARY:
        replace_release(cluster, store)
        cluster.start_all()
    return cluster, store


@contextlib.contextmanager
def hold_stage(cluster, log_text):
    """Pause the controllers once one has logged log_text. They may be a stage further by then."""
    names = cluster.list_names("controller")
    wait_until(lambda: any(log_text in cluster.read_log(name) for name in names), log_text, interval_s=0.002)
    cluster.pause_processes(*names)
    timer = threading.Timer(MAX_HOLD_S, cluster.resume_processes, names)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        cluster.resume_processes(*names)


def start_upgrade(store, model_path):
    store.require_success("POST", "/v1/space/upgrade", model_path.read_bytes())


def find_vectors(cluster, store, passages):
    """Return for each passage, in each space, whether some node's files hold its vector."""
    contents = []
    for directory in map(cluster.get_data_directory, cluster.list_names("node")):
        for path in list_files(directory / "database"):
            with contextlib.suppress(FileNotFoundError):
                contents.append(path.read_bytes())
    return [
        [
            any(vector[POSITION_BYTES:] in content for content in contents)
            for vector in store.list_vectors(passage["text"])
        ]
        for passage in passages
    ]


def check_erasure(cluster, store, passages):
    """Delete half of passages at once, and half after their backfill. The first stays, and must be found."""
    store.delete_passages(passages[1::2])
    wait_until(
        lambda: all(has_new_vector for _, has_new_vector in find_vectors(cluster, store, passages[::2])),
        "the backfill has stored the vectors",
    )
    store.delete_passages(passages[2::2])
    path = "/v1/erasures/" + store.require_success("POST", "/v1/erasures")["id"]
    wait_until(lambda: store.require_success("GET", path)["done"], "the erasure is done", interval_s=0.2)
    tags = {tag for name in cluster.list_names("node") for tag in find_tags(cluster.get_data_directory(name))}
    expected = [True] + [False] * len(passages[1:])
    assert [passage["metadata"]["tag"] in tags for passage in passages] == expected
    assert list(map(any, find_vectors(cluster, store, passages))) == expected


def wait_for_upgrade(store):
    """A gateway that reaches no controller reports a state without the field."""
    wait_until(
        lambda: store.require_success("GET", "/v1/cluster").get("upgrade", True) is None, "the upgrade ends"
    )


def check_final_state(cluster, store):
    wait_for_upgrade(store)
    store.change_passages()
    store.check_reads([0, 1])
    store.check_all_passages()
    print(store.reply_counts)


def test_each_stage_serves_every_route(deployment, model_path):
    cluster, store = deployment
    start_upgrade(store, model_path)
    for log_text in ("building space", "switching queries", "retiring space"):
        with hold_stage(cluster, log_text):
            store.change_passages()
            store.check_reads([0, 1])
    check_final_state(cluster, store)


def test_gateway_and_node_that_missed_the_switch_answer_nothing_stale(deployment, model_path):
    cluster, store = deployment
    start_upgrade(store, model_path)
    with hold_stage(cluster, "building space"):
        cluster.pause_processes("gateway-1", "node-1")
    store.change_passages()
    wait_for_upgrade(store)
    store.change_passages()
    with hold_stage(cluster, "is retired"):
        cluster.resume_processes("gateway-1", "node-1")
        store.check_reads([0, 1], requires_full_replies=False)
    check_final_state(cluster, store)


@pytest.mark.parametrize("fault", ["none", "drift", "empty_disk", "restart"])
def test_erasure_during_the_backfill_leaves_no_text_or_vector(deployment, model_path, fault):
    cluster, store = deployment
    passages = store.put_unique_passages(20)
    start_upgrade(store, model_path)
    with hold_stage(cluster, "building space"):
        if fault in ("empty_disk", "restart"):
            names = cluster.list_names("node")[: 1 if fault == "empty_disk" else None]
            cluster.kill_processes(*names)
            if fault == "empty_disk":
                shutil.rmtree(cluster.get_data_directory(names[0]))
            cluster.start_processes(*names)
    if fault == "drift":
        for shard in range(SHARD_COUNT):
            drift = {"kind": "weights", "magnitude": 0.02, "shard": shard, "replica": 0, "stored_fraction": 1}
            store.require_success("POST", "/v1/faults", drift)
    check_erasure(cluster, store, passages)
    store.check_reads([0, 1])
    check_final_state(cluster, store)
