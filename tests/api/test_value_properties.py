"""Equality, deny and ranges on seeded matter numbers and dates, against a reference that parses no value.

The generator knows the meaning of each spelling that it writes.
"""

import operator
import random
import re
from dataclasses import dataclass
from datetime import datetime, timedelta

import pytest
from support.client import Client

pytestmark = pytest.mark.xdist_group("value_properties")

SEEDS = range(4)
GERMAN_MONTHS = ["Januar", "Februar", "März", "April", "Mai", "Juni", "Juli", "August", "September", "Oktober",
    "November", "Dezember"]  # fmt: skip
DAY_FORMATS = ["%Y-%m-%d", "%-d %B %Y", "%b %-d, %Y", "%a, %d %b %Y", "%d-%b-%Y", "%Y年%-m月%-d日"]
IDENTIFIER_DAY_FORMATS = ["%Y/%-m/%-d", "%Y/%m/%d", "%Y.%m.%d"]
MONTH_FORMATS = ["%Y-%m", "%m/%Y", "%B %Y"]
UNREADABLE_FORMATS = ["%b-%y", "%d%b%y", "%-d.%-m.%y", "%m/%y", "%B %-d, '%y", "%y年%-m月%-d日", "%d/%m/%y",
    "%m.%Y", "%-m.%Y", "%Y.%m", "%Y.%j", "%y%m%d", "%d%m%y", "%Y%m", "%m.%y", "%Y%m%d1030", "%Y_%m_%d", "FY%y", "%Y-%j", "%Y-%j 2",
    "%Y-%m-%d 10:00 EST", "%Y-%m-%d 10:00 +05 30", "%Y-%m-%d 10:00 GMT PM"]  # fmt: skip


@dataclass(frozen=True)
class Value:
    text: str
    start: datetime | None = None  # The first instant, in UTC.
    end: datetime | None = None
    is_month: bool = False
    may_be_code: bool = False  # As an operand in an undeclared field, it equals only its text.


def spell_day(generator, day):
    texts = [*map(day.strftime, DAY_FORMATS), f"{day.day}. {GERMAN_MONTHS[day.month - 1]} {day.year}"]
    day_end, month = day + timedelta(days=1), day.replace(day=1)
    values = [Value(text, day, day_end) for text in texts]
    formats = IDENTIFIER_DAY_FORMATS + (["%d.%m.%Y", "%m/%d/%Y"] if day.day > 12 else [])
    values += [Value(day.strftime(pattern), day, day_end, may_be_code=True) for pattern in formats]
    month_end = (month + timedelta(days=31)).replace(day=1)
    values += [
        Value(day.strftime(pattern), month, month_end, True, "%B" not in pattern) for pattern in MONTH_FORMATS
    ]
    instant = day + timedelta(minutes=generator.randrange(1440))
    for zone_format in ("{:+03}:00", " GMT{:+}", " GMT {:+}", " UTC {:+03}00", " UTC {:+03}:00"):
        offset_hours = generator.randint(-11, 12)
        local_time = (instant + timedelta(hours=offset_hours)).strftime("%Y-%m-%d %H:%M")
        values.append(
            Value(local_time + zone_format.format(offset_hours), instant, instant + timedelta(seconds=1))
        )
    return values


def generate_days(generator):
    days = [datetime(generator.randint(1995, 2060), generator.randint(1, 12), 1) for _ in range(2)]
    return days + [day + timedelta(days=generator.randint(-1, 27)) for day in days]


def generate_dates(generator):
    return list(
        dict.fromkeys(value for day in generate_days(generator) for value in spell_day(generator, day))
    )


