"""Updates and deletes by filter that meet a lost text, a split or the revocation of their key."""

import signal
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest
from support.audit_log import read_audit_lines
from support.corpus import generate_passages
from support.database_files import flip_bit, get_database
from support.keys import connect, create_admin_key
from support.oracle import compute_shard
from support.waiting import wait_until

# Each passage takes milliseconds to get this list, so the update runs for many steps.
LONG_LIST = [f"u{index:04d}" for index in range(1500)]


def load_matter(client, count, shard_count=1):
    ids = [id for id in map("p{}".format, range(count * shard_count)) if compute_shard(id, shard_count) == 0]
    client.load_passages([{"id": id, "text": "The rent is due.", "metadata": {"matter": "m1"}} for id in ids])
    return len(ids)


def start_long_update(executor, client, reader):
    body = {"filter": {"matter": "m1"}, "set": {"readers": LONG_LIST, "state": "closed"}}
    reader.declare_field("state")
    update = executor.submit(client.send_request, "POST", "/v1/update", body)
    wait_until(lambda: reader.count_passages({"state": "closed"}), "the update runs", interval_s=0.005)
    return update


def test_update_ends_without_a_lost_text_and_lets_it_be_replaced(start_cluster):
    cluster = start_cluster(shards=1, nodes=1, replicas=1, gateways=1)
    client = cluster.client
    passages = [
        {"id": f"p{index}", "text": passage["text"], "metadata": {"matter": "m1"}}
        for index, passage in enumerate(generate_passages(8500, seed=5))
    ]
    client.load_passages(passages)
    pack_path = get_database(cluster, "node-0") / "texts/0/000000.pack"
    wait_until(pack_path.exists, "the pack is written")
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    flip_bit(pack_path, 5)
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    assert client.send_request("GET", "/v1/passages/p0").status == 503

    response = client.send_request("POST", "/v1/update", {"filter": {"matter": "m1"}, "set": {"year": 2020}})
    message = response.expect_error(503)
    assert f"changed {len(passages) - 1} passages" in message and "no intact copy" in message
    client.put_passage("p0", passages[0]["text"], {"matter": "m1", "year": 2020})
    assert client.count_passages({"year": 2020}) == len(passages)


def test_revocation_stops_and_names_a_running_update(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    passage_count = load_matter(admin, 20000)
    leaver = connect(cluster, create_admin_key(admin, "leaver"))
    with ThreadPoolExecutor(1) as executor:
        update = start_long_update(executor, leaver, admin)
        reply = admin.send_request("DELETE", "/v1/keys/leaver").expect_json()
        changed_count = admin.count_passages({"state": "closed"})
        assert update.result().status in (401, 503)
    assert [change["path"] for change in reply["stopped_changes"]] == ["/v1/update"]
    assert reply["unconfirmed_shards"] == []
    intents = [line for line in read_audit_lines(cluster, "leaver") if "intended_filter" in line]
    assert [line["request"] for line in intents] == [reply["stopped_changes"][0]["request"]]

    # This update would apply a running one to all passages.
    admin.send_request(
        "POST", "/v1/update", {"filter": {"matter": "m1"}, "set": {"year": 2020}}
    ).expect_json()
    assert admin.count_passages({"state": "closed"}) == changed_count < passage_count


@pytest.mark.long
def test_update_behind_a_waiting_split_is_never_half_done(start_cluster):
    """The queued updates modify nothing, so the split's copy keeps up. They outlast a write's timeout."""
    cluster = start_cluster(shards=2, nodes=1, replicas=1, gateways=1)
    client = cluster.client
    fields = ["client", "office", "partner", "region"]
    for field in fields:
        client.declare_field(field)
    load_matter(client, 120_000, shard_count=2)
    client.load_passages(
        [{"id": f"f{index}", "text": "Terms.", "metadata": {"matter": "m2"}} for index in range(40)]
    )

    def send_update(body, key):
        return connect(cluster).send_request("POST", "/v1/update", body, {"Idempotency-Key": key}).status

    with ThreadPoolExecutor(30) as executor:
        body = {"filter": {"matter": "m1"}, "set": {"matter": "m1"}}
        queued_updates = [executor.submit(send_update, body, f"q{index}") for index in range(26)]
        wait(queued_updates, return_when=FIRST_COMPLETED)
        cluster.run_command("shards", "split", "--to", 3)
        cluster.wait_for_state(
            lambda state: "is being sealed" in (state["split"] or {}).get("waiting_for", ""), "the seal waits"
        )
        # The key decides which shard is the anchor.
        bodies = {key: {"filter": {"matter": "m2"}, "set": {key: "set"}} for key in fields}
        for key, status in zip(fields, executor.map(send_update, bodies.values(), fields), strict=True):
            assert client.count_passages({key: "set"}) == (40 if status == 200 else 0)
    for key, body in bodies.items():
        assert send_update(body, key) == 200
        assert client.count_passages({key: "set"}) == 40
