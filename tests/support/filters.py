"""The filter language of docs/api.md."""

import json
import operator
import re
from datetime import UTC, datetime

RANGE_OPERATORS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d")
YEAR_PATTERN = re.compile(r"(18|19|20|21)\d\d")
NUMBER_PATTERN = re.compile(r"-?\d+(\.\d+)?([eE][-+]?\d+)?")


def list_texts(value):
    values = value if isinstance(value, list) else [value]
    return [value if isinstance(value, str) else json.dumps(value) for value in values if value is not None]


def parse_time(text):
    time = datetime.fromisoformat(text)
    return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)


def satisfies_bound(text, compare, bound):
    if not isinstance(bound, str):
        return bool(NUMBER_PATTERN.fullmatch(text)) and compare(float(text), bound)
    text += "-01-01" if YEAR_PATTERN.fullmatch(text) else ""
    if not DATE_PATTERN.match(text):
        return False
    if DATE_PATTERN.fullmatch(bound):
        return compare(parse_time(text).date(), parse_time(bound).date())
    return compare(parse_time(text), parse_time(bound))


def matches_condition(texts, condition):
    if not isinstance(condition, dict):
        condition = {"any_of": condition}
    bounds = [(RANGE_OPERATORS[name], bound) for name, bound in condition.items() if name in RANGE_OPERATORS]
    return (
        ("any_of" not in condition or not set(texts).isdisjoint(list_texts(condition["any_of"])))
        and set(texts).isdisjoint(list_texts(condition.get("none_of", [])))
        and (not bounds or any(all(satisfies_bound(text, *bound) for bound in bounds) for text in texts))
    )


def matches_filter(metadata, search_filter):
    """search_filter is None, an object of conditions, or a list of such objects."""
    return all(
        matches_condition(list_texts(metadata.get(field)), condition)
        for conditions in (search_filter if isinstance(search_filter, list) else [search_filter or {}])
        for field, condition in conditions.items()
    )
