"""Dates in metadata: a range matches them or fails, and never skips one."""

import itertools
import json
import uuid

import pytest
from support.client import Client, encode_json_lines
from support.corpus import write_passages

pytestmark = pytest.mark.xdist_group("dates")

KEEP = {"Date-Order": "keep"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=3)


def make_passages(field, values):
    return [
        {"id": f"{field}-{index}", "text": "Payment terms.", "metadata": {field: value}}
        for index, value in enumerate(values)
    ]


def list_values(cluster, field, condition):
    return [passage["metadata"][field] for passage in cluster.client.list_passages({field: condition})]


def test_year_and_month_bounds_match_every_spelling(cluster):
    dates = ["2019-12-31", "1st March 2024", "31.03.2024", "4/30/2024 3:00 PM", "2025-01-01T00:00Z"]
    cluster.client.load_passages(make_passages("signed", dates))
    assert cluster.run_command("count", "--filter", "signed>=2020").stdout.strip() == "4"
    assert list_values(cluster, "signed", {"gt": 2019, "lte": 2024}) == dates[1:4]
    assert list_values(cluster, "signed", {"gte": "2024", "lte": "March 2024"}) == dates[1:3]


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
def test_a_write_refuses_an_ambiguous_date_until_it_has_an_order(cluster, path):
    field = path.removeprefix("/v1/")
    body = encode_json_lines(make_passages(field, ["01/03/2024"]))
    reply = cluster.client.send_request("POST", path, body).expect_json()
    assert reply["acknowledged"] == 0 and "--date-order" in reply["errors"][0]["message"]
    cluster.client.send_request("POST", path, body, {"Date-Order": "mdy"}).expect_json()
    assert list_values(cluster, field, {"gte": 2024}) == ["2024-01-03"]
    assert "dmy" in cluster.client.send_request("POST", path, body, {"Date-Order": "uk"}).expect_error(400)


def test_a_put_refuses_an_ambiguous_date(cluster):
    body = {"text": "a", "metadata": {"put": ["2024-01-01", "1.3.2024"]}}
    message = cluster.client.send_request("PUT", "/v1/passages/put", body).expect_error(400)
    assert "metadata.put" in message and "1.3.2024" in message


def test_load_takes_the_date_order(cluster, tmp_path):
    path = write_passages(tmp_path / "dates.jsonl", make_passages("due", ["01/03/2024", "31/03/24 10:00"]))
    result = cluster.run_command("load", path, check=False)
    assert result.returncode != 0 and "dates.jsonl:1" in result.stderr and "--date-order" in result.stderr
    assert cluster.run_command("load", path, "--date-order", "due=mdy", check=False).returncode != 0
    cluster.run_command("load", path, "--date-order", "due=dmy")
    assert list_values(cluster, "due", {"gte": "2024-03"}) == ["2024-03-01", "2024-03-31 10:00"]


def test_the_date_order_leaves_matter_numbers_unchanged(cluster, tmp_path):
    metadata = {"matter": "10.11.12", "docket": "10/11/12", "opened": "01/03/2024", "closed": "31.03.24"}
    path = write_passages(tmp_path / "matter.jsonl", [{"id": "m", "text": "Fees.", "metadata": metadata}])
    for flags, expected_changes in (
        (["--date-order", "dmy,docket=keep"], {"opened": "2024-03-01"}),
        (
            ["--date-order", "opened=mdy", "--date-order", "closed=dmy", "--date-order", "docket=keep"],
            {"opened": "2024-01-03", "closed": "2024-03-31"},
        ),
    ):
        cluster.run_command("load", *flags, path)
        (passage,) = cluster.client.list_passages({"matter": "10.11.12"})
        assert passage["metadata"] == metadata | expected_changes


def test_an_order_without_a_field_refuses_a_possible_matter_number(cluster, tmp_path):
    path = write_passages(tmp_path / "file.jsonl", make_passages("file", ["10/11/12"]))
    result = cluster.run_command("load", path, "--date-order", "dmy", check=False)
    assert result.returncode != 0 and "file=dmy" in result.stderr and "file=keep" in result.stderr
    assert cluster.client.get_passage("file-0") is None


def test_every_line_of_the_date_order_header_counts(cluster):
    metadata = {"issued": "01/03/2024", "reference": "10/11/2012"}
    headers = {"Date-Order": "dmy", "date-order": "reference=keep"}
    cluster.client.put_passage("headers", "Fees.", metadata, headers)
    assert cluster.client.get_passage("headers")["metadata"] == metadata | {"issued": "2024-03-01"}


