"""The deletes of cluster version 1 keep a document behind its wall when an export is loaded later."""

from support.binary import BINARY
from support.releases import set_binary, start_previous_cluster
from support.waiting import wait_until
from support.workspace import Workspace


def test_export_revives_no_part_of_a_document_that_was_walled_before_the_upgrade(
    start_cluster, monkeypatch, tmp_path
):
    cluster = start_previous_cluster(
        start_cluster, monkeypatch, shards=1, replicas=1, nodes=1, gateways=1, controllers=1
    )
    workspace = Workspace(
        cluster, cluster.run_command("key", "create", "root", "--role=admin").stdout.strip(), tmp_path
    )
    lines = [
        {"id": name, "passages": ["The parties.", "The price.", "The term."], "metadata": {"access": "open"}}
        for name in ("falcon", "lease")
    ]
    workspace.admin.send_request("POST", "/v1/documents", lines).expect_json()
    secret = workspace.create_key("read", access="restricted")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    for passage_id in ("falcon#0", "falcon#1", "lease#0"):
        workspace.admin.delete_passage(passage_id)
    workspace.run_command("update", "--filter=document=falcon", "--set=access=restricted", "--confirm")
    for name in ("falcon", "lease"):
        workspace.run_command("delete", f"--filter=document={name}", "--confirm")
    names = cluster.list_names("controller", "gateway", "node")
    cluster.kill_processes(*names)
    for name in names:
        set_binary(cluster, name, BINARY)
    cluster.start_processes(*names)
    for command in (["cluster", "finalize-upgrade"], ["count"]):
        wait_until(
            lambda command=command: workspace.run_command(*command, check=False).returncode == 0,
            f"{command} succeeds",
        )
    for _ in range(2):
        assert workspace.run_command("load", "export.jsonl", check=False).returncode == 1
        listing = workspace.run_command("list", api_key=secret).stdout
        assert "falcon" not in listing and listing.count("lease#") == 3