def generate_matters(generator):
    """Return two groups of digits, or one, with all kinds of punctuation. Many parse as dates or numbers."""
    year, number = generator.randint(1990, 2030), generator.randint(1, 365)
    groups = [(year, f"{number:03}"), (year, f"{number % 12 + 1:02}"), (f"{number % 12 + 1:02}", year)]
    groups += [(generator.randint(10_000, 99_999), f"{number:04}"), (year, number * 10), (f"M{year}", number)]
    texts = [f"{first}{separator}{second}" for first, second in groups for separator in ["", *"-/. _\u2013"]]
    texts += [
        pattern.format(year * 3) for pattern in ("{}", "#{}", "({})", "-{}", "{}.", ".{}", "0{}", " {}")
    ]
    months = {f"{year}{dash}{number % 12 + 1:02}" for dash in "-\u2013"}
    months |= {f"{number % 12 + 1:02}{separator}{year}" for separator in "-/\u2013"}
    start = datetime(year, number % 12 + 1, 1)
    end = (start + timedelta(days=31)).replace(day=1)
    return [Value(text, start, end, True, True) if text in months else Value(text) for text in texts]


def is_equal(operand, value):
    if operand.start and value.start and not operand.may_be_code and operand.is_month == value.is_month:
        return operand.start <= value.start < operand.end
    return operand.text == value.text


def fold_text(text):
    return re.sub(r"(?<!\d) | (?!\d)", "", re.sub(r"(?:[^\w+]|_)+", " ", text.casefold()))


def is_equal_if_folded(operand, value):
    return is_equal(operand, value) or fold_text(operand.text) == fold_text(value.text)


def connect(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2, gateways=1)


@pytest.fixture(scope="module")
def admin(cluster):
    return connect(cluster, cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip())


def store_values(admin, field, values):
    passages = [
        {"id": f"{field}-{index}", "text": "A clause.", "metadata": {field: value, "index": index}}
        for index, value in enumerate(values)
    ]
    assert admin.send_bulk(passages).expect_json()["errors"] == []


def list_values(client, field, condition):
    return {passage["metadata"][field] for passage in client.list_passages({field: condition})}


def store_dates_and_matters(admin, field, generator):
    values = {value.text: value for value in generate_matters(generator) + generate_dates(generator)}
    store_values(admin, field, values)
    return list(values.values())


@pytest.mark.parametrize("seed", SEEDS)
def test_equality_follows_the_reference(admin, seed):
    field = f"equality{seed}"
    values = store_dates_and_matters(admin, field, random.Random(seed))
    all_texts = {value.text for value in values}
    for operand in values:
        for suffix, matches in (("", is_equal), ("_folded", is_equal_if_folded)):
            expected = {value.text for value in values if matches(operand, value)}
            condition = {f"any_of{suffix}": operand.text, "skip_unreadable": True}
            assert list_values(admin, field, condition) == expected, (suffix, operand)
            body = {"filter": {field: {"exists": True, f"none_of{suffix}": operand.text}}}
            response = admin.send_request("POST", "/v1/count", body)
            # Only a date can need a guess, and it does if another value lies within it.
            has_inner_date = operand.start and any(
                value.start and operand.start <= value.start and value.end <= operand.end
                for value in values
                if value.text not in expected
            )
            if has_inner_date or (operand.start and response.status == 400):
                assert "schema set" in response.expect_error(400)
            else:
                assert response.expect_json()["count"] == len(all_texts - expected), (suffix, operand)


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_a_keyword_equals_only_its_text(admin, seed):
    field = f"keyword{seed}"
    values = store_dates_and_matters(admin, field, random.Random(seed))
    admin.declare_field(field, "keyword")
    for operand in values:
        assert list_values(admin, field, operand.text) == {operand.text}


