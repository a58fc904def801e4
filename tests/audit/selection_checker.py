"""Checks counts and lists against the states that the IDs can have had during each request."""

import numpy as np

from .metadata import FILTERS
from .state_table import get_metadata_mask


def find_matches(table, record):
    """Return two masks over the IDs: those that matched throughout record, and those that can have matched."""
    states = table.by_id
    is_visible = (states["from"] <= record["end"]) & (states["until"] >= record["start"])
    is_match = (states["text"] >= 0) & get_metadata_mask(record)[states["metadata"]]
    can_match, can_differ = np.zeros((2, len(table.ids)), bool)
    can_match[states["id"][is_visible & is_match]] = True
    can_differ[states["id"][is_visible & ~is_match]] = True
    return can_match & ~can_differ, can_match


def check_count(table, record):
    """Return (kind, detail) for a violation, or None."""
    minimum_count, maximum_count = map(np.count_nonzero, find_matches(table, record))
    if not minimum_count <= record["count"] <= maximum_count:
        return "wrong_count", f"expected {minimum_count} to {maximum_count}"
    return None


def check_list(table, record):
    """Return (kind, detail) for a violation, or None."""
    passages = record["passages"]
    if not all(FILTERS[record["filter"]][1](passage["metadata"]) for passage in passages):
        return "hit_outside_filter", "a listed passage does not match"
    ranks = [
        table.id_ranks.get(record["after_id"], -1),
        *(table.id_ranks[passage["id"]] for passage in passages),
    ]
    if ranks != sorted(set(ranks)) or len(passages) > record["limit"]:
        return "invalid_hit_list", "passages are out of order, not after the cursor, or too many"
    is_missing = find_matches(table, record)[0]
    is_missing[: ranks[0] + 1] = is_missing[ranks[1:]] = False
    if record["next_cursor"] is not None:
        is_missing[ranks[-1] + 1 :] = False
    if is_missing.any():
        return "missing_from_list", str([table.ids[rank] for rank in np.flatnonzero(is_missing)[:10]])
    return None