@pytest.mark.parametrize("flags", [[], ["--ignore-field=version"], ["--ignore-field=vector"]], ids=str)
def test_load_stores_the_output_of_list_unchanged(cluster, tmp_path, flags):
    values = ["01/03/2024", "10/11/12"]
    cluster.client.send_bulk(make_passages("listed", values), KEEP).expect_json()
    path = tmp_path / "listed.jsonl"
    path.write_text(
        cluster.run_command("list", "--filter", "listed=01/03/2024", "--filter", "listed=10/11/12").stdout
    )
    cluster.client.delete_passage("listed-0")
    cluster.run_command("load", path, *flags)
    assert list_values(cluster, "listed", {"exists": True}) == values
    cluster.run_command("load", path, "--date-order", "listed=dmy")
    assert list_values(cluster, "listed", {"exists": True}) == ["2024-03-01", "2012-11-10"]


def test_a_rewritten_value_stays_behind_its_wall(start_cluster):
    cluster = start_cluster(shards=1)
    passages = make_passages("matter", ["10/11/2012", "10/12/2012"])
    assert cluster.client.send_bulk(passages, {"Date-Order": "dmy"}).expect_json()["errors"] == []
    admin = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    for name, condition in (("deny", "matter=10/11/2012"), ("allow", "matter!=10/11/2012")):
        flags = ("--role", "read", f"--{name}", condition, "--api-key", admin)
        secret = cluster.run_command("key", "create", name, *flags).stdout.strip()
        reader = Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})
        assert [passage["id"] for passage in reader.list_passages()] == ["matter-1"]


def test_a_date_order_applies_to_the_equalities_of_a_filter(cluster):
    client = Client(cluster.urls[0], headers={"Date-Order": "filed=dmy"})
    client.load_passages(make_passages("filed", ["01/03/2024", "03/01/2024"]))
    assert [hit["id"] for hit in client.search("payment", filter={"filed": "01/03/2024"})["hits"]] == [
        "filed-0"
    ]
    assert client.count_passages({"filed": "01/03/2024"}) == 1
    deletion = {"filter": {"filed": {"exists": True, "none_of": "01/03/2024"}}, "confirm": True}
    client.send_request("POST", "/v1/delete", deletion).expect_json()
    assert list_values(cluster, "filed", {"exists": True}) == ["2024-03-01"]


@pytest.mark.parametrize(
    ("value", "operand"),
    [("2024-03-01", "01/03/2024"), ("2024/3/1", "2024-03-01"), ("on or about 1 March 2024", "2024-03-01")],
)
def test_a_delete_is_refused_if_an_excluded_date_may_be_stored_otherwise(cluster, value, operand):
    cluster.client.put_passage("guarded", "Payment terms.", {"guarded": value})
    deletion = {"filter": {"guarded": {"exists": True, "none_of": operand}}}
    assert value in cluster.client.send_request("POST", "/v1/delete", deletion).expect_error(400)


@pytest.mark.parametrize(
    ("value", "condition"),
    [("31.03.2024", "!=2024-03-31"), ("3/31/2024", "!=2024-03-31"), ("2024/3/1", "!=1 March 2024"),
     ("20240301", "!=2024-03-01"), ("2024-03-01", "!=01/03/2024"), ("2024-03-01", "=01/03/2024")],
)  # fmt: skip
def test_any_spelling_is_neither_advised_nor_enough_for_another_date_format(cluster, value, condition):
    cluster.client.put_passage("spelled", "Payment terms.", {"spelled": value, "group": "spelled"})
    arguments = ["delete", "--filter", "group=spelled", "--filter", f"spelled{condition}"]
    for flags in (["--any-spelling"], []):
        result = cluster.run_command(*arguments, *flags, check=False)
        assert result.returncode == 1 and value in result.stderr and "--any-spelling" not in result.stderr
        assert cluster.client.get_passage("spelled")


def test_a_delete_is_refused_if_one_of_two_conditions_misses_a_spelling(cluster):
    cluster.client.load_passages(make_passages("party", [["acme", "globex"], ["acme", "Globex"]]))
    deletion = {"filter": [{"party": "acme"}, {"party": "globex"}]}
    assert "Globex" in cluster.client.send_request("POST", "/v1/delete", deletion).expect_error(400)


