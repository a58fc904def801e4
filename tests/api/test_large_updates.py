"""An update by filter writes no log entry that is much larger than that of a document write."""

PASSAGE_COUNT = 540
PASSAGE_BYTES = 64_000


def test_survey_reads_the_texts_of_a_long_document_once(start_cluster):
    """They fill one reply. If each further reply read them too, it would advance by one passage."""
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    passages = [{"id": f"lease#{index}", "text": "rent".ljust(3000, ".")} for index in range(7000)]
    cluster.client.load_passages(passages)
    update = {"filter": {"document": "lease"}, "set": {"state": "signed"}}
    assert cluster.client.send_request("POST", "/v1/update", update).expect_json() == {"updated_count": 7000}


def test_update_of_too_much_text_in_one_document_is_refused_before_it_starts(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    client = cluster.client
    client.declare_field("state")
    text = "rent".ljust(PASSAGE_BYTES, ".")
    client.load_passages(
        [
            {"id": f"lease#{index}", "text": text, "metadata": {"matter": "m", "part": index % 8}}
            for index in range(PASSAGE_COUNT)
        ],
        batch_size=50,
    )
    client.load_passages([{"id": f"memo{index}", "text": "Rent.", "matter": "m"} for index in range(10)])

    def update_matches(search_filter):
        return client.send_request(
            "POST", "/v1/update", {"filter": search_filter, "set": {"state": "signed"}}
        )

    assert '"lease" have over 33554432 bytes' in update_matches({"matter": "m"}).expect_error(400)
    assert client.count_passages({"state": "signed"}) == 0
    assert update_matches({"part": 0}).expect_json() == {"updated_count": 68}
    # The passages that have the new value are not written again.
    assert update_matches({"matter": "m"}).expect_json() == {"updated_count": PASSAGE_COUNT + 10}
    assert client.count_passages({"state": "signed"}) == PASSAGE_COUNT + 10
