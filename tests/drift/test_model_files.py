"""Model files and unreported incidents survive deletion, damage and restarts."""

import hashlib
import os
import time

from support.binary import run_driftless
from support.recovery import assert_passage_ids, set_argument, write_passages
from support.waiting import wait_until


def get_stored_model_path(cluster, name, model_path):
    digest = hashlib.sha256(model_path.read_bytes()).hexdigest()
    return cluster.get_data_directory(name) / "models" / f"{digest}.model"


def test_members_restart_without_their_model_file(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    names = cluster.list_names("controller", "node", "gateway")
    cluster.kill_processes(*names)
    for name in names:
        set_argument(cluster, name, "--model", tmp_path / "deleted.model")
    cluster.start_processes(*names)
    assert_passage_ids(cluster, expected_ids)


def test_controller_refuses_a_model_copy_that_it_cannot_write(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    cluster.kill_processes("controller-0")
    set_argument(cluster, "controller-0", "--active-model-copy", tmp_path / "missing" / "active.model")
    result = run_driftless(*cluster.get_process("controller-0")["argv"][1:], check=False, timeout_s=60)
    assert result.returncode != 0
    assert "must be in a writable directory" in result.stderr


def test_damage_that_keeps_the_modification_time_is_repaired(start_cluster, model_path):
    cluster = start_cluster(shards=1, controllers=1)
    path = get_stored_model_path(cluster, "gateway-0", model_path)
    time.sleep(3)  # The first check after a start reads the file, whatever its modification time.
    expected_content = model_path.read_bytes()
    damaged_path = path.parent.parent / "damaged"
    damaged_path.write_bytes(expected_content[:-1] + bytes([expected_content[-1] ^ 1]))
    os.utime(damaged_path, ns=(path.stat().st_atime_ns, path.stat().st_mtime_ns))
    damaged_path.replace(path)
    wait_until(lambda: path.read_bytes() == expected_content, "the file is restored")


def test_failed_write_of_a_model_is_repeated(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=1)
    path = get_stored_model_path(cluster, "node-0", other_model_path)
    cluster.pause_processes("node-0")
    path.parent.rename(path.parent.with_name("moved"))
    path.parent.touch()  # No file can be created below it.
    cluster.resume_processes("node-0")
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    wait_until(lambda: "cannot keep a copy" in cluster.read_log("node-0"), "the write fails")
    path.parent.unlink()
    wait_until(path.exists, "the file is written")
    assert path.read_bytes() == other_model_path.read_bytes()


def test_unreported_incident_survives_a_crash(start_cluster, model_path):
    cluster = start_cluster(shards=1, controllers=1)
    cluster.kill_processes("controller-0")
    get_stored_model_path(cluster, "node-0", model_path).write_bytes(b"damaged")
    wait_until((cluster.get_data_directory("node-0") / "incidents").exists, "the incident is stored")
    cluster.kill_processes("node-0")
    cluster.start_all()

    def list_incidents():
        return cluster.client.send_request("GET", "/v1/incidents").parse_json().get("incidents")

    incidents = wait_until(list_incidents, "the controller has the incident")
    assert {(entry["process"], entry["detector"]) for entry in incidents} == {("node-0", "model_file")}