@pytest.mark.parametrize(
    "value",
    ["1/3/24, 3:00\u202fPM", "01/03/2024\u00a010:00", "01/03/2024  10:00", "Fri 01/03/2024", "1. 3. 2024.",
     "Freitag, 1.3.2024", "01\u201303\u20132024"],
)  # fmt: skip
def test_typography_and_weekdays_do_not_disguise_an_ambiguous_date(cluster, value):
    body = {"text": "Payment terms.", "metadata": {"typed": value}}
    cluster.client.send_request("PUT", "/v1/passages/typed", body).expect_error(400)
    cluster.client.send_request("PUT", "/v1/passages/typed", body, {"Date-Order": "typed=dmy"}).expect_json()
    assert cluster.client.count_passages({"typed": "2024-03-01"}) == 1


def test_a_day_equals_the_output_of_common_formatters(cluster):
    dates = ["Fri Mar  1 10:00:00 2024", "Fri Mar 1 10:00:00 UTC 2024", "Freitag, den 1. März 2024",
        "Fri Mar 01 2024 10:00:00 GMT+0100 (Central European Standard Time)", "1 de marzo del 2024",
        "sexta-feira, 1.º de março de 2024", "vendredi 1er mars 2024", "01-MAR-2024", "2024-Mar-01"]  # fmt: skip
    cluster.client.load_passages(make_passages("formatted", dates))
    assert list_values(cluster, "formatted", "2024-03-01") == dates


def test_a_code_in_a_matter_number_is_no_month_or_weekday(cluster):
    matters = ["2024-GEN-01", "2024-ENE-01", "2024-JAN-01", "SET-12-2024", "SEP-12-2024", "12-SEPTE-2024",
        "SAT-2024-01-01", "SUN-2024-01-01"]  # fmt: skip
    cluster.client.load_passages(make_passages("coded", matters))
    assert [list_values(cluster, "coded", matter) for matter in matters] == [[matter] for matter in matters]


def test_a_code_before_a_space_is_no_month_or_weekday(cluster):
    matters = ["GEN 12/2024", "ENE 12/2024", "2024 GEN 12", "2024 ENE 12", "12 GEN/2024", "12 ENE/2024",
        "SAT 2024-01-12", "SUN 2024-01-12"]  # fmt: skip
    dates = ["12 gen 2024", "12 janv. 2024", "enero 12, 2024", "FRI 2024-01-12"]
    cluster.client.load_passages(make_passages("spaced", matters + dates))
    assert [list_values(cluster, "spaced", matter) for matter in matters] == [[matter] for matter in matters]
    assert sorted(list_values(cluster, "spaced", "2024-01-12")) == sorted(dates)


@pytest.mark.parametrize("value", ["SAT-01-03-2024", "FRI/01/03/2024", "SUN 01/03/2024", "12-GEN-2024"])
def test_an_order_without_a_field_refuses_a_possible_code(cluster, value):
    body = {"text": "Payment terms.", "metadata": {"code": value}}
    response = cluster.client.send_request("PUT", "/v1/passages/code", body, {"Date-Order": "dmy"})
    assert "code=keep" in response.expect_error(400)
    metadata = {"code": value, "heard": ["Fri 01/03/2024", "Freitag, 1.3.2024", "01-MAR-2024"]}
    cluster.client.put_passage("code", "Payment terms.", metadata, {"Date-Order": "dmy,code=keep"})
    assert cluster.client.get_passage("code")["metadata"] == {"code": value, "heard": ["2024-03-01"] * 3}


