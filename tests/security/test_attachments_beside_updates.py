"""An attachment that is added while an update puts its e-mail behind a wall ends up behind that wall."""

import contextlib
import itertools
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from email.message import EmailMessage
from types import SimpleNamespace

import pytest
from support.keys import connect, create_admin_key
from support.oracle import compute_shard
from support.proxied_load import run_proxied_load
from support.proxy import TcpProxy, delay_requests, start_proxy
from support.recovery import set_argument
from support.waiting import wait_until
from support.walls import create_key, put_wall
from support.workspace import Workspace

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


def make_attachment(name):
    metadata = OPEN | {"document": f"mail.eml/{name}", "document_attachment": name}
    return ATTACHMENT | {"id": f"mail.eml/{name}#0", "metadata": metadata}


@contextlib.contextmanager
def start_walled_cluster(start_cluster):
    """Yield a cluster with the e-mail on one node and an attachment on the other, and a proxy of the e-mail's node."""
    cluster = start_cluster(shards=2, replicas=1, nodes=2, gateways=2, controllers=1, insecure=True)
    email_shard = compute_shard(EMAIL["id"], 2)
    attachments = (make_attachment(f"{index}.txt") for index in itertools.count())
    stored, added = itertools.islice(
        (each for each in attachments if compute_shard(each["id"], 2) != email_shard), 2
    )
    email_node = cluster.client.get_cluster_state()["shards"][email_shard]["replicas"][0]["node"]
    with start_proxy(cluster, email_node, email_node, "--advertise") as proxy:
        cluster.client.load_passages([EMAIL, stored])
        secret = create_admin_key(cluster.client, "root")
        admin = connect(cluster, secret)
        reader_secret = create_key(admin, "eve")
        put_wall(admin, "restricted", {"access": "restricted"}, deny=["key:eve"])
        yield SimpleNamespace(
            cluster=cluster,
            secret=secret,
            proxy=proxy,
            stored=stored,
            added=added,
            connect_admin=lambda gateway_index=0: connect(cluster, secret, gateway_index),
            connect_reader=lambda: connect(cluster, reader_secret),
        )


def send_update(setup, headers):
    update = {"filter": {"matter": "falcon"}, "set": {"access": "restricted", "reason": "conflict-check"}}
    return setup.connect_admin(1).send_request("POST", "/v1/update", update, headers)


@contextlib.contextmanager
def delay_update(setup, executor, other_passages=()):
    """Yield the future reply and the headers of an update that has reached only the attachments' shard."""

    def is_late_start(data):
        if b"conflict-check" not in data:
            return False
        reader = setup.connect_reader()
        return not reader.get_passage(setup.stored["id"]) and reader.get_passage(EMAIL["id"])

    # An update starts on the shard of its ID first, which must be that of the attachments.
    with delay_requests(setup.proxy, is_late_start) as is_delayed:
        while not is_delayed.is_set():
            passages = [EMAIL, setup.stored, *other_passages]
            setup.connect_admin().send_bulk(passages, {"Wall-Removal": "allow"}).expect_json()
            headers = {"Idempotency-Key": str(uuid.uuid4())}
            reply = executor.submit(send_update, setup, headers)
            wait_until(
                lambda reply=reply: is_delayed.is_set() or reply.done(), "the update ends or is delayed"
            )
        yield reply, headers


def test_attachment_is_refused_while_an_update_is_late_on_the_shard_of_its_email(start_cluster):
    with start_walled_cluster(start_cluster) as setup, ThreadPoolExecutor() as executor:
        with delay_update(setup, executor) as (reply, headers):
            assert setup.connect_admin().send_bulk([setup.added]).status == 429
        reply.result()
        send_update(setup, headers).expect_json()
        errors = setup.connect_admin().send_bulk([setup.added]).expect_json()["errors"]
        assert "may hide its e-mail" in str(errors) and setup.connect_reader().count_passages() == 0


def test_file_load_checks_its_attachments_after_an_update_that_has_missed_them(start_cluster, tmp_path):
    email_shard = compute_shard(EMAIL["id"], 2)
    email_id = next(
        name
        for name in (f"{index}.eml" for index in itertools.count())
        if compute_shard(f"{name}#0", 2) == email_shard != compute_shard(f"{name}/terms.txt#0", 2)
    )
    message = EmailMessage()
    message.set_content("Please sign.")
    message.add_attachment("Acme buys the plant.", filename="terms.txt")
    (tmp_path / email_id).write_text(message.as_string())
    with (
        start_walled_cluster(start_cluster) as setup,
        ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as update_delay,
    ):
        replies, check_indexes = [], []

        def control_update(index, path):
            """Start the update after the e-mail's write, and delay it until the load repeats its check."""
            if not replies and (
                passages := list(setup.connect_admin().list_passages({"document": email_id}))
            ):
                replies.append(update_delay.enter_context(delay_update(setup, executor, passages))[0])
            elif replies and path == "/v1/files/find":
                check_indexes.append(index)
                if len(check_indexes) == 2:
                    update_delay.close()

        flags = [f"--metadata={field}={value}" for field, value in OPEN.items()]
        workspace = Workspace(setup.cluster, setup.secret, tmp_path)
        run_proxied_load(workspace, ["load", "--documents", email_id, *flags], control_update)
        update_delay.close()
        if replies[0].result().status != 200:  # It has timed out on a busy machine.
            send_update(setup, {}).expect_json()
        assert setup.connect_reader().count_passages() == 0


@pytest.mark.long
def test_update_that_has_failed_on_the_shard_of_an_email_cannot_succeed_after_an_attachment(start_cluster):
    with start_walled_cluster(start_cluster) as setup, ThreadPoolExecutor() as executor:
        with delay_update(setup, executor) as (reply, headers):
            wait_until(
                lambda: setup.connect_admin().send_bulk([setup.added]).status == 200, "the update is fenced"
            )
            assert reply.result().status != 200
        assert setup.connect_reader().get_passage(setup.added["id"])
        assert setup.connect_admin(1).send_bulk([setup.added]).expect_json()["errors"] == []
        assert send_update(setup, headers).status == 409
        send_update(setup, {}).expect_json()
        assert setup.connect_reader().count_passages() == 0


def test_update_of_a_field_that_no_wall_uses_delays_no_attachment(start_cluster):
    with start_walled_cluster(start_cluster) as setup, ThreadPoolExecutor() as executor:
        attachments = (make_attachment(f"{index}.txt") for index in itertools.count())
        added = next(
            each for each in attachments if compute_shard(each["id"], 2) == compute_shard(EMAIL["id"], 2)
        )
        with delay_requests(setup.proxy, lambda data: added["id"].encode() in data) as is_delayed:
            reply = executor.submit(setup.connect_admin().send_bulk, [added])
            assert is_delayed.wait(60)
            update = {"filter": {"matter": "falcon"}, "set": {"status": "reviewed"}}
            setup.connect_admin(1).send_request("POST", "/v1/update", update).expect_json()
        assert reply.result().expect_json()["errors"] == []
