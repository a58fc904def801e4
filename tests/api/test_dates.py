"""Dates in metadata: a filter on an undeclared field matches them or fails, and never guesses."""

import itertools
import json
import uuid

import pytest
from support.client import Client, encode_json_lines
from support.corpus import write_passages

pytestmark = pytest.mark.xdist_group("dates")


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
def test_a_write_stores_an_ambiguous_date_as_text_unless_it_has_an_order(cluster, path):
    field = path.removeprefix("/v1/")
    body = encode_json_lines(make_passages(field, ["01/03/2024"]))
    assert cluster.client.send_request("POST", path, body).expect_json()["errors"] == []
    assert list_values(cluster, field, {"exists": True}) == ["01/03/2024"]
    cluster.client.send_request("POST", path, body, {"Date-Order": "mdy"}).expect_json()
    assert list_values(cluster, field, {"gte": 2024}) == ["2024-01-03"]
    assert "dmy" in cluster.client.send_request("POST", path, body, {"Date-Order": "uk"}).expect_error(400)


def test_load_converts_a_two_digit_year_only_within_a_named_century(cluster, tmp_path):
    path = write_passages(tmp_path / "dates.jsonl", make_passages("due", ["01/03/2024", "31/03/75 10:00"]))
    result = cluster.run_command("load", path, "--date-order", "due=dmy", check=False)
    assert result.returncode != 0 and "dates.jsonl:2" in result.stderr and "due=dmy:1950" in result.stderr
    assert cluster.run_command("load", path, "--date-order", "due=mdy:2000", check=False).returncode != 0
    cluster.run_command("load", path, "--date-order", "due=dmy:2000")
    assert list_values(cluster, "due", {"gte": "2024-03"}) == ["2024-03-01", "2075-03-31 10:00"]


def test_the_date_order_leaves_matter_numbers_unchanged(cluster, tmp_path):
    metadata = {"matter": "10.11.12", "docket": "10/11/12", "opened": "01/03/2024", "closed": "31.03.24"}
    path = write_passages(tmp_path / "matter.jsonl", [{"id": "m", "text": "Fees.", "metadata": metadata}])
    for flags, expected_changes in (
        (["--date-order", "dmy,docket=keep"], {"opened": "2024-03-01"}),
        (
            ["--date-order", "opened=mdy", "--date-order", "closed=dmy:1950", "--date-order", "docket=keep"],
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
    cluster.client.send_bulk(make_passages("listed", values)).expect_json()
    path = tmp_path / "listed.jsonl"
    path.write_text(
        cluster.run_command("list", "--filter", "listed=01/03/2024", "--filter", "listed=10/11/12").stdout
    )
    cluster.client.delete_passage("listed-0")
    cluster.run_command("load", path, *flags)
    assert list_values(cluster, "listed", {"exists": True}) == values
    cluster.run_command("load", path, "--date-order", "listed=dmy:1950")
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


def test_a_denied_date_hides_every_value_that_may_be_it(start_cluster):
    cluster = start_cluster(shards=1)
    values = ["01/03/2024", "1.3.2024", 20240301, 1709251200, "March 2024", 2024, "01/03/2015"]
    cluster.client.load_passages(make_passages("signed", values))
    admin = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    for index, operand in enumerate(["2024", "2024-03-01", "1/3/2024"]):
        flags = ("--role", "read", "--deny", f"signed={operand}", "--api-key", admin)
        secret = cluster.run_command("key", "create", f"reader-{index}", *flags).stdout.strip()
        reader = Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})
        visible_values = [passage["metadata"]["signed"] for passage in reader.list_passages()]
        assert visible_values == values[-1:], operand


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
    ("value", "condition"),
    [("31.03.2024", "!=2024-03-31"), ("3/31/2024", "!=2024-03-31"), ("2024/3/1", "!=1 March 2024"),
     ("20240301", "!=2024-03-01"), ("2024-03-01", "!=01/03/2024"), ("2024-03-01", "!=2024"),
     (1709251200, "!=2024-03-01"), ("1-Mar-24", "!=2024-03-01"), ("2024-03-01", "!=2024-03"),
     ("01/03/2024", "!=2024"), (20240301, "!=2024"), (1709251200000, "!=2024"), ("1.3.2024", "!=01/03/2024"),
     ("March 2024", "!=2024-03-01"), (2024, "!=2024-03-01"), ("2024", "!=March 2024")],
)  # fmt: skip
def test_a_delete_keeps_an_excluded_date_in_another_format(cluster, value, condition):
    cluster.client.put_passage("spelled", "Payment terms.", {"spelled": value, "group": "spelled"})
    arguments = ["delete", "--confirm", "--filter", "group=spelled", "--filter", f"spelled{condition}"]
    for flags in ([], ["--any-spelling"], ["--skip-unreadable"]):
        result = cluster.run_command(*arguments, *flags, check=False)
        assert result.stdout.startswith("0 ") or (
            "schema set spelled" in result.stderr and flags[-1:] != ["--skip-unreadable"]
        )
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
    cluster.client.send_request("PUT", "/v1/passages/typed", body).expect_json()
    count = cluster.client.send_request("POST", "/v1/count", {"filter": {"typed": "2024-03-01"}})
    assert "dmy" in count.expect_error(400)
    cluster.client.send_request(
        "PUT", "/v1/passages/typed", body, {"Date-Order": "typed=dmy:1950"}
    ).expect_json()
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
def test_an_order_without_a_field_leaves_a_possible_code(cluster, value):
    metadata = {"code": value, "heard": ["Fri 01/03/2024", "Freitag, 1.3.2024", "01-MAR-2024"]}
    cluster.client.put_passage("code", "Payment terms.", metadata, {"Date-Order": "dmy"})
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
     ("20250301", {"lt": 20240601120000}),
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
    assert "schema set numeric" in cluster.client.send_request("POST", "/v1/delete", deletion).expect_error(
        400
    )
    deletion = {"filter": {"numeric": bounds | {"skip_unreadable": True}}}
    cluster.client.send_request("POST", "/v1/delete", deletion)
    assert cluster.client.get_passage("numeric")


