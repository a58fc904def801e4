"""Valid writes of deleted passages that are refused."""

import pytest
from support.keys import connect, create_admin_key
from support.walls import create_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 951: the first passage decides for a file")
def test_load_revives_a_file_whose_passages_differ_in_metadata(start_small_cluster, tmp_path):
    cluster, path, listing = start_small_cluster(), tmp_path / "lease.txt", tmp_path / "listing.jsonl"
    path.write_text(
        "\n\n".join(f"{index}. Rent. " + "The tenant shall pay on time. " * 20 for index in (1, 2))
    )
    cluster.run_command("load", "--documents", path, "--metadata", "client=globex")
    clause = cluster.client.list_passages()[-1]
    cluster.client.put_passage(clause["id"], clause["text"], clause["metadata"] | {"client": "acme"})
    listing.write_text(cluster.run_command("list").stdout)
    secret = create_admin_key(cluster.client, "root")
    create_key(connect(cluster, secret), "bob", deny={"client": "acme"})
    cluster.run_command("delete", "--filter", f"document={path}", "--api-key", secret)
    assert cluster.run_command("load", listing, "--api-key", secret, check=False).returncode == 0