@pytest.mark.parametrize(
    ("value", "bounds"),
    [("03.2024", {"lt": 2020}), ("20032024", {"gte": 2025}), ("20240320120000", {"gte": 2025}),
     ("2024.03", {"gt": 2024}), ("20032024", {"lt": 20200101}), ("2024", {"lt": 20200101}),
     ("202403", {"gte": 2025}), ("202403", {"lte": 2024}), ("20240320", {"gte": 2025}),
     ("2024.11", {"lt": "2024-03-01"}), (2024.11, {"gte": 2020, "lte": "2024-03"}),
     ("2024.11", {"lt": 20240301}), ("2025", {"gte": 2020, "lt": 20240301}), ("1500.25", {"lt": "2024-03-01"}),
     ("2.02411e3", {"lt": "2024-03-01"}), ("202411E-2", {"lt": "2024-03-01"}), ("01500.25", {"lt": "2024-03-01"}),
     ("03.2025", {"lt": "06.2024"}), ("11.2019", {"lt": "06.2024"}), ("03.2025", {"lt": 11.2024}),
     ("13032025", {"lt": 15062024}), ("20190301", {"gte": "01062024"}),
     (13032025, {"lt": "01062024"}), ("20190301", {"gte": 2020, "lt": 202406}), ("03.2025", {"lt": 2024.06}),
     ("20250301", {"lt": 20240601120000}), (202503, {"lt": 20240601}),
     ("2020.03", {"gt": 2020, "lt": 2024.06}), ("2024.03", {"gte": 2020.06, "lte": 2024}), ("3.2025", {"lt": 6.2024}),
     ("2025", {"lt": "062024"}), ("032025", {"lt": "062024"}), ("03.2025", {"lt": "06.2000"}),
     ("Mar-19", {"lt": "06.2024"}), ("03.2019", {"gte": "01.2024", "lte": "12.2050"}), ("03.2025", {"lt": "12.2000"}),
     ("03.2019", {"gte": "01.2024", "lte": 12.9999}), ("Mar-19", {"lt": 12.2024}), ("03/19", {"lt": 202406}),
     ("032025", {"lt": 122024}), ("102025", {"lt": 122024})],
    ids=str,
)  # fmt: skip
def test_a_numeric_bound_deletes_no_date_of_another_year(cluster, value, bounds):
    cluster.client.put_passage("numeric", "Payment terms.", {"numeric": value})
    deletion = {"filter": {"numeric": bounds}, "confirm": True}
    assert '"numeric"' in cluster.client.send_request("POST", "/v1/delete", deletion).expect_error(400)
    deletion = {"filter": {"numeric": bounds | {"skip_unreadable": True}}}
    assert cluster.client.send_request("POST", "/v1/delete", deletion).expect_json()["deleted_count"] == 0


@pytest.mark.parametrize(
    ("earlier", "bound", "later"),
    [("202405", 202406, "202501"), (201911, 202406, 202503), ("2023", "2024.06", "2024.11"),
     ("20240601115959", 20240601120000, "20250101000000"), (2025, 202406.0, 13032025),
     ("12.2024", 1999.99, "20032024"), (2000, 200000, 200001), ("1.1950", "1.2000", "1.2050"),
     (2000, 112024, 200005), (1999, 202406, 20240301), (2000, 200001, 20000000), ("12.50", 2000.01, "150125"), ("12.50", "2024.060", "150125")],
)  # fmt: skip
def test_a_numeric_bound_compares_amounts_and_dates_of_its_own_format(cluster, earlier, bound, later):
    cluster.client.load_passages(make_passages("ordered", [earlier, later]))
    for operator, expected in (("lt", earlier), ("gte", later)):
        body = {"filter": {"ordered": {operator: bound}}}
        passages = cluster.client.send_request("POST", "/v1/list", body).expect_json()["passages"]
        assert [passage["metadata"]["ordered"] for passage in passages] == [expected]


@pytest.mark.parametrize("amount", ["1,500,000", "$1,500,000.00", "1.500.000,00", "1500000 EUR", "1 500 000"])
def test_a_range_skips_no_formatted_amount(cluster, amount):
    cluster.client.load_passages(make_passages("fee", [amount, 250000, "n/a"]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"fee": {"gte": 100000}}})
    message = response.expect_error(400)
    assert all(part in message for part in ("fee-0", amount, "plain number")), message
    assert cluster.client.count_passages({"fee": {"gte": 100000, "skip_unreadable": True}}) == 1
    flags = ("--filter", "fee>=100000", "--filter", "payer!=acme")
    assert "--skip-unreadable" in cluster.run_command("count", *flags, check=False).stderr
    assert int(cluster.run_command("count", *flags, "--skip-unreadable").stdout) == 1
    search = cluster.run_command("search", "payment", *flags, "--skip-unreadable", "--timeout-ms", "30000")
    assert "fee-1" in search.stdout