@pytest.mark.parametrize("seed", SEEDS)
def test_deny_hides_every_spelling(cluster, admin, seed):
    field, generator = f"deny{seed}", random.Random(100 + seed)
    values = store_dates_and_matters(admin, field, generator)
    for index, operand in enumerate(generator.sample(values, 40)):
        definition = {"name": f"{field}-{index}", "role": "read", "deny": {field: operand.text}}
        reader = connect(cluster, admin.send_request("POST", "/v1/keys", definition).expect_json()["secret"])
        visible_texts = list_values(reader, field, {"exists": True})
        for value in values:
            # A denied day also hides whatever may mean a time in it.
            if is_equal_if_folded(operand, value) or not operand.start:
                assert (value.text in visible_texts) != is_equal_if_folded(operand, value), (operand, value)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_range_matches_the_readable_dates_in_it(admin, seed):
    field, generator = f"range{seed}", random.Random(200 + seed)
    years = [generator.randint(1800, 2199), 9998]
    values = generate_dates(generator) + [
        Value(year, datetime(year, 1, 1), datetime(year + 1, 1, 1), is_month=True)
        for year in years[: 2 - seed % 2]
    ]
    store_values(admin, field, [value.text for value in values])
    if seed % 2:
        admin.declare_field(field, "date")
    for bound in sorted({value.start for value in values}):
        for pattern in ("%Y", "%Y-%m", "%Y-%m-%d", "%Y-%m-%dT%H:%M"):
            text = bound.strftime(pattern)
            for name, compare in (("gte", operator.ge), ("lte", operator.le)):
                # The outcomes for the first and the last minute of each value.
                outcomes = {
                    value.text: {
                        compare(time.strftime(pattern), text)
                        for time in (
                            value.start,
                            value.end - timedelta(minutes=1) if value.is_month else value.start,
                        )
                    }
                    for value in values
                }
                expected = {value for value, outcome in outcomes.items() if outcome == {True}}
                undecided = [index for index, value in enumerate(values) if len(outcomes[value.text]) == 2]
                range_filter = {field: {name: text}, "index": {"none_of": undecided}}
                # In an undeclared field, such a bound is as likely an amount, which no date matches.
                is_amount = pattern == "%Y" and seed % 2 == 0 and not 1800 <= bound.year <= 2199
                if is_amount and any(isinstance(value, str) for value in expected):
                    admin.send_request("POST", "/v1/count", {"filter": range_filter}).expect_error(400)
                    continue
                passages = admin.list_passages(range_filter)
                assert {passage["metadata"][field] for passage in passages} == expected, (name, text)
                for index in undecided:
                    body = {"filter": {field: {name: text}, "index": index}}
                    assert "only a part" in admin.send_request("POST", "/v1/count", body).expect_error(400)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_range_skips_no_unreadable_date(admin, seed):
    for day_index, day in enumerate(generate_days(random.Random(300 + seed))):
        field = f"unreadable{seed}x{day_index}"
        values = [*map(day.strftime, UNREADABLE_FORMATS), int(day.strftime("%Y%m%d"))]
        values += [day.strftime("%d%m%Y"), day.strftime("%m%d%Y")]
        store_values(admin, field, values)
        for first, last in (("{}", "{}"), ("{}-01", "{}-12"), ("{}-01-01", "{}-12-31")):
            bounds = {"gte": first.format(day.year), "lte": last.format(day.year)}
            for index, value in enumerate(values):
                response = admin.send_request(
                    "POST", "/v1/count", {"filter": {"index": index, field: bounds}}
                )
                if response.status == 200:
                    assert response.parse_json()["count"] == 1, (value, bounds)
                else:
                    assert f'"{field}-{index}"' in response.expect_error(400)


def generate_numeric_dates(generator):
    """Return the first instant of each value, and ranges with bounds of all forms amid those values."""
    year = generator.randint(2001, 2040)
    starts = {}
    for day in (datetime(year + offset, month, 15) for offset in (-1, 0, 1) for month in (2, 11)):
        starts |= {
            day.strftime(pattern): day for pattern in ("%Y-%m-%d", "%Y%m%d", "%d%m%Y", "%y%m%d", "%Y.%j")
        }
        starts |= {day.strftime(pattern): day.replace(day=1) for pattern in ("%Y.%m", "%m.%Y", "%Y%m")}
        starts |= {float(day.strftime("%Y.%m")): day.replace(day=1), int(day.strftime("%Y%m%d")): day}
        starts[str(day.year)] = datetime(day.year, 1, 1)
    patterns = ("%Y", "%Y-%m", "%Y-%m-%d")
    lower_bounds = [
        {name: (datetime(year - 1, 6, 1), pattern)} for name in ("gt", "gte") for pattern in patterns
    ]
    upper_bounds = [{name: (datetime(year, 6, 1), pattern)} for name in ("lt", "lte") for pattern in patterns]
    ranges = lower_bounds + upper_bounds + [lower | upper for lower in lower_bounds for upper in upper_bounds]
    return starts, ranges


