"""Runs the coroutines of the synchronous client without an event loop."""

from collections.abc import Awaitable
from typing import TypeVar

Value = TypeVar("Value")


def run_blocking(awaitable: Awaitable[Value]) -> Value:
    """Runs an awaitable that never suspends."""
    try:
        next(awaitable.__await__())
    except StopIteration as stop:
        value: Value = stop.value
        return value
    raise TypeError("an argument needs an event loop: pass an ordinary iterable, or use AsyncClient")
