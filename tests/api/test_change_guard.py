"""A delete whose filter is a likely mistake needs a confirmation, and a dry run changes nothing."""

import pytest

pytestmark = pytest.mark.xdist_group("change_guard")

CLIENTS = ["Vandelay", "Vandelay", "vandelay", "VANDELAY ", "O'Brien", "O\u2019Brien", "acme", "globex"]
PASSAGES = [
    {"id": f"p{index}", "text": "Payment terms.", "metadata": {"client": client, "matter": index // 2}}
    for index, client in enumerate(CLIENTS)
] + [
    {"id": "p8", "text": "Payment terms.", "metadata": {"Client": "globex", "note": None}},
    {"id": "lease#0", "text": "Rent.", "metadata": {"document": "lease"}},
    {"id": "Lease#0", "text": "Rent.", "metadata": {"document": "Lease"}},
]


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(shards=16, nodes=1)


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.client.load_passages(PASSAGES)
    return shared_cluster


def send_delete(cluster, search_filter, **options):
    return cluster.client.send_request("POST", "/v1/delete", {"filter": search_filter, **options})


@pytest.mark.parametrize(
    ("search_filter", "cause", "match_count"),
    [
        ({"client": {"none_of": "acme"}}, "only negative", 10),
        ([{"matter": {"none_of": [0, 1]}}, {"document": {"exists": False}}], "only negative", 5),
        ({"client": "Vandelay"}, 'client="vandelay", client="VANDELAY "', 2),
        ({"client": ["acme", "O'Brien"]}, 'client="O\u2019Brien"', 2),
        ({"client": "ACME"}, 'client="acme"', 0),
        ({"client": "globex"}, 'Client="globex"', 1),
        ({"matter": {"lte": 1}, "client": {"none_of": "Vandelay"}}, "does not exclude", 2),
    ],
    ids=str,
)
def test_likely_mistake_is_refused_until_it_is_confirmed(cluster, search_filter, cause, match_count):
    message = send_delete(cluster, search_filter).expect_error(400)
    assert cause in message and f"matches {match_count} passages" in message
    preview = send_delete(cluster, search_filter, dry_run=True).expect_json()
    assert preview["deleted_count"] == match_count and cause in preview["refusal"]
    preview = send_delete(cluster, search_filter, dry_run=True, confirm=True).expect_json()
    assert preview == {"deleted_count": match_count, "dry_run": True, "refusal": None}
    assert cluster.client.count_passages() == len(PASSAGES)
    assert send_delete(cluster, search_filter, confirm=True).expect_json() == {"deleted_count": match_count}
    assert cluster.client.count_passages() == len(PASSAGES) - match_count


@pytest.mark.parametrize(
    ("search_filter", "match_count"),
    [
        ({"client": "acme"}, 1),
        ({"client": "initech"}, 0),
        ({"client": "Vandelay", "matter": 0}, 2),
        ({"client": ["O'Brien", "O\u2019Brien"]}, 2),
        ({"client": {"any_of_folded": ["vandelay", "globex"]}}, 6),
        ({"matter": {"gt": 0, "lt": 3}, "client": {"none_of_folded": "obrien"}}, 2),
        ({"document": "lease"}, 1),
    ],
    ids=str,
)
def test_plausible_filter_needs_no_confirmation(cluster, search_filter, match_count):
    assert send_delete(cluster, search_filter).expect_json() == {"deleted_count": match_count}


@pytest.mark.parametrize(
    ("search_filter", "field"),
    [
        ({"clinet": {"none_of": "acme"}}, "clinet"),
        ({"clinet": "acme"}, "clinet"),
        ([{"matter": 3}, {"clinet": {"none_of_folded": "acme"}}], "clinet"),
        ({"matter": {"gte": 0}, "note": {"exists": False}}, "note"),
    ],
    ids=str,
)
def test_no_confirmation_accepts_an_unknown_field(cluster, search_filter, field):
    for options in ({}, {"dry_run": True}, {"confirm": True}):
        message = send_delete(cluster, search_filter, **options).expect_error(400)
        assert f'no passage has the field "{field}"' in message
    assert cluster.client.count_passages() == len(PASSAGES)


def test_the_retry_of_a_delete_succeeds_after_the_last_value_of_its_field_is_gone(cluster):
    cluster.client.put_passage("draft", "Payment terms.", {"is_draft": True})
    body, headers = {"filter": {"is_draft": True}}, {"Idempotency-Key": "drafts"}
    for _ in range(2):
        assert cluster.client.send_request("POST", "/v1/delete", body, headers).expect_json() == {
            "deleted_count": 1
        }


def test_command_previews_refuses_and_confirms(cluster):
    refused = cluster.run_command("delete", "--filter", "client!=acme", check=False)
    assert refused.returncode == 1 and "only negative" in refused.stderr and "--confirm" in refused.stderr
    preview = cluster.run_command("delete", "--filter", "client=Vandelay", "--dry-run")
    assert preview.stdout == "2 passages would be deleted\n" and "vandelay" in preview.stderr
    deletion = cluster.run_command("delete", "--filter", "client=Vandelay", "--any-spelling")
    assert deletion.stdout == "4 passages deleted\n"
    deletion = cluster.run_command("delete", "--filter", "client!=acme", "--confirm")
    assert deletion.stdout == "6 passages deleted\n"


def test_rejects_a_flag_that_is_not_a_boolean(cluster):
    for field in ("dry_run", "confirm"):
        assert field in send_delete(cluster, {"client": "acme"}, **{field: "true"}).expect_error(400)
    assert cluster.client.count_passages() == len(PASSAGES)


def test_other_spelling_of_the_field_document_is_named(start_cluster):
    client = start_cluster(shards=1, nodes=1, replicas=1, gateways=1).client
    client.put_passage("lease-7#0", "The rent is due.")
    client.put_passage("note", "A note.", {"Document": "lease-7"})
    response = client.send_request("POST", "/v1/delete", {"filter": {"Document": "lease-7"}})
    assert 'such as document="lease-7"' in response.expect_error(400)
