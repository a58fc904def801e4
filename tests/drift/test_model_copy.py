"""The controller's copy of the active model, with unusual paths and links."""

import pytest
from support.binary import run_driftless
from support.recovery import set_argument
from support.waiting import wait_until


@pytest.mark.parametrize("file_name", ["active.model", ""])
def test_accepted_model_copy_path_allows_deletion(start_cluster, other_model_path, tmp_path, file_name):
    cluster = start_cluster(shards=1, controllers=1)
    cluster.kill_processes("controller-0")
    set_argument(cluster, "controller-0", "--active-model-copy", tmp_path / file_name)
    result = run_driftless("cluster", "start", "--directory", cluster.directory, "controller-0", check=False)
    if result.returncode != 0 and not file_name:
        assert "--active-model-copy" in cluster.read_current_log("controller-0")
        return
    cluster.wait_until_verified()
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    directory = cluster.get_data_directory("controller-0") / "models"
    wait_until(
        lambda: len(list(directory.glob("*.model"))) == 1, "the retired model is deleted", timeout_s=10
    )


def test_model_copy_replaces_the_target_of_a_link(start_cluster, model_path, other_model_path, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    (tmp_path / "target.model").write_bytes(model_path.read_bytes())
    (tmp_path / "link.model").symlink_to("target.model")
    cluster.kill_processes("controller-0")
    set_argument(cluster, "controller-0", "--active-model-copy", tmp_path / "link.model")
    cluster.start_all()
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    cluster.run_command("erase", "--wait")
    assert (tmp_path / "link.model").is_symlink()
    assert (tmp_path / "target.model").read_bytes() == other_model_path.read_bytes()


def test_erasure_deletes_only_temporary_files_of_the_model_copy(start_cluster, model_path, other_model_path):
    cluster = start_cluster(shards=1, controllers=2)  # They share the copy.
    temporary_path = cluster.directory / "initial.model.tmp-driftless-AbC123"
    operator_path = cluster.directory / "initial.model.tmp-backup"
    operator_path.write_text("operator data")
    temporary_path.write_bytes(model_path.read_bytes())  # As a crash before the rename leaves it.
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    cluster.run_command("erase", "--wait")
    assert not temporary_path.exists()
    assert operator_path.read_text() == "operator data"
    assert (cluster.directory / "initial.model").read_bytes() == other_model_path.read_bytes()


def test_controller_starts_after_the_target_of_the_model_copy_is_deleted(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    (tmp_path / "link.model").symlink_to("deleted.model")
    cluster.kill_processes("controller-0")
    set_argument(cluster, "controller-0", "--active-model-copy", tmp_path / "link.model")
    cluster.start_all()
    cluster.wait_until_verified()
    assert (tmp_path / "link.model").is_symlink()
