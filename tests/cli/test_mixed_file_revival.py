"""In a cluster with walls, an export revives a deleted file whose passages differed in their metadata."""

import pytest
from support.keys import connect, create_admin_key
from support.walls import create_key

pytestmark = pytest.mark.xdist_group("mixed_file_revival")


@pytest.fixture(scope="module")
def walled(start_module_cluster):
    """A function that runs a command as an admin, and that admin's client."""
    cluster = start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    admin.declare_field("client")
    create_key(admin, "bob", deny={"client": "secret"})
    return lambda *arguments, **options: cluster.run_command(
        *arguments, "--api-key", secret, **options
    ), admin


def export_mixed_file(walled, tmp_path, changed_index):
    """Return the path of a loaded file with two passages, and that of their export."""
    run_command, admin = walled
    path, export_path = tmp_path / "lease.txt", tmp_path / "export.jsonl"
    path.write_text(
        "\n\n".join(f"{index}. Rent. " + "The tenant shall pay on time. " * 20 for index in (1, 2))
    )
    run_command("load", "--documents", path, "--metadata", "client=globex")
    clause = admin.get_passage(f"{path}#{changed_index}")
    admin.put_passage(clause["id"], clause["text"], clause["metadata"] | {"client": "acme"})
    export_path.write_text(run_command("list", "--filter", f"document={path}").stdout)
    return path, export_path


@pytest.mark.parametrize("changed_index", [0, 1])
def test_load_revives_a_file_whose_passages_differ_in_metadata(walled, tmp_path, changed_index):
    run_command, admin = walled
    path, export_path = export_mixed_file(walled, tmp_path, changed_index)
    run_command("delete", "--filter", f"document={path}")
    run_command("load", export_path)
    assert admin.count_passages({"document": str(path)}) == 2


@pytest.mark.parametrize("is_deleted_together", [False, True])
def test_load_revives_no_passage_whose_file_was_put_behind_a_wall_after_its_delete(
    walled, tmp_path, is_deleted_together
):
    run_command, admin = walled
    path, export_path = export_mixed_file(walled, tmp_path, 1)
    first = admin.get_passage(f"{path}#0")
    if is_deleted_together:
        run_command("delete", "--filter", f"document={path}")
    else:
        admin.delete_passage(f"{path}#1")
    metadata = first["metadata"] | {"client": "secret"}
    admin.put_passage(first["id"], first["text"], metadata, {"Wall-Removal": "allow"})
    admin.delete_passage(first["id"])
    assert run_command("load", export_path, check=False).returncode == 1
    assert admin.count_passages({"document": str(path)}) == 0
