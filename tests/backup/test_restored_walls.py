"""A restore lifts no named wall."""

from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.walls import create_key, list_found_ids, put_wall


def create_source(cluster):
    """Return the secrets of root and of ann, whom a wall keeps from the matter a."""
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    admin.declare_field("matter")
    for matter in "abcd":
        admin.put_passage(matter, "Merger terms.", {"matter": matter})
    put_wall(admin, "w", {"matter": "a"}, deny=["group:paris"])
    return secret, create_key(admin, "ann", groups=["paris"])


def test_backup_holds_walls_and_groups(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    admin_secret, secret = create_source(source)
    walls = [{"name": f"w{index}", "filter": {"matter": index}, "allow_only": []} for index in range(2100)]
    connect(source, admin_secret).send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()
    source.run_command("backup", tmp_path / "backup", "--api-key", admin_secret)
    assert "2101 walls restored" in target.run_command("restore", tmp_path / "backup", "--revive-keys").stdout
    assert list_found_ids(connect(target, secret)) == set("bcd")
    listings = [
        connect(cluster, admin_secret).send_request("GET", "/v1/walls").body for cluster in (source, target)
    ]
    assert listings[0] == listings[1]


def test_walls_of_the_target_and_of_the_latest_backup_hold_too(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    admin_secret, secret = create_source(source)
    repository = ["--repository", tmp_path / "repository"]
    first_id = (
        source.run_command("backup", *repository, "--api-key", admin_secret).stdout.split()[1].rstrip(":")
    )
    put_wall(connect(source, admin_secret), "w", {"matter": "b"}, deny=["group:paris"])
    source.run_command("backup", *repository, "--api-key", admin_secret)

    target_secret = create_admin_key(target.client, "operator")
    connect(target, target_secret).declare_field("matter")
    put_wall(connect(target, target_secret), "w", {"matter": "c"}, deny=["key:ann"])
    restore = target.run_command(
        "restore", *repository, "--backup", first_id, "--revive-keys", "--api-key", target_secret
    )
    assert "the wall w has changed" in restore.stderr
    assert list_found_ids(connect(target, secret)) == {"d"}