def test_a_wall_with_a_year_bound_shows_no_date_of_another_year(start_cluster):
    cluster = start_cluster(shards=1)
    values = ["2025-05-01", "2025.05", "20250501", "20032024", "20240320", "202403", "2024.03"]
    cluster.client.load_passages(make_passages("signed", values))
    admin = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    flags = ("--role", "read", "--allow", "signed>2024", "--api-key", admin)
    reader = cluster.run_command("key", "create", "reader", *flags).stdout.strip()
    output = cluster.run_command("list", "--api-key", reader).stdout
    assert [json.loads(line)["metadata"]["signed"] for line in output.splitlines()] == values[:3]


def test_a_range_does_not_read_a_period_as_an_offset(cluster):
    cluster.client.load_passages(make_passages("hearing", ["2024-03-01 14:00-15:00"]))
    body = {"filter": {"hearing": {"gte": "2024-03-01", "lte": "2024-03-01"}}}
    assert "hearing-0" in cluster.client.send_request("POST", "/v1/count", body).expect_error(400)


def test_a_range_fails_while_it_depends_on_an_unreadable_date(cluster):
    client = cluster.client
    client.load_passages(make_passages("ended", ["2024-05-01"] * 1000 + ["n/a"]))
    client.put_passage("legacy", "Payment terms.", {"ended": "01/03/2024", "client": "acme"}, KEEP)
    condition = {"ended": {"gte": 2020}}
    for path, fields in (
        ("/v1/search", {"query": "payment", "timeout_ms": 30_000}),
        ("/v1/count", {}),
        ("/v1/list", {}),
        ("/v1/delete", {"confirm": True}),
    ):
        message = client.send_request("POST", path, {"filter": condition} | fields).expect_error(400)
        assert all(part in message for part in ('"legacy"', "01/03/2024", "--date-order")), path
    assert client.count_passages(condition | {"client": {"none_of": "acme"}}) == 1000
    assert client.count_passages({"ended": {"gte": 2020, "skip_unreadable": True}}) == 1000
    preview = {"filter": {"client": "acme", "ended": {"gte": 2020, "skip_unreadable": True}}, "dry_run": True}
    reply = client.send_request("POST", "/v1/delete", preview).expect_json()
    assert (reply["deleted_count"], reply["refusal"]) == (0, None)
    client.delete_passage("legacy")
    assert client.count_passages(condition) == 1000


def test_a_backup_restores_an_ambiguous_date_as_written(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    source.client.put_passage("a", "Payment terms.", {"signed": "01/03/2024"}, KEEP)
    source.run_command("backup", tmp_path / "backup")
    target.run_command("restore", tmp_path / "backup")
    assert target.client.get_passage("a")["metadata"] == {"signed": "01/03/2024"}


def test_a_wall_hides_an_unreadable_date_without_naming_it(start_cluster):
    cluster = start_cluster(shards=1)
    passages = make_passages("signed", ["2024-05-01", "01/03/2024"])
    cluster.client.send_bulk(passages, KEEP).expect_json()
    admin = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    flags = ("--role", "read", "--allow", "signed>=2020", "--api-key", admin)
    reader = cluster.run_command("key", "create", "reader", *flags).stdout.strip()
    output = cluster.run_command("list", "--filter", "signed<2030", "--api-key", reader).stdout
    assert [json.loads(line)["id"] for line in output.splitlines()] == ["signed-0"]


@pytest.mark.parametrize("bounds", [{"gte": 2020, "lte": 9999}, {"gte": 1000, "lte": 2024}])
def test_a_year_beside_a_distant_bound_skips_no_date_of_six_digits(cluster, bounds):
    cluster.client.load_passages(make_passages("distant", ["240301"]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"distant": bounds}})
    assert "distant-0" in response.expect_error(400)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The same request and value may be a range over an ordinary amount",
)
@pytest.mark.parametrize("value", ["991231", 991231])
def test_a_round_year_bound_matches_no_earlier_date_of_six_digits(cluster, value):
    cluster.client.load_passages(make_passages("round", [value]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"round": {"gte": 2000}}})
    assert response.status == 400 or response.expect_json()["count"] == 0


BOUNDS_ABOVE_LATER_DATES = [
    (2024.6, "2024.11"),
    (10.2020, "03.2025"),
    (150624, "130325"),
    (202406, "2025"),
    (201806, "190315"),
    (112024, 102025),
    (15062024, 13032025),
]