@pytest.mark.parametrize("amount", ["1,500,000", "$1,500,000.00", "1.500.000,00", "1500000 EUR", "1 500 000"])
def test_a_range_skips_no_formatted_amount(cluster, amount):
    cluster.client.load_passages(make_passages("fee", [amount, 250000, "n/a"]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"fee": {"gte": 100000}}})
    message = response.expect_error(400)
    assert all(part in message for part in ("fee-0", amount, "schema set fee --type number")), message
    assert cluster.client.count_passages({"fee": {"gte": 100000, "skip_unreadable": True}}) == 1
    flags = ("--filter", "fee>=100000", "--filter", "fee!=7")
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
    assert [json.loads(line)["metadata"]["signed"] for line in output.splitlines()] == values[:1]


def test_a_range_does_not_read_a_period_as_an_offset(cluster):
    cluster.client.load_passages(make_passages("hearing", ["2024-03-01 14:00-15:00"]))
    body = {"filter": {"hearing": {"gte": "2024-03-01", "lte": "2024-03-01"}}}
    assert "hearing-0" in cluster.client.send_request("POST", "/v1/count", body).expect_error(400)


def test_a_range_fails_while_it_depends_on_an_unreadable_date(cluster):
    client = cluster.client
    client.load_passages(make_passages("ended", ["2024-05-01"] * 1000 + ["n/a"]))
    client.put_passage("legacy", "Payment terms.", {"ended": "01/03/2024", "client": "acme"})
    condition = {"ended": {"gte": 2020}}
    for path, fields in (
        ("/v1/search", {"query": "payment", "timeout_ms": 30_000}),
        ("/v1/count", {}),
        ("/v1/list", {}),
        ("/v1/delete", {"confirm": True}),
    ):
        message = client.send_request("POST", path, {"filter": condition} | fields).expect_error(400)
        assert all(part in message for part in ('"legacy"', "01/03/2024", "--format dmy", "--format mdy")), (
            path
        )
    assert client.count_passages(condition | {"client": {"none_of": "acme"}}) == 1000
    assert client.count_passages({"ended": {"gte": 2020, "skip_unreadable": True}}) == 1000
    preview = {"filter": {"client": "acme", "ended": {"gte": 2020, "skip_unreadable": True}}, "dry_run": True}
    reply = client.send_request("POST", "/v1/delete", preview).expect_json()
    assert (reply["deleted_count"], reply["refusal"]) == (0, None)
    client.delete_passage("legacy")
    assert client.count_passages(condition) == 1000


