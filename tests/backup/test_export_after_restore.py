"""A restored cluster does not know the deletes from before its backup, so an export revives none of them."""

from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

OPTIONS = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}


def test_export_adds_no_passage_that_a_restored_cluster_has_never_had(start_cluster, tmp_path):
    source, target = start_cluster(**OPTIONS), start_cluster(**OPTIONS)
    for name in ("bid", "deleted_later", "edited"):
        source.client.put_passage(name, "Terms.", {"access": "open"})
    source.run_command("backup", tmp_path / "old")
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
    assert "has never had it" in target.run_command(*load, check=False).stderr
    passages = {passage["id"]: passage["text"] for passage in reader.list_passages()}
    assert passages == {"deleted_later": "Terms.", "edited": "Terms."}
    target.run_command(*load, "--allow-wall-removal")
    assert reader.get_passage("bid")
