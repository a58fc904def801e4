"""The Python client sends conditions and values as they are given, or says that it cannot."""

import copy
import pickle
import statistics
from decimal import Decimal

import pytest
from driftless import BulkError, Client, Passage, RequestError

pytestmark = pytest.mark.xdist_group("client_values")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def test_version_of_a_walled_key_is_not_an_unconditional_write(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.declare_field("client")
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    arguments = ["--role", "write", "--deny", "client=globex", "--api-key", admin_secret]
    secret = cluster.run_command("key", "create", "ann", *arguments).stdout.strip()
    with Client(cluster.urls[0], api_key=secret) as client:
        version = client.put_passage("a", "First text.")
        etag = client.get_passage("a").etag
        client.put_passage("a", "Later text.", if_match=etag)
        with pytest.raises(ValueError, match="if_match is None"):
            client.put_passage("a", "Outdated edit.", if_match=version)
        with pytest.raises(ValueError, match="if_none_match is None"):
            client.put_passage("a", "Outdated edit.", if_none_match=version)
        with pytest.raises(ValueError, match="etag"):
            client.delete_passage("a", if_match=version)
        with pytest.raises(RequestError, match="status=412"):
            client.put_passage("a", "Outdated edit.", if_match=etag)
        assert client.get_passage("a").text == "Later text."


@pytest.mark.parametrize("number", ["33.333333333333333333", "-0.10000000000000001", "9007199254740993.5"])
@pytest.mark.usefixtures("both_clients")
def test_long_decimal_survives_a_get_and_a_put(cluster, number):
    cluster.run_command(
        "load", "-", input=f'{{"id": "a", "text": "Old.", "rate": {number}, "rates": [{number}]}}'
    )
    with Client(cluster.urls[0]) as client:
        metadata = pickle.loads(pickle.dumps(copy.deepcopy(client.get_passage("a").metadata)))
        client.put_passage("a", "New.", metadata)
        for field in ("rate", "rates"):
            assert cluster.run_command("count", "--filter", f"{field}={number}").stdout == "1\n"
        assert str(metadata["rate"]) == number and metadata["rate"] * 2.0 == float(number) * 2
        (group,) = client.count_groups("rate")
        assert (
            client.count_passages({"rate": group.value})
            == client.count_passages({"rate": Decimal(number)})
            == 1
        )


def test_mean_of_long_decimals_can_be_printed_and_written(cluster):
    with Client(cluster.urls[0]) as client:
        client.put_passage("share", "Rent.", {"share": Decimal("0.12345678901234567890123")})
        share = client.get_passage("share").metadata["share"]
        mean = statistics.mean([share, 0.5])
        client.put_passage("share", "Rent.", {"share": mean})
        assert client.get_passage("share").metadata["share"] == float(repr(mean)) == (share + 0.5) / 2


@pytest.mark.usefixtures("both_clients")
def test_write_that_cannot_be_encoded_does_not_stop_the_others(cluster, monkeypatch):
    monkeypatch.setattr("driftless.bulk.MAX_BATCH_LINE_COUNT", 2)
    writes = [Passage(f"w{index}", "Rent.", {"run": "encoding"}) for index in range(9)]
    writes[0] = Passage("w0", "Rent.", {"fee": {1, 2}})
    writes[3] = Passage("w3", " ")
    writes[4] = Passage("w4", b"Rent.")
    writes[8] = Passage("w8", "Rent.", None)
    with Client(cluster.urls[0]) as client, pytest.raises(BulkError) as raised:
        client.write_passages(writes)
    assert (raised.value.submitted_count, raised.value.acknowledged_count) == (9, 5)
    assert [(error.index, error.id, error.is_outcome_unknown) for error in raised.value.errors] == [
        (index, f"w{index}", False) for index in (0, 3, 4, 8)
    ]
    assert cluster.client.count_passages({"run": "encoding"}) == 5
