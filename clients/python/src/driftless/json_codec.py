"""JSON that keeps every digit of a number."""

import json
from collections.abc import Mapping
from datetime import date
from decimal import Decimal
from numbers import Integral
from typing import Any, SupportsFloat

from driftless.models import JsonObject

# The test for dict is several times faster than that for Mapping.
MAPPING_TYPES = (dict, Mapping)

encode_string = json.JSONEncoder().encode


class ExactFloat(float):
    """A number that a float would round. It computes like that float, but is printed and sent unrounded."""

    def __init__(self, value: str | SupportsFloat) -> None:
        # The statistics module converts its result, such as a Fraction, to the type of its input.
        self._text = value if isinstance(value, str) else repr(float(value))

    def __repr__(self) -> str:
        return self._text


def parse_float(text: str) -> float:
    value = float(text)
    return value if repr(value) == text or Decimal(repr(value)) == Decimal(text) else ExactFloat(text)


def format_value(value: object) -> str:
    """json.dumps has no hook for the digits of a number, so it gets only the other scalars."""
    if isinstance(value, str):
        return encode_string(value)
    if type(value) is int:
        return str(value)
    if isinstance(value, MAPPING_TYPES):
        return (
            "{" + ",".join([f"{format_key(key)}:{format_value(each)}" for key, each in value.items()]) + "}"
        )
    if isinstance(value, ExactFloat | Decimal):
        return str(value)
    if isinstance(value, int | float | None):
        return json.dumps(value)
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(format_value, value)) + "]"
    if isinstance(value, date):
        return json.dumps(value.isoformat())
    if isinstance(value, Integral):
        return str(int(value))
    raise TypeError(f"expected str, int, float, Decimal, bool, date, None or a list of these, got {value!r}")


def format_key(key: object) -> str:
    if isinstance(key, str):
        return encode_string(key)
    if not isinstance(key, int | float | None):
        raise TypeError(f"expected a str as the name of a field, got {key!r}")
    return json.dumps(json.dumps(key))


def encode_json(value: JsonObject) -> bytes:
    return format_value(value).encode()


def decode_json(body: bytes) -> Any:
    return json.loads(body, parse_float=parse_float)
