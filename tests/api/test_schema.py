"""Declared fields: what they refuse, how they compare, and how a declaration reaches all shards."""

import calendar
import json
import shlex
import uuid
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from support.client import CONNECTION_ERRORS, Client, encode_json_lines
from support.corpus import write_passages
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("schema")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=4, gateways=2)


@pytest.fixture
def field():
    return f"f{uuid.uuid4().hex[:8]}"


def make_passages(field, values):
    return [
        {"id": f"{field}-{index}", "text": "Payment terms.", "metadata": {field: value}}
        for index, value in enumerate(values)
    ]


def list_values(client, field, condition):
    """Return the matching values, asserting that a search finds the same passages."""
    passages = client.list_passages({field: condition})
    hits = client.search("payment", k=100, filter={field: condition})["hits"]
    assert sorted(hit["id"] for hit in hits) == [passage["id"] for passage in passages]
    return [passage["metadata"][field] for passage in passages]


def find_declaration(client, field):
    fields = client.send_request("GET", "/v1/schema").expect_json()["fields"]
    return next((each for each in fields if each["field"] == field), None)


def connect(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def test_a_delete_by_year_keeps_unix_times_until_the_suggested_declaration(cluster, field):
    times = [calendar.timegm((year, 6, 1, 0, 0, 0)) * 1000 for year in (2015, 2019, 2024)]
    cluster.client.load_passages(make_passages(field, times))
    refusal = cluster.run_command("delete", "--filter", f"{field}>=2024", "--confirm", check=False)
    assert refusal.returncode == 1 and cluster.client.count_passages({field: {"exists": True}}) == 3
    command = shlex.split(refusal.stderr.split("`")[1])
    assert command == f"driftless schema set {field} --type date --format unix_milliseconds".split()
    cluster.run_command(*command[1:])
    assert list_values(cluster.client, field, {"lt": 2020}) == times[:2]
    assert cluster.run_command("delete", "--filter", f"{field}>=2024").stdout.startswith("1 ")
    assert list_values(cluster.client, field, {"exists": True}) == times[:2]


def test_a_declaration_changes_the_next_answer_of_every_gateway(cluster, field):
    values = ["01/03/2024", "03/01/2024"]
    cluster.client.load_passages(make_passages(field, values))
    for round_index in range(6):
        declaring, reading = cluster.get_client(round_index % 2), cluster.get_client(1 - round_index % 2)
        declaring.declare_field(field, "date", ["dmy", "mdy"][round_index % 2])
        hits = reading.search("payment", filter={field: {"gte": "2024-02"}})["hits"]
        assert [hit["metadata"][field] for hit in hits] == [values[round_index % 2]]
    cluster.run_command("schema", "remove", field)
    body = {"query": "payment", "filter": {field: {"gte": "2024-02"}}, "timeout_ms": 30_000}
    assert "schema set" in cluster.get_client(1).send_request("POST", "/v1/search", body).expect_error(400)


def test_a_number_field_compares_and_groups_amounts(cluster, field):
    values = [900, "$1,500", "1500.00 USD", "2.5 million", None]
    cluster.client.load_passages(make_passages(field, values))
    cluster.client.declare_field(field, "number")
    other = cluster.get_client(1)
    assert list_values(other, field, {"gte": "$1,000", "lt": 2000}) == values[1:3]
    groups = other.send_request("POST", "/v1/count", {"group_by": field}).expect_json()["groups"]
    assert sorted(group["count"] for group in groups) == [1, 1, 2]
    assert len(other.search("payment", filter={field: {"exists": True}}, collapse=field)["hits"]) == 3
    assert other.get_passage(f"{field}-1")["metadata"] == {field: "$1,500"}
    assert other.send_request("POST", "/v1/delete", {"filter": {field: 1500}}).expect_json() == {
        "deleted_count": 2
    }


def test_every_write_route_refuses_a_value_that_does_not_fit(cluster, field):
    cluster.client.declare_field(field, "date", "dmy")
    client = cluster.get_client(1)
    body = {"text": "Payment terms.", "metadata": {field: ["01/03/2024", "01/03/75"]}}
    message = client.send_request("PUT", f"/v1/passages/{field}", body).expect_error(400)
    assert all(part in message for part in (field, "01/03/75", "four-digit year")), message
    for path in ("/v1/bulk", "/v1/documents"):
        lines = encode_json_lines(make_passages(field, ["31/03/2024", "03/31/2024"] * 8))
        reply = client.send_request("POST", path, lines).expect_json()
        assert reply["acknowledged"] == 8
        assert [(error["line"], error["code"]) for error in reply["errors"]] == [
            (line, "invalid_argument") for line in range(2, 17, 2)
        ]
        assert all("03/31/2024" in error["message"] for error in reply["errors"])
    update = {"filter": {field: "2024-03-31"}, "set": {field: "soon"}}
    assert "soon" in client.send_request("POST", "/v1/update", update).expect_error(400)
    assert list_values(client, field, {"exists": True}) == ["31/03/2024"] * 16


def test_a_declaration_is_refused_while_a_stored_value_does_not_fit(cluster, field):
    client = cluster.client
    client.load_passages(make_passages(field, [*range(50), "n/a"]))
    message = client.send_request("PUT", f"/v1/schema/{field}", {"type": "number"}).expect_error(400)
    assert f"{field}-50" in message and "n/a" in message
    assert find_declaration(client, field) is None
    client.load_passages(make_passages(field, [*range(50), "unknown"]))
    client.send_request(
        "POST", "/v1/update", {"filter": {field: "unknown"}, "set": {field: None}}
    ).expect_json()
    client.declare_field(field, "number")
    expected = {"field": field, "type": "number", "format": None, "required": False}
    assert find_declaration(cluster.get_client(1), field) == expected
    assert [field, "number"] in map(str.split, cluster.run_command("schema", "show").stdout.splitlines())


@pytest.mark.parametrize(
    ("name", "body", "cause"),
    [
        ("a", {"type": "text"}, "keyword, number or date"),
        ("a", {"type": "date", "format": "%d/%m/%y"}, "century"),
        ("a", {"type": "keyword", "format": "dmy"}, "dmy"),
        ("a", {"type": "date", "requried": True}, "requried"),
        ("a", {}, "type"),
        ("document", {"type": "keyword"}, "ID"),
        ("x" * 257, {"type": "keyword"}, "256"),
    ],
)
def test_an_invalid_declaration_names_its_cause(cluster, name, body, cause):
    assert cause in cluster.client.send_request("PUT", f"/v1/schema/{name}", body).expect_error(400)


def test_a_declaration_and_a_concurrent_write_that_does_not_fit_never_both_succeed(cluster):
    for round_index in range(20):
        field = f"race{round_index}"
        with ThreadPoolExecutor() as pool:
            declaration = pool.submit(
                cluster.client.send_request, "PUT", f"/v1/schema/{field}", {"type": "number"}
            )
            for _ in range(round_index % 5):
                cluster.get_client(1).put_passage(field, "Payment terms.", {field: 1})
            body = {"text": "Payment terms.", "metadata": {field: "n/a"}}
            write = cluster.get_client(1).send_request("PUT", f"/v1/passages/{field}", body)
        # A write that meets the check gets a 429.
        assert (declaration.result().status, write.status) in [(200, 400), (200, 429), (400, 200)]


def test_no_answer_mixes_two_schemas(cluster, field):
    cluster.client.load_passages(make_passages(field, ["01/03/2024"] * 40))
    cluster.client.declare_field(field, "date", "dmy")
    condition, is_finished = {field: {"gte": "2024-02"}}, Event()

    def collect_counts(read_count):
        client, counts = Client(cluster.urls[1]), set()
        while not is_finished.is_set():
            counts.add(read_count(client))
        return counts

    with ThreadPoolExecutor() as pool:
        readers = [
            pool.submit(collect_counts, lambda client: client.count_passages(condition)),
            pool.submit(
                collect_counts, lambda client: len(client.search("pay", k=50, filter=condition)["hits"])
            ),
        ]
        try:
            for date_format in ["mdy", "dmy"] * 20:
                cluster.client.declare_field(field, "date", date_format)
        finally:
            is_finished.set()
    assert [reader.result() for reader in readers] == [{0, 40}] * 2


def test_a_field_that_no_passage_or_declaration_has_is_an_error(cluster, field):
    client = cluster.client
    client.put_passage(field, "Payment terms.", {"client": "acme"})
    body = {"filter": {"client": "acme", field: {"none_of": "x"}}}
    requests = [
        ("/v1/search", {"query": "payment", "timeout_ms": 30_000}),
        ("/v1/count", {}),
        ("/v1/list", {}),
        ("/v1/update", {"set": {"seen": True}, "confirm": True}),
        ("/v1/delete", {"confirm": True}),
    ]
    for path, members in requests:
        assert f'no passage has the field "{field}"' in client.send_request(
            "POST", path, body | members
        ).expect_error(400)
    assert client.count_passages({"CLIENT": {"any_of_folded": "acme"}}) == 1
    client.declare_field(field, "keyword")
    for path, members in requests:
        cluster.get_client(1).send_request("POST", path, body | members).expect_json()


def test_suggest_prints_commands_for_a_file_and_for_the_stored_passages(cluster, field, tmp_path):
    columns = {"fee": ["$1,500", 20], "signed": ["31/03/2024", "01/02/2023"], "due": ["01/02/2024", None]}
    columns["matter no"] = ["007", "12"]
    passages = [
        {
            "id": f"{field}-{index}",
            "text": "Terms.",
            **{f"{field}.{name}": values[index] for name, values in columns.items()},
        }
        for index in range(2)
    ]
    path = write_passages(tmp_path / "contracts.jsonl", passages)
    expected = [
        f"# The values of {field}.due fit several types. Choose one:",
        f"#   driftless schema set {field}.due --type date --format dmy",
        f"#   driftless schema set {field}.due --type date --format mdy",
        f"driftless schema set {field}.fee --type number",
        f"driftless schema set '{field}.matter no' --type keyword",
        f"driftless schema set {field}.signed --type date --format dmy",
    ]
    assert cluster.run_command("schema", "suggest", path).stdout.splitlines() == expected
    cluster.run_command("load", path)
    assert [
        line for line in cluster.run_command("schema", "suggest").stdout.splitlines() if field in line
    ] == expected
    for line in expected[3:]:
        cluster.run_command(*shlex.split(line)[1:])


def test_suggest_reads_a_manifest(cluster, tmp_path):
    path = tmp_path / "contracts.csv"
    path.write_text("path;fee\na.pdf;1.500,25 EUR\nb.pdf;\n")
    assert cluster.run_command("schema", "suggest", path).stdout == "driftless schema set fee --type number\n"


def test_suggest_reads_a_manifest_with_the_flags_of_load(cluster, tmp_path):
    path = tmp_path / "export.csv"
    path.write_bytes("DocID;File Path;fee\r\n1001;a.pdf;€15\r\n".encode("windows-1252"))
    flags = ("--path-column", "File Path", "--id-column", "DocID", "--encoding", "windows-1252")
    result = cluster.run_command("schema", "suggest", path, *flags)
    assert result.stdout == "driftless schema set fee --type number\n"


def test_load_names_the_field_with_nan(cluster, tmp_path):
    path = tmp_path / "frame.jsonl"
    for number in ("nan", "inf", "-inf"):
        path.write_text(json.dumps({"id": "a", "text": "Rent.", "amount": float(number)}))
        message = cluster.run_command("load", path, check=False).stderr
        assert '"amount" has' in message and "write null" in message and "JSON Lines" not in message


def test_load_keeps_a_column_named_version(cluster, field, tmp_path):
    line = {"id": field, "text": "Rent is due.", "metadata": {field: 1}, "version": 3}
    cluster.run_command("load", write_passages(tmp_path / "export.jsonl", [line]))
    assert cluster.client.get_passage(field)["metadata"] == {field: 1, "version": 3}
    (tmp_path / "list.jsonl").write_text(cluster.run_command("list", "--filter", f"{field}=1").stdout)
    cluster.run_command("load", tmp_path / "list.jsonl")
    assert cluster.client.get_passage(field)["metadata"] == {field: 1, "version": 3}


def test_a_required_field_must_be_named_and_survives_a_restart(start_cluster):
    cluster = start_cluster(shards=2, gateways=1)
    client = cluster.client
    client.put_passage("old", "Payment terms.")
    definition = {"type": "keyword", "required": True}
    assert '"old"' in client.send_request("PUT", "/v1/schema/client", definition).expect_error(400)
    client.put_passage("old", "Payment terms.", {"client": None, "draft": True})
    cluster.run_command("schema", "set", "client", "--type", "keyword", "--required")
    cluster.stop_all()
    cluster.start_all()
    assert "client" in client.send_request("PUT", "/v1/passages/new", {"text": "Fees."}).expect_error(400)
    removal = {"filter": {"draft": True}, "remove": ["client"]}
    assert "null" in client.send_request("POST", "/v1/update", removal).expect_error(400)
    for metadata in ({"client": "acme"}, {}):  # An amendment keeps the fields that it does not name.
        line = encode_json_lines([{"id": "lease", "text": "Rent.", "metadata": metadata}])
        assert client.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []


def test_another_gateway_ends_the_declaration_of_one_that_has_stopped(start_cluster):
    cluster = start_cluster(shards=2, gateways=2, nodes=2, replicas=1)
    survivor = cluster.get_client(1)
    passages = make_passages("fee", range(20))
    survivor.load_passages(passages)
    shards = cluster.client.get_cluster_state()["shards"]
    second_node = shards[1]["replicas"][0]["node"]
    assert second_node != shards[0]["replicas"][0]["node"]
    first_id = next(each["id"] for each in passages if survivor.get_passage(each["id"])["shard"] == 0)

    def is_write_refused():
        body = {"text": "Payment terms.", "metadata": {"fee": "n/a"}}
        return survivor.send_request("PUT", f"/v1/passages/{first_id}", body).status == 429

    cluster.pause_processes(second_node)
    with ThreadPoolExecutor() as pool:
        declaration = pool.submit(Client(cluster.urls[0]).declare_field, "fee", "number")
        wait_until(is_write_refused, "the declaration is pending")
        cluster.kill_processes("gateway-0")
        assert isinstance(declaration.exception(), CONNECTION_ERRORS)
    cluster.resume_processes(second_node)
    misfits = make_passages("fee", ["n/a"] * 20)
    wait_until(lambda: survivor.send_bulk(misfits).parse_json().get("acknowledged") == 20, "writes resume")
    assert find_declaration(survivor, "fee") is None


def test_walls_keep_their_types_and_need_existing_fields(start_cluster):
    cluster = start_cluster(shards=2, gateways=1)
    admin = connect(cluster, cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip())
    admin.load_passages(make_passages("signed", ["2024-05-01", "01/06/2024", "06/01/2024"]))
    admin.put_passage("secret", "Merger.", {"codename": "falcon", "fee": "$1,500"})

    def send_key(name, **wall):
        return admin.send_request("POST", "/v1/keys", {"name": name, "role": "read"} | wall)

    for wall in ({"deny": {"sigend": "x"}}, {"allow": {"sigend": {"none_of": "x"}}}):
        assert "sigend" in send_key("misspelled", **wall).expect_error(400)
    allow = {"signed": {"gte": "2024-05"}}
    early = connect(cluster, send_key("early", allow=allow).expect_json()["secret"])
    admin.declare_field("signed", "date", "dmy")
    reply = send_key("late", allow=allow).expect_json()
    assert (reply["allow"], reply["field_types"]) == (allow, {"signed": {"type": "date", "format": "dmy"}})
    assert list_values(early, "signed", {"exists": True}) == ["2024-05-01"]
    assert list_values(connect(cluster, reply["secret"]), "signed", {"exists": True}) == [
        "2024-05-01",
        "01/06/2024",
    ]
    change = admin.send_request("PUT", "/v1/schema/signed", {"type": "date", "format": "mdy"})
    assert "late" in change.expect_error(409)
    early.send_request("PUT", "/v1/schema/other", {"type": "keyword"}).expect_error(403)

    admin.declare_field("fee", "number")
    denied = connect(cluster, send_key("denied", deny={"fee": 1500}).expect_json()["secret"])
    assert denied.get_passage("secret") is None and denied.count_passages() == 3
    # A hidden field and an unknown one give the same answers.
    for name in ("codename", "nickname"):
        assert denied.count_passages({name: "falcon"}) == 0
        assert denied.search("merger", filter={name: "falcon"})["hits"] == []


@pytest.mark.parametrize("value", ["1500\u00b2", "$10\u00b3", "\u2460500", "1\u00b2 March 2024"])
@pytest.mark.parametrize("kind", ["number", "date"])
def test_a_footnote_mark_is_no_digit_of_a_declared_value(cluster, field, kind, value):
    cluster.client.declare_field(field, kind)
    (error,) = cluster.client.send_bulk(make_passages(field, [value])).expect_json()["errors"]
    assert "does not fit" in error["message"]


def test_a_deny_that_would_bypass_the_type_of_its_field_is_refused(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    admin = connect(cluster, cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip())
    admin.put_passage("secret", "Merger.", {"fee": "$1,500", "signed": "31/03/2024", "client": "acme"})
    for declaration in (("fee", "number"), ("signed", "date", "dmy"), ("client", "keyword")):
        admin.declare_field(*declaration)

    def send_key(deny):
        return admin.send_request("POST", "/v1/keys", {"name": "ann", "role": "read", "deny": deny})

    for deny in ({"fee": "1.500"}, {"signed": "03/31/2024"}, {"signed": "31/3/24"}):
        assert "does not fit" in send_key(deny).expect_error(400)
    assert 'declared as "fee"' in send_key({"Fee": 1500}).expect_error(400)
    count = admin.send_request("POST", "/v1/count", {"filter": {"FEE": {"any_of_folded": 1500}}})
    assert 'declared as "fee"' in count.expect_error(400)
    assert connect(cluster, send_key({"Client": "acme"}).expect_json()["secret"]).count_passages() == 0