@pytest.mark.parametrize(
    ("bounds", "value"),
    [({"lt": bound}, later) for bound, later in BOUNDS_ABOVE_LATER_DATES]
    + [
        ({"gte": 2000}, "991231"),
        ({"lt": 2000, "skip_unreadable": True}, "03.24"),
        ({"lte": 200006}, 2024),
        ({"gte": 2020}, 991231),
        ({"gte": 2000}, 991231),
        ({"gte": 2000}, 311299),
        ({"gte": 2000}, 123199),
        ({"lt": 10.24}, "03.25"),
        ({"lt": 10.20}, "03.25"),
        ({"lt": 10.24}, "03.2025"),
        ({"gte": 2020}, 50699),
        ({"gte": 2020}, 5061999),
        ({"lt": "06.24"}, 3.25),
    ],
)
def test_a_change_by_a_bound_like_an_amount_needs_confirmation(cluster, bounds, value):
    client = cluster.client
    client.put_passage("doubtful", "Payment terms.", {"doubtful": value})
    body = {"filter": {"doubtful": bounds}}
    for path, fields in (("/v1/update", {"set": {"status": "expired"}}), ("/v1/delete", {})):
        message = client.send_request("POST", path, body | fields).expect_error(400)
        assert "may be a date or an amount" in message and "--confirm" in message
    assert client.get_passage("doubtful")["metadata"] == {"doubtful": value}
    reply = client.send_request("POST", "/v1/delete", body | {"confirm": True}).expect_json()
    assert reply["deleted_count"] == 1


@pytest.mark.parametrize(
    ("bound", "value"),
    [(2000, 1999), (2000, "1995-03-01"), (2000, 12.5), (2020, "2019"), (200000, "150125"), (125000, 2024),
     (10.99, "10.50"), (1999.99, 5), (1.2, 1), (202406.0, 2025), ("2024.600", 7), (20240601, "20240301"),
     ("2024-06", "2023")],
)  # fmt: skip
def test_a_delete_by_an_ordinary_range_needs_no_confirmation(cluster, bound, value):
    cluster.client.put_passage("ordinary", "Payment terms.", {"ordinary": value})
    body = {"filter": {"ordinary": {"lt": bound}}}
    assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["deleted_count"] == 1


@pytest.mark.parametrize(
    ("bound", "values", "needs_confirmation"),
    [
        (2000, [2500, 100000, 125000, 250000, 991300, 1500000], False),
        (10.24, ["11.23", "3.25", 3.25, 450], False),
        (10.24, ["11.23", "03.25"], True),
        (13.24, ["14.23", "03.25"], False),
        (10.24, ["03.25"], False),
    ],
)
def test_the_stored_numbers_decide_whether_a_lower_bound_needs_confirmation(
    cluster, bound, values, needs_confirmation
):
    field = uuid.uuid4().hex
    cluster.client.load_passages(make_passages(field, values))
    response = cluster.client.send_request("POST", "/v1/delete", {"filter": {field: {"gte": bound}}})
    assert response.status == (400 if needs_confirmation else 200)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the bound and the value are ordinary amounts too"
)
@pytest.mark.parametrize(("bounds", "value"), [({"lt": 10.24}, 3.25), ({"gte": 2000}, 50699)])
def test_a_delete_of_a_date_without_its_leading_zero_needs_confirmation(cluster, bounds, value):
    field = uuid.uuid4().hex
    cluster.client.load_passages(make_passages(field, [value]))
    assert cluster.client.send_request("POST", "/v1/delete", {"filter": {field: bounds}}).status == 400


def test_a_refusal_names_every_mistake_that_a_confirmation_would_accept(cluster):
    cluster.client.put_passage("masked", "Payment terms.", {"balance": 1999.99, "party": "acme"})
    conditions = {"balance": {"lt": 2000}, "party": {"none_of": "Acme"}, "praty": {"none_of": "acme"}}
    message = cluster.client.send_request("POST", "/v1/delete", {"filter": conditions}).expect_error(400)
    assert all(part in message for part in ("the bound 2000", 'party="acme"', 'the field "praty"')), message


