"""Counts the writes that the tasks of one event loop are sending."""

from collections import Counter
from collections.abc import Sequence


def list_prefixes(ids: Sequence[str]) -> set[str]:
    """Two writes may change the same passage only if they share a prefix."""
    return {each.partition("#")[0] for each in ids}


class OpenWrites:
    """prefixes is None for a change by filter, which overlaps every write. Not thread-safe."""

    def __init__(self) -> None:
        self._counts: Counter[str | None] = Counter()

    def has_overlap(self, prefixes: set[str] | None) -> bool:
        if prefixes is None:
            return bool(self._counts)
        return None in self._counts or not self._counts.keys().isdisjoint(prefixes)

    def add_write(self, prefixes: set[str] | None) -> None:
        self._counts.update([None] if prefixes is None else prefixes)

    def remove_write(self, prefixes: set[str] | None) -> None:
        for prefix in [None] if prefixes is None else prefixes:
            self._counts[prefix] -= 1
            if self._counts[prefix] == 0:
                del self._counts[prefix]
