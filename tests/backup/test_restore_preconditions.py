"""A restore names what it cannot use in the repository or the target, and leaves the target open."""

import bisect
import contextlib
import subprocess

import pytest
from support.binary import run_driftless
from support.keys import connect, create_admin_key
from support.waiting import wait_until
from support.walls import create_key, put_wall


@pytest.fixture(params=["export", "repository"])
def location(request, tmp_path):
    """The arguments of `backup` and `restore` that name a backup."""
    return [tmp_path / "export"] if request.param == "export" else ["--repository", tmp_path / "repository"]


def test_unfinished_backup_does_not_hide_a_missing_start_object(start_small_cluster, directory_repository):
    source, target = start_small_cluster(), start_small_cluster()
    backup_ids = []
    for index in range(3):
        source.client.put_passage(f"p{index}", "Rent.")
        backup_ids.append(directory_repository.create_backup(source)["backup"])
    request = {"repository": directory_repository.format_location()}
    source.client.send_request("POST", "/v1/backups/create", request).expect_json()
    for backup_id in (backup_ids[0], backup_ids[2]):
        (directory_repository.path / "started" / backup_id).rename(
            directory_repository.path.parent / backup_id
        )
    for flags in ([], ["--backup", backup_ids[1]]):
        result = directory_repository.run_command(target, "restore", *flags, check=False)
        assert result.returncode == 1 and f"lacks started/{backup_ids[2]}" in result.stderr
        assert "add --ignore-damaged-backups" in result.stderr and target.client.count_passages() == 0

    # An interrupted prune leaves an earlier manifest without its start object.
    (directory_repository.path.parent / backup_ids[2]).rename(
        directory_repository.path / "started" / backup_ids[2]
    )
    directory_repository.run_command(target, "restore")
    assert target.client.count_passages() == 3