def test_a_backup_restores_an_ambiguous_date_as_written(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    source.client.put_passage("a", "Payment terms.", {"signed": "01/03/2024"})
    source.run_command("backup", tmp_path / "backup")
    target.run_command("restore", tmp_path / "backup")
    assert target.client.get_passage("a")["metadata"] == {"signed": "01/03/2024"}


def test_a_wall_hides_an_unreadable_date_without_naming_it(start_cluster):
    cluster = start_cluster(shards=1)
    passages = make_passages("signed", ["2024-05-01", "01/03/2024"])
    cluster.client.send_bulk(passages).expect_json()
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


@pytest.mark.parametrize("value", ["991231", 991231])
def test_a_round_year_bound_matches_no_earlier_date_of_six_digits(cluster, value):
    cluster.client.load_passages(make_passages("round", [value]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"round": {"gte": 2000}}})
    assert response.status == 400 or response.expect_json()["count"] == 0


@pytest.mark.parametrize(
    ("bound", "later", "date_format"),
    [(2024.6, "2024.11", None), (10.2020, "03.2025", None), (150624, "130325", None), (202406, "2025", None),
     (201806, "190315", None), (112024, 102025, "%m%Y"), (15062024, 13032025, "%d%m%Y"),
     (20240601, "202503", None)],
)  # fmt: skip
def test_a_bound_like_an_amount_matches_no_later_date(cluster, bound, later, date_format):
    """Two JSON numbers compare as numbers, unless their field is declared."""
    field = uuid.uuid4().hex
    cluster.client.load_passages(make_passages(field, [later]))
    if date_format:
        cluster.client.declare_field(field, "date", date_format)
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {field: {"lt": bound}}})
    assert response.expect_json()["count"] == 0 if date_format else "schema set" in response.expect_error(400)


@pytest.mark.parametrize("value", [50699, 991231, 311299, 5061999, "991231"])
def test_no_delete_by_year_reads_a_date_of_digits_as_an_amount(cluster, value):
    cluster.client.put_passage("short", "Payment terms.", {"short": value})
    body = {"filter": {"short": {"gte": 2000}}, "confirm": True}
    assert "schema set short" in cluster.client.send_request("POST", "/v1/delete", body).expect_error(400)


def test_a_date_field_refuses_a_month_without_its_leading_zero_and_century(cluster):
    field = uuid.uuid4().hex
    cluster.client.declare_field(field, "date", "%m.%Y")
    assert (
        "3.25" in cluster.client.send_bulk(make_passages(field, [3.25])).expect_json()["errors"][0]["message"]
    )
    deletion = {"filter": {field: {"lt": 10.24}}}
    assert "10.24" in cluster.client.send_request("POST", "/v1/delete", deletion).expect_error(400)


@pytest.mark.parametrize(
    ("bound", "value"),
    [(2000, 1999), (2000, "1995-03-01"), (2000.0, 12.5), (125000, 2024), (1999.99, 5), ("2024.600", 7),
     (20240601, 20240301), ("2024-06", 2023)],
)  # fmt: skip
def test_a_delete_by_an_ordinary_range_needs_no_confirmation(cluster, bound, value):
    cluster.client.put_passage("ordinary", "Payment terms.", {"ordinary": value})
    body = {"filter": {"ordinary": {"lt": bound}}}
    assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["deleted_count"] == 1


def test_a_refusal_names_every_mistake_that_a_confirmation_would_accept(cluster):
    cluster.client.put_passage("masked", "Payment terms.", {"buyer": "acme", "seller": "globex"})
    conditions = {"buyer": {"none_of": "Acme"}, "seller": {"none_of": "Globex"}}
    message = cluster.client.send_request("POST", "/v1/delete", {"filter": conditions}).expect_error(400)
    assert all(part in message for part in ('buyer="acme"', 'seller="globex"', "only negative")), message


