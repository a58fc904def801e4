"""Different values stay different although their XXH3 hashes collide."""

import pytest
from support.binary import run_driftless
from support.client import Client
from support.embedder import Embedder
from support.metrics import read_node_metric
from support.oracle import Oracle
from support.waiting import wait_until

# Both orders of "<" and ">" give the same XXH3-64.
TEXT_TEMPLATE = (
    "The supplier shall pay the fee if the volume is as follows. The {}upp#@## shall pay the fee if "
    "the volume is as follows. The supplier shall pay the fee if the volume is as follows. The suppl"
    "ier shall pay the fee if the volume is as follows. The supplier shall pay the fee if the volume"
    " is as follows. The supplier shall pay the fee if the volume is as follows. The supplier shall "
    "pay the fee if the volume is as follows. The supplier shall pay the fee if the volume is as fol"
    "lows. The supplier shall pay the fee if the volume is as follows. The supplier shall pay the fe"
    "e if the volume is as follows. The supplier shall pay the fee if the vo{}umevlwqas follows. The"
    " supplier shall pay the fee if the volume is as follows. The supplier shall pay the fee if the "
    "volume is as follows. The suppli"
)
TEXTS = [TEXT_TEMPLATE.format(*signs) for signs in ("<>", "><")]


@pytest.mark.parametrize("shard_count", [1, 8])
def test_collapse_keeps_colliding_texts_and_lists_apart(start_cluster, shard_count):
    client = start_cluster(shards=shard_count, replicas=1).client
    # The hashes of the first two lists have equal sums.
    lists = [
        ["taggmei", "tagiegg", "tagkojs", "tagwjyt"],
        ["taghxkw", "tagjmcw", "tagrcbh", "tagyqyc"],
        [7, "7"],
        7,
    ]
    client.load_passages(
        [
            {"id": f"p{index}", "text": TEXTS[index % 2], "metadata": {"tags": tags}}
            for index, tags in enumerate(lists)
        ]
    )
    hits = client.search("supplier", collapse=True)["hits"]
    assert [(hit["id"], hit["copy_count"]) for hit in hits] == [("p0", 2), ("p1", 2)]
    assert [hit["id"] for hit in client.search("supplier", collapse="tags")["hits"]] == ["p0", "p1", "p2"]


def test_entity_tag_of_a_colliding_text_is_outdated(start_cluster):
    cluster = start_cluster(shards=1)
    client = cluster.client
    client.declare_field("client")
    for body in (
        {"name": "root", "role": "admin"},
        {"name": "ann", "role": "write", "deny": {"client": "rival"}},
    ):
        secret = client.send_request("POST", "/v1/keys", body).expect_json()["secret"]
        client = Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})

    def put_text(text, headers=None):
        return client.send_request("PUT", "/v1/passages/a", {"text": text}, headers)

    outdated_tag, current_tag = (put_text(text).headers["ETag"] for text in TEXTS)
    put_text("An outdated edit.", {"If-Match": outdated_tag}).expect_error(412)
    put_text(TEXTS[1], {"If-Match": current_tag}).expect_json()
    released_tag = current_tag.rpartition("-")[0] + '"'
    put_text("An edit.", {"If-Match": released_tag}).expect_json()


def test_vectors_with_colliding_digests_keep_their_terms(start_cluster, tmp_path):
    model_path = tmp_path / "default.model"
    run_driftless("model", "create", "--seed", 0, "--output", model_path)
    cluster = start_cluster(shards=1, replicas=1, nodes=1, model=model_path)
    # Under this model, the two vectors have equal coordinates, and XXH3 hashes with equal upper 48 bits.
    clause = "The Tenant shall pay the rent to the Landlord on the first day of each month,"
    passages = [
        {
            "id": "first",
            "text": f"{clause} under the reference numbers ledgerolvhv, ledgernfvaw, ledgeramssg.",
        },
        {
            "id": "second",
            "text": f"{clause} under the reference numbers ledgerqugjg, ledgerokies, ledgerkjzbq.",
        },
        *({"id": f"filler-{index}", "text": f"Clause {index} of the ledger."} for index in range(2000)),
    ]
    cluster.client.load_passages(passages)
    oracle = Oracle(Embedder(model_path), passages)

    def check_answers():
        for query in ("ledgerqugjg", "ledgerolvhv"):
            assert cluster.client.count_passages(contains=[query]) == 1
            passage, distance = next(iter(oracle.rank_passages(query, None)))
            hits = cluster.client.search(query, k=1)["hits"]
            assert [(hit["id"], hit["distance"]) for hit in hits] == [(passage["id"], distance)]

    def count_probed_anchors():
        return read_node_metric(cluster, "node-0", "driftless_probed_anchors_total")

    check_answers()  # The first search starts the flush.
    # The gauge below is updated as often as 100 anchors are probed.
    previous_count = count_probed_anchors()
    wait_until(lambda: count_probed_anchors() >= previous_count + 600, "an update of the gauge")
    wait_until(
        lambda: read_node_metric(cluster, "node-0", "driftless_rows_awaiting_layout") == 0, "the flush"
    )
    check_answers()