def test_keys_are_added_although_walls_hide_all_passages_from_the_operator(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.put_passage("lease", "Rent.", {"client": "acme"})
    secret = create_admin_key(source.client, "root")
    reader = connect(target, create_key(connect(source, secret), "bob"))
    put_wall(connect(source, secret), "operators", {"client": "acme"}, deny=["key:operator"])
    source.run_command("backup", *location, "--api-key", secret)
    operator_secret = create_admin_key(target.client, "operator")
    command = ["restore", *location, "--api-key", operator_secret]
    assert "--merge --revive-keys" in target.run_command(*command).stderr
    target.run_command(*command, "--merge", "--revive-keys")
    assert reader.count_passages() == 1 and connect(target, operator_secret).count_passages() == 0

    connect(target, secret).delete_passage("lease")
    assert "has been emptied" in target.run_command(*command, "--merge", check=False).stderr


def test_unfit_declaration_of_the_target_leaves_it_open(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.put_passage("lease", "Rent.", {"signed": "unknown", "fee": 5})
    source.run_command("backup", *location)
    target.client.declare_field("signed", "date")
    target.client.declare_field("fee", "number")
    for flags in ([], ["--merge"]):
        result = target.run_command("restore", *location, *flags, check=False)
        assert result.returncode == 1 and target.client.count_passages() == 0
        assert "declarations of signed:" in result.stderr and "schema remove" in result.stderr
    target.run_command("schema", "remove", "signed")
    target.run_command("restore", *location)
    assert target.client.count_passages({"fee": {"gt": 1}}) == 1

    # The backup need not fit a declaration that follows the restore.
    target.client.put_passage("lease", "Rent.", {"signed": "2024-03-01"})
    target.client.declare_field("signed", "date")
    assert "already finished" in target.run_command("restore", *location, "--merge").stdout


def test_declaration_that_a_wall_of_the_target_pins_leaves_it_open(start_small_cluster, tmp_path):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.declare_field("matter")
    source.client.put_passage("lease", "Rent.", {"matter": "M-7"})
    source.run_command("backup", tmp_path / "export")
    secret = create_admin_key(target.client, "operator")
    admin = connect(target, secret)
    admin.declare_field("matter", "number")
    put_wall(admin, "conflict", {"matter": 7}, deny=["group:sales"])
    command = ["restore", tmp_path / "export", "--api-key", secret]
    result = target.run_command(*command, check=False)
    assert result.returncode == 1 and "wall" in result.stderr and admin.count_passages() == 0
    admin.send_request("DELETE", "/v1/walls/conflict").expect_json()
    target.run_command(*command)
    assert admin.count_passages() == 1


def test_filter_is_checked_with_the_declarations_of_the_target(start_small_cluster, directory_repository):
    source, target = start_small_cluster(), start_small_cluster()
    for year in (2022, 2024):
        source.client.put_passage(f"p{year}", "Rent.", {"year": year, "signed": f"01/03/{year}"})
    directory_repository.create_backup(source)
    target.client.declare_field("year", "keyword")
    target.run_command("schema", "set", "signed", "--type", "date", "--format", "dmy")
    result = directory_repository.run_command(target, "restore", "--filter", "year>=2023", check=False)
    assert result.returncode == 1 and "keyword" in result.stderr and target.client.count_passages() == 0
    target.client.declare_field("client", "keyword")
    result = directory_repository.run_command(target, "restore", "--filter", "client=acme", check=False)
    assert result.returncode == 1 and 'has the field "client"' in result.stderr
    directory_repository.run_command(target, "restore", "--filter", "signed>=2023-01-01")
    assert target.client.count_passages() == 1 and target.client.get_passage("p2024")


def test_keys_follow_a_filtered_restore_whose_wall_denies_the_operator(
    start_small_cluster, directory_repository
):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.put_passage("lease", "Rent.", {"client": "acme"})
    secret = create_admin_key(source.client, "root")
    reader = connect(target, create_key(connect(source, secret), "bob"))
    put_wall(connect(source, secret), "operators", {"client": "acme"}, deny=["key:operator"])
    directory_repository.create_backup(source, "--api-key", secret)
    command = ["restore", "--filter", "client=acme", "--api-key", create_admin_key(target.client, "operator")]
    assert "--merge --revive-keys" in directory_repository.run_command(target, *command).stderr
    directory_repository.run_command(target, *command, "--merge", "--revive-keys")
    assert reader.count_passages() == 1


def test_backup_restores_after_a_wall_of_the_largest_size_has_changed(
    start_small_cluster, directory_repository
):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.put_passage("lease", "Rent.", {"m": 1})
    secret = create_admin_key(source.client, "root")
    admin = connect(source, secret)
    principals = [f"user:{index:020}" for index in range(10_000)]

    def is_refused(count):
        wall = {"filter": {"m": 1}, "deny": principals[:count]}
        return admin.send_request("PUT", "/v1/walls/w", wall).status == 413

    max_count = bisect.bisect_left(range(len(principals)), True, key=is_refused) - 1
    backup_ids = []
    for count in (max_count, max_count - 1):
        assert not is_refused(count)
        backup_ids.append(directory_repository.create_backup(source, "--api-key", secret)["backup"])
    directory_repository.run_command(target, "restore", "--backup", backup_ids[0], "--api-key", secret)
    assert connect(target, secret).count_passages() == 1


def test_restore_of_another_model_waits_for_a_controller(start_small_cluster, directory_repository, tmp_path):
    run_driftless("model", "create", "--seed", 5, "--output", tmp_path / "other.model")
    source, target = start_small_cluster(), start_small_cluster()
    source.run_command("space", "upgrade", "--model", tmp_path / "other.model", "--wait")
    source.client.put_passage("lease", "Rent.")
    directory_repository.create_backup(source)
    target.kill_processes("controller-0")
    with directory_repository.start_command(target, "restore") as command:
        wait_until(
            lambda: target.client.send_request("POST", "/v1/count", {}).status == 503, "the target closes"
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(2)
        target.start_processes("controller-0")
        output = command.communicate(timeout=120)[0]
    assert command.returncode == 0, output
    assert target.client.count_passages() == 1
