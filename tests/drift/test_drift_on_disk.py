"""Drift as it arrives in production: through files and flags, while a process is down."""

import shutil
import struct

import pytest
import xxhash
from support.drift import DRIFTS, SENSITIVE_TEXTS
from support.oracle import Oracle
from support.workload import Workload


def seal_bundle(content):
    """Make the checksum of an edited bundle valid again, as a tool that rewrites models would."""
    [max_word_length] = struct.unpack_from("<I", content, 12)
    struct.pack_into("<Q", content, 16, xxhash.xxh3_64_intdigest(bytes(content[24:]), seed=max_word_length))
    return bytes(content)


@pytest.fixture(params=["other_model", "tokenizer_setting", "one_weight"])
def foreign_bundle(request, model_path, other_model_path):
    """The content of a well-formed bundle of another space."""
    content = bytearray(model_path.read_bytes())
    if request.param == "tokenizer_setting":
        struct.pack_into("<I", content, 12, 4)
    else:
        content[88 + 128 * 1000] ^= 0x40
    return other_model_path.read_bytes() if request.param == "other_model" else seal_bundle(content)


def replace_stored_bundles(directory, content):
    paths = list(directory.glob("models/*.model"))
    assert paths, f"{directory} holds no bundle"
    for path in paths:
        path.unlink()
        path.write_bytes(content)


def check_node_serves(cluster, name, workload, embedder, embedders_by_space):
    """Stop another node, so that name takes half of the searches; then check the history."""
    cluster.wait_until_verified()
    cluster.kill_processes(next(other for other in cluster.list_names("node") if other != name))
    workload.wait_for_progress(full_answer_count=200)
    workload.stop()
    oracle = Oracle(embedder, workload.check_promises(embedders_by_space, 4))
    for query in SENSITIVE_TEXTS:
        oracle.check_search(cluster.client, query, k=1000)


@pytest.fixture
def workload(sensitive_cluster, sensitive_passages):
    with Workload(sensitive_cluster.urls, sensitive_passages, extra_texts=SENSITIVE_TEXTS) as workload:
        workload.wait_for_progress()
        yield workload


@pytest.mark.parametrize("is_wiped", [False, True], ids=["kept_disk", "empty_disk"])
def test_restart_with_other_model_file_keeps_reference_space(
    sensitive_cluster, workload, other_model_path, embedder, embedders_by_space, is_wiped
):
    cluster = sensitive_cluster
    names = ["node-0", "gateway-1", *cluster.list_names("controller")[:1]]
    cluster.kill_processes(*names)
    for name in names:
        argv = cluster.get_process(name)["argv"]
        argv[argv.index("--model") + 1] = str(other_model_path)
        cluster.update_process(name, argv=argv)
        if is_wiped:
            shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_processes(*names)
    workload.wait_for_progress(full_answer_count=300)
    check_node_serves(cluster, "node-0", workload, embedder, embedders_by_space)


def test_replaced_model_files_are_restored_from_peer(
    sensitive_cluster, workload, foreign_bundle, model_path, embedder, embedders_by_space, tmp_path
):
    cluster = sensitive_cluster
    names = ["node-0", "node-1", "gateway-1"]
    (tmp_path / "replaced.model").write_bytes(foreign_bundle)
    cluster.kill_processes(*names)
    for name in names:
        replace_stored_bundles(cluster.get_data_directory(name), foreign_bundle)
        argv = cluster.get_process(name)["argv"]
        argv[argv.index("--model") + 1] = str(tmp_path / "replaced.model")
        cluster.update_process(name, argv=argv)
    cluster.start_processes(*names)
    workload.wait_for_progress()
    check_node_serves(cluster, "node-2", workload, embedder, embedders_by_space)


def test_repair_does_not_install_replaced_model_file(
    sensitive_cluster, workload, foreign_bundle, embedder, embedders_by_space
):
    cluster = sensitive_cluster
    for name in ("node-0", "node-1"):
        replace_stored_bundles(cluster.get_data_directory(name), foreign_bundle)
    cluster.client.inject_fault(**DRIFTS["weights"], shard=0, stored_fraction=1)
    cluster.wait_for_state(lambda state: state["drift_alarm_count"] > 0, "the drift is detected")
    check_node_serves(cluster, "node-2", workload, embedder, embedders_by_space)


@pytest.mark.parametrize("drift_name", ["weights", "rare_token", "scale_tiny"])
@pytest.mark.parametrize("stored_fraction", [0.01, 1])
def test_crash_during_repair_leaves_no_drifted_vector(
    sensitive_cluster, workload, embedder, embedders_by_space, drift_name, stored_fraction
):
    """A restart gives a pristine embedder, so only the vectors on disk still show the drift."""
    cluster = sensitive_cluster
    for shard in (0, 3):
        cluster.client.inject_fault(**DRIFTS[drift_name], shard=shard, stored_fraction=stored_fraction)
        cluster.kill_processes(*cluster.list_names("node"))
        cluster.start_all()
        workload.wait_for_progress()
    check_node_serves(cluster, "node-0", workload, embedder, embedders_by_space)


@pytest.mark.parametrize("target_name", ["node-0", "node-1"], ids=["own_backup", "other_node"])
def test_disk_copied_from_drifted_replica_is_repaired(
    sensitive_cluster, workload, embedder, embedders_by_space, tmp_path, target_name
):
    cluster = sensitive_cluster
    cluster.client.inject_fault(**DRIFTS["weights"], shard=1, stored_fraction=1)
    cluster.kill_processes("node-0")
    shutil.copytree(cluster.get_data_directory("node-0"), tmp_path / "drifted")
    cluster.start_processes("node-0")
    workload.wait_for_progress(write_count=100)
    cluster.wait_until_verified()
    cluster.kill_processes(target_name)
    shutil.rmtree(cluster.get_data_directory(target_name))
    shutil.move(tmp_path / "drifted", cluster.get_data_directory(target_name))
    cluster.start_processes(target_name)
    workload.wait_for_progress(write_count=100)
    check_node_serves(cluster, target_name, workload, embedder, embedders_by_space)