@pytest.mark.parametrize("unknown_field", ["aaa", "zzz"])
def test_a_failed_check_does_not_discard_the_other_mistakes(cluster, unknown_field):
    for lessor, renewed in [("Acme", "2015-01-01"), ("ACME", "Q3 2024")]:
        cluster.client.put_passage(f"lessor-{lessor}", "Rent.", {"lessor": lessor, "renewed": renewed})
    conditions = {unknown_field: {"none_of": 1}, "lessor": "Acme", "renewed": {"lt": "2018-01-01"}}
    body = {"filter": conditions, "dry_run": True}
    reply = cluster.client.send_request("POST", "/v1/delete", body).expect_json()
    assert reply["deleted_count"] == 1
    assert all(part in reply["refusal"] for part in (f'the field "{unknown_field}"', "Q3 2024")), reply


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The bound is also an ordinary amount")
@pytest.mark.parametrize(("bound", "later"), BOUNDS_ABOVE_LATER_DATES)
def test_a_bound_like_an_amount_matches_no_later_date(cluster, bound, later):
    cluster.client.load_passages(make_passages("month", [later]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"month": {"lt": bound}}})
    assert response.status == 400 or response.expect_json()["count"] == 0


def test_a_list_with_two_spellings_of_one_number_matches_a_range(cluster):
    cluster.client.load_passages(make_passages("twice", [[3.2024], [3.2024, "3.2024"]]))
    assert cluster.client.count_passages({"twice": {"lt": 1500, "skip_unreadable": True}}) == 2


SPELLINGS_ARE_MERGED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The attribute of the date does not identify its spelling"
)
SPELLINGS_OF_ONE_NUMBER = [
    [3.2024, "3.2024", "03.2024", "3.20240"],
    [991231, "991231", "991231.0"],
    [20240301, "20240301", "20240301.0"],
    [3.24, "3.24", "03.24"],
    pytest.param([202403, 202403.0], marks=SPELLINGS_ARE_MERGED),
    pytest.param(["20240301", 20240301.0], marks=SPELLINGS_ARE_MERGED),
    pytest.param(["20240301", "2.0240301e7"], marks=SPELLINGS_ARE_MERGED),
]


@pytest.mark.parametrize("spellings", SPELLINGS_OF_ONE_NUMBER)
def test_two_spellings_in_a_list_match_a_range_if_one_does(cluster, spellings):
    field = uuid.uuid4().hex
    pairs = list(itertools.product(range(len(spellings)), repeat=2))
    cluster.client.load_passages(make_passages(field, [[spellings[each] for each in pair] for pair in pairs]))
    bounds = [1500, 2000, 2024, 2025, 3000, 202406, "062024", 20250101, "2020-01-01"]
    for operator, bound in itertools.product(["lt", "gte"], bounds):
        passages = cluster.client.list_passages({field: {operator: bound, "skip_unreadable": True}})
        matches = {pairs[int(passage["id"].rpartition("-")[2])] for passage in passages}
        expected = {pair for pair in pairs if any((each, each) in matches for each in pair)}
        assert matches == expected, (operator, bound)


def test_the_advice_for_a_refused_range_of_amounts_gives_all_matches(cluster):
    prices = ["10.50", "12.99", "450", "1999", "150115", 20032024, "20240301"]
    cluster.client.load_passages(make_passages("price", prices))
    assert "as in 1999.0" in cluster.run_command("count", "--filter", "price<1999", check=False).stderr
    for condition, expected_count in (("price<1999.0", 3), ("price>=1999.0", 4)):
        assert int(cluster.run_command("count", "--filter", condition).stdout) == expected_count
    assert cluster.client.count_passages({"price": {"lt": 1999.0}}) == 3


def test_a_single_year_bound_skips_no_date_of_six_digits(cluster):
    cluster.client.load_passages(make_passages("compact", ["240301"]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"compact": {"lte": 2024}}})
    assert response.status == 400 or response.expect_json()["count"] == 1


@pytest.mark.parametrize("value", ["240301", 20032024])
def test_a_single_year_bound_matches_no_earlier_date_that_resembles_an_amount(cluster, value):
    cluster.client.load_passages(make_passages("earlier", [value]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"earlier": {"gte": 2025}}})
    assert response.status == 400 or response.expect_json()["count"] == 0


@pytest.mark.xfail(strict=True, reason="Release 5c69bda skipped such a date, which could hide a contract")
def test_a_released_range_request_succeeds_over_a_stored_ambiguous_date(cluster):
    cluster.client.send_bulk(make_passages("released", ["01/03/2024"]), KEEP).expect_json()
    body = {"filter": {"released": {"gte": "2020-01-01"}}}
    assert cluster.client.send_request("POST", "/v1/count", body).status == 200