def test_a_failed_check_does_not_discard_the_other_mistakes(cluster):
    for lessor, renewed in [("Acme", "2015-01-01"), ("ACME", "Q3 2024")]:
        metadata = {"lessor": lessor, "renewed": renewed, "agent": "initech"}
        cluster.client.put_passage(f"lessor-{lessor}", "Rent.", metadata)
    conditions = {"agent": {"none_of": "Initech"}, "lessor": "Acme", "renewed": {"lt": "2018-01-01"}}
    body = {"filter": conditions, "dry_run": True}
    reply = cluster.client.send_request("POST", "/v1/delete", body).expect_json()
    assert reply["deleted_count"] == 1
    assert all(part in reply["refusal"] for part in ('agent="initech"', "Q3 2024")), reply


SPELLINGS_OF_ONE_NUMBER = [
    [3.2024, "3.2024", "03.2024", "3.20240"],
    [991231, "991231", "991231.0"],
    [20240301, "20240301", "20240301.0"],
    [3.24, "3.24", "03.24"],
    [202403, 202403.0],
    ["20240301", 20240301.0],
    ["20240301", "2.0240301e7"],
]


@pytest.mark.parametrize("spellings", SPELLINGS_OF_ONE_NUMBER)
def test_two_spellings_in_a_list_match_a_range_if_one_does(cluster, spellings):
    field = uuid.uuid4().hex
    pairs = list(itertools.product(range(len(spellings)), repeat=2))
    cluster.client.load_passages(make_passages(field, [[spellings[each] for each in pair] for pair in pairs]))
    bounds = [1500, 2000, 2024, 2025, 3000, 202406, 20250101, "2020-01-01"]
    for operator, bound in itertools.product(["lt", "gte"], bounds):
        passages = cluster.client.list_passages({field: {operator: bound, "skip_unreadable": True}})
        matches = {pairs[int(passage["id"].rpartition("-")[2])] for passage in passages}
        expected = {pair for pair in pairs if any((each, each) in matches for each in pair)}
        assert matches == expected, (operator, bound)


def test_the_advice_for_a_refused_range_of_amounts_gives_all_matches(cluster):
    cluster.client.load_passages(make_passages("price", [10.5, 12.99, 450, 1999, 150115, 20032024, 20240301]))
    assert "2000.0" in cluster.run_command("count", "--filter", "price<1999", check=False).stderr
    for condition, expected_count in (("price<1999.0", 3), ("price>=1999.0", 4)):
        assert int(cluster.run_command("count", "--filter", condition).stdout) == expected_count
    cluster.client.declare_field("price", "number")
    assert cluster.client.count_passages({"price": {"lt": 1999}}) == 3


def test_a_range_over_a_stored_ambiguous_date_succeeds_once_the_field_is_declared(cluster):
    cluster.client.load_passages(make_passages("legacy", ["01/03/2024"]))
    body = {"filter": {"legacy": {"gte": "2024-02-01"}}}
    assert "--format dmy" in cluster.client.send_request("POST", "/v1/count", body).expect_error(400)
    cluster.client.declare_field("legacy", "date", "dmy")
    assert cluster.client.send_request("POST", "/v1/count", body).expect_json()["count"] == 1


def test_a_single_year_bound_skips_no_date_of_six_digits(cluster):
    cluster.client.load_passages(make_passages("compact", ["240301"]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"compact": {"lte": 2024}}})
    assert response.status == 400 or response.expect_json()["count"] == 1


@pytest.mark.parametrize("value", ["240301", 20032024])
def test_a_single_year_bound_matches_no_earlier_date_that_resembles_an_amount(cluster, value):
    cluster.client.load_passages(make_passages("earlier", [value]))
    response = cluster.client.send_request("POST", "/v1/count", {"filter": {"earlier": {"gte": 2025}}})
    assert response.status == 400 or response.expect_json()["count"] == 0
