"""An attachment that is added while an update puts its e-mail behind a wall ends up behind that wall."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.walls import create_key, put_wall

OPEN = {"matter": "falcon", "access": "open"}
EMAIL = {"id": "mail.eml#0", "text": "See the attachment.", "metadata": OPEN | {"document": "mail.eml"}}
ATTACHMENT = {
    "id": "mail.eml/terms.txt#0",
    "text": "The price is 40 million.",
    "metadata": OPEN | {"document": "mail.eml/terms.txt", "document_attachment": "terms.txt"},
}


@pytest.mark.parametrize("command", ["load", "restore"])
def test_attachment_that_an_update_overtakes_is_checked_again(start_cluster, tmp_path, command):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, controllers=1, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy, ThreadPoolExecutor() as executor:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.client.load_passages([EMAIL, ATTACHMENT])
        (tmp_path / "export.jsonl").write_text(
            cluster.run_command("list", "--filter=document=mail.eml/terms.txt").stdout
        )
        secret = create_admin_key(cluster.client, "root")
        admin = connect(cluster, secret, gateway_index=1)
        reader = connect(cluster, create_key(admin, "eve"))
        put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
        cluster.run_command("backup", "--repository", tmp_path / "backups", "--api-key", secret)
        admin.delete_passage(ATTACHMENT["id"])
        is_delayed, is_released = threading.Event(), threading.Event()

        def delay_write(data):
            if ATTACHMENT["id"].encode() in data:
                is_delayed.set()
                is_released.wait()

        proxy.on_request = delay_write
        arguments = {
            "load": [tmp_path / "export.jsonl"],
            "restore": ["--repository", tmp_path / "backups", "--only-missing"],
        }[command]
        options = ["--api-key", secret]
        try:
            result = executor.submit(cluster.run_command, command, *arguments, *options, check=False)
            assert is_delayed.wait(60)
            update = {"filter": {"matter": "falcon"}, "set": {"access": "restricted"}}
            admin.send_request("POST", "/v1/update", update).expect_json()
        finally:
            is_released.set()
        assert "--allow-wall-removal" in result.result().stderr
        assert reader.count_passages() == 0