def format_bounds(bounds):
    return {name: day.strftime(pattern) for name, (day, pattern) in bounds.items()}


def is_in_range(start, bounds):
    comparisons = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
    return all(
        comparisons[name](start.strftime(pattern), day.strftime(pattern))
        for name, (day, pattern) in bounds.items()
    )


def is_number_string(value):
    return isinstance(value, str) and value.replace(".", "", 1).isdigit()


def list_indexes(client, condition):
    return {passage["metadata"]["index"] for passage in client.list_passages(condition)}


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_a_range_answers_rightly_or_fails_for_a_numeric_date(admin, seed):
    field = f"numeric{seed}"
    starts, ranges = generate_numeric_dates(random.Random(400 + seed))
    store_values(admin, field, starts)
    for bounds in ranges:
        condition = format_bounds(bounds)
        expected = {index for index, start in enumerate(starts.values()) if is_in_range(start, bounds)}
        matches = list_indexes(admin, {field: condition | {"skip_unreadable": True}})
        assert matches <= expected, (condition, [list(starts)[index] for index in matches - expected])
        for index in expected - matches:
            response = admin.send_request("POST", "/v1/count", {"filter": {"index": index, field: condition}})
            assert response.status == 400, (condition, list(starts)[index])


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_a_list_matches_a_range_if_one_element_does(cluster, admin, seed):
    field, generator = f"list{seed}", random.Random(500 + seed)
    starts, ranges = generate_numeric_dates(generator)
    elements = [*starts, 7, 5000, 1500.25, 30_000_000]
    lists = [[value] for value in elements] + [generator.sample(elements, 2 + i % 2) for i in range(1500)]
    store_values(admin, field, lists)
    for range_index, bounds in enumerate(ranges[:12] + generator.sample(ranges[12:], 8)):
        condition = {field: format_bounds(bounds) | {"skip_unreadable": True}}
        matches = list_indexes(admin, condition)
        matching_elements = {value for index, value in enumerate(elements) if index in matches}
        expected = {index for index, values in enumerate(lists) if matching_elements.intersection(values)}
        assert matches == expected, (condition, [lists[index] for index in matches ^ expected][:5])
        definition = {
            "name": f"{field}-{range_index}",
            "role": "read",
            "allow": {field: format_bounds(bounds)},
        }
        reader = connect(cluster, admin.send_request("POST", "/v1/keys", definition).expect_json()["secret"])
        # A wall compares no string as a number.
        shown_elements = {each for each in matching_elements if not is_number_string(each)}
        expected = {index for index, values in enumerate(lists) if shown_elements.intersection(values)}
        assert reader.count_passages({field: {"exists": True}}) == len(expected), condition
        hits = reader.search("clause", k=100, filter={"index": {"lt": 99.5}})["hits"]
        assert {hit["metadata"]["index"] for hit in hits} == expected & set(range(100)), condition


def test_a_list_of_equal_values_collapses_with_that_value(admin):
    groups = [
        [7, "7", [7, "7"], [7.0, 7]],
        ["2024-03-01", ["1 March 2024", "2024-03-01"], ["1 March 2024", "Mar 1, 2024"]],
        ["\uac00", "\u1100\u1161"],
        ["\uac00\u11a7"],
    ]
    store_values(admin, "collapsed", [value for group in groups for value in group])
    hits = admin.search("clause", filter={"collapsed": {"exists": True}}, collapse="collapsed")["hits"]
    found_values = [hit["metadata"]["collapsed"] for hit in hits]
    assert [sum(value in group for value in found_values) for group in groups] == [1] * len(groups)
