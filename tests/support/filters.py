"""The filter language of docs/api.md, for undeclared fields whose values need no guess."""

import json
import operator
import re
from datetime import UTC, datetime

RANGE_OPERATORS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d")


class UndecidedValueError(Exception):
    """The server has to refuse such a comparison."""


def list_elements(value):
    return [element for element in (value if isinstance(value, list) else [value]) if element is not None]


def list_texts(value):
    return [element if isinstance(element, str) else json.dumps(element) for element in list_elements(value)]


def parse_time(text):
    time = datetime.fromisoformat(text)
    return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)


def is_year(value):
    return type(value) is int and 1000 <= value <= 9999


def satisfies_bound(value, compare, bound):
    is_date = isinstance(value, str) and DATE_PATTERN.match(value)
    if isinstance(value, bool) or (isinstance(value, str) and not re.search(r"\d", value)):
        return False
    if is_date and isinstance(bound, str):
        if DATE_PATTERN.fullmatch(bound):
            return compare(parse_time(value).date(), parse_time(bound).date())
        return compare(parse_time(value), parse_time(bound))
    if is_date and is_year(bound):
        return compare(parse_time(value).year, bound)
    if is_year(value) and isinstance(bound, str):
        outcomes = {satisfies_bound(f"{value}-{day}", compare, bound) for day in ("01-01", "12-31")}
        if len(outcomes) == 1:
            return outcomes.pop()
    elif not isinstance(value, str) and not isinstance(bound, str):
        if is_year(value) or not (is_year(bound) and 1800 <= bound <= 2199):
            return compare(value, bound)
    raise UndecidedValueError(f"value={value!r}, bound={bound!r}")


def matches_condition(value, condition):
    texts = list_texts(value)
    if not isinstance(condition, dict):
        condition = {"any_of": condition}
    bounds = [(RANGE_OPERATORS[name], bound) for name, bound in condition.items() if name in RANGE_OPERATORS]
    return (
        ("any_of" not in condition or not set(texts).isdisjoint(list_texts(condition["any_of"])))
        and set(texts).isdisjoint(list_texts(condition.get("none_of", [])))
        and (
            not bounds
            or any(all(satisfies_bound(each, *bound) for bound in bounds) for each in list_elements(value))
        )
    )


def matches_filter(metadata, search_filter):
    """search_filter is None, an object of conditions, or a list of such objects."""
    return all(
        matches_condition(metadata.get(field), condition)
        for conditions in (search_filter if isinstance(search_filter, list) else [search_filter or {}])
        for field, condition in conditions.items()
    )
