"""A restored cluster does not know the deletes from before its backup, so an export revives none of them."""

import pytest
from support.keys import connect, create_admin_key
from support.releases import replace_processes, start_previous_cluster
from support.walls import create_key, put_wall

OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}


def write_lines(cluster, directory, kind):
    """Write the passages of cluster to directory, in files whose names start with passages-."""
    if kind == "listing":
        directory.mkdir()
        (directory / "passages-listed.jsonl").write_text(cluster.run_command("list").stdout)
        return
    cluster.run_command("backup", directory)
    if kind == "export_without_manifest":
        (directory / "manifest.json").unlink()


@pytest.mark.parametrize("kind", ["export", "export_without_manifest", "listing"])
def test_export_adds_no_passage_that_a_restored_cluster_has_never_had(start_cluster, tmp_path, kind):
    source, target = start_cluster(**OPTIONS), start_cluster(**OPTIONS)
    for name in ("bid", "deleted_later", "edited"):
        source.client.put_passage(name, "Terms.", {"access": "open"})
    write_lines(source, tmp_path / "old", kind)
    source.client.put_passage("bid", "Terms.", {"access": "restricted"})
    source.client.delete_passage("bid")
    source.run_command("backup", tmp_path / "new")
    target.run_command("restore", tmp_path / "new")
    secret = create_admin_key(target.client, "root")
    admin = connect(target, secret)
    reader = connect(target, create_key(admin, "eve"))
    put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
    admin.delete_passage("deleted_later")
    admin.put_passage("edited", "Other terms.", {"access": "open"})

    load = ["load", *(tmp_path / "old").glob("passages-*"), "--api-key", secret]
    for flags in ([], ["--ignore-field=vector"], ["--ignore-field=version"]):
        assert "has never had it" in target.run_command(*load, *flags, check=False).stderr
    passages = {passage["id"]: passage["text"] for passage in reader.list_passages()}
    assert passages == {"deleted_later": "Terms.", "edited": "Terms."}
    target.run_command(*load, "--allow-wall-removal")
    assert reader.get_passage("bid")


def test_export_revives_no_passage_before_the_finalization(start_cluster, monkeypatch, tmp_path):
    cluster = start_previous_cluster(start_cluster, monkeypatch, **OPTIONS)
    replace_processes(cluster)
    for name in ("bid", "edited"):
        cluster.client.put_passage(name, "Terms.", {"access": "open"})
    for kind in ("export", "listing"):
        write_lines(cluster, tmp_path / kind, kind)
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    reader = connect(cluster, create_key(admin, "eve"))
    put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
    admin.put_passage("bid", "Terms.", {"access": "restricted"})
    admin.delete_passage("bid")
    for kind in ("export", "listing"):
        admin.put_passage("edited", "Other terms.", {"access": "open"})
        load = ["load", *(tmp_path / kind).glob("passages-*"), "--api-key", secret]
        assert "finalize-upgrade" in cluster.run_command(*load, check=False).stderr
        assert [(each["id"], each["text"]) for each in reader.list_passages()] == [("edited", "Terms.")]
    cluster.run_command(*load, "--allow-wall-removal")
    assert reader.get_passage("bid")
