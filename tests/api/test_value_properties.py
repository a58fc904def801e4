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
IDENTIFIER_DAY_FORMATS = ["%Y/%-m/%-d", "%Y/%m/%d", "%Y.%m.%d", "%Y%m%d", "%Y-%j"]
MONTH_FORMATS = ["%Y-%m", "%m/%Y", "%B %Y"]
UNREADABLE_FORMATS = ["%b-%y", "%d%b%y", "%-d.%-m.%y", "%m/%y", "%B %-d, '%y", "%y年%-m月%-d日", "%d/%m/%y",
    "%m.%Y", "%-m.%Y", "%Y.%m", "%Y.%j", "%y%m%d", "%d%m%y", "%Y%m", "%m.%y", "%Y%m%d1030", "%Y_%m_%d", "FY%y",
    "%Y-%m-%d 10:00 EST", "%Y-%m-%d 10:00 +05 30", "%Y-%m-%d 10:00 GMT PM"]  # fmt: skip


@dataclass(frozen=True)
class Value:
    text: str
    start: datetime | None = None  # The first instant, in UTC.
    # The times that it equals as an operand start within this duration. None if it equals only its text.
    duration: timedelta | None = None


def spell_day(generator, day):
    texts = [*map(day.strftime, DAY_FORMATS), f"{day.day}. {GERMAN_MONTHS[day.month - 1]} {day.year}"]
    values = [Value(text, day, timedelta(days=1)) for text in texts]
    formats = IDENTIFIER_DAY_FORMATS + (["%d.%m.%Y", "%m/%d/%Y"] if day.day > 12 else [])
    values += [Value(day.strftime(pattern), day) for pattern in formats]
    values += [Value(day.strftime(pattern), day.replace(day=1)) for pattern in MONTH_FORMATS]
    values.append(Value(day.strftime("%Y-%j 2"), day + timedelta(hours=2)))
    instant = day + timedelta(minutes=generator.randrange(1440))
    for zone_format in ("{:+03}:00", " GMT{:+}", " GMT {:+}", " UTC {:+03}00", " UTC {:+03}:00"):
        offset_hours = generator.randint(-11, 12)
        local_time = (instant + timedelta(hours=offset_hours)).strftime("%Y-%m-%d %H:%M")
        values.append(Value(local_time + zone_format.format(offset_hours), instant, timedelta(seconds=1)))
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
    return [Value(text) for text in texts]


def is_equal(operand, value):
    if operand.duration and value.duration:
        return operand.start <= value.start < operand.start + operand.duration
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
    assert admin.send_bulk(passages, {"Date-Order": "keep"}).expect_json()["errors"] == []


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
            assert list_values(admin, field, {f"any_of{suffix}": operand.text}) == expected, (suffix, operand)
            other_count = admin.count_passages({field: {"exists": True, f"none_of{suffix}": operand.text}})
            assert other_count == len(all_texts - expected), (suffix, operand)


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
    years = [generator.randint(*limits) for limits in ((1000, 1799), (1800, 2199), (2200, 9999))]
    values = generate_dates(generator) + [Value(str(year), datetime(year, 1, 1)) for year in years]
    store_values(admin, field, [value.text for value in values])
    for bound in sorted({value.start for value in values}):
        for pattern in ("%Y", "%Y-%m", "%Y-%m-%d", "%Y-%m-%dT%H:%M"):
            text = bound.strftime(pattern)
            # Under a year, eight digits may be a number or a date. The next test covers them.
            excluded = [
                value.text for value in values if len(text) == 4 and re.fullmatch(r"\d{8}", value.text)
            ]
            for name, compare in (("gte", operator.ge), ("lte", operator.le)):
                expected = {value.text for value in values if compare(value.start.strftime(pattern), text)}
                actual = list_values(admin, field, {name: text, "none_of": excluded})
                assert actual == expected - set(excluded), (name, text)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_range_skips_no_unreadable_date(admin, seed):
    for day_index, day in enumerate(generate_days(random.Random(300 + seed))):
        field = f"unreadable{seed}x{day_index}"
        values = [*map(day.strftime, UNREADABLE_FORMATS), int(day.strftime("%Y%m%d"))]
        values += [day.strftime("%d%m%Y"), day.strftime("%m%d%Y")]
        store_values(admin, field, values)
        for first, last in (("{}", "{}"), ("{}-01", "{}-12"), ("{}-01-01", "{}-12-31"), ("{}0101", "{}1231")):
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
    patterns = ("%Y", "%Y-%m", "%Y-%m-%d", "%Y%m%d")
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
    # No two elements are the same number, since the one that is undecided would stand for both.
    elements = [value for value in starts if isinstance(value, str)] + [7, 5000, 1500.25, 30_000_000]
    lists = [[value] for value in elements] + [generator.sample(elements, 2 + i % 2) for i in range(1500)]
    store_values(admin, field, lists)
    for range_index, bounds in enumerate(ranges[:16] + generator.sample(ranges[16:], 8)):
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
