"""Checks that each acknowledged change of a wall binds the requests up to the next change."""

import collections


def find_binding_change(changes, request):
    """Return the last change that ended before request, or None if request overlaps a change."""
    started = [change for change in changes if change["start"] <= request["end"]]
    return started[-1] if started and started[-1]["end"] < request["start"] else None


def check_request(request, change):
    """Return the kind of violation, or None."""
    if request["secrets"]:
        return "secret_disclosed"
    if change is None:
        return None
    if change["is_closing"]:
        return "hidden_passage_reached" if request["has_reached"] else None
    is_full_read = request["operation"] == "read" and request["status"] == 200 and not request["is_partial"]
    if request["status"] in (403, 404) or (is_full_read and not request["has_reached"]):
        return "open_passage_hidden"
    return None


def check_records(records):
    """Return the violations, and how many records of each kind were checked."""
    changes, counts, violations = collections.defaultdict(list), collections.Counter(), []
    for record in sorted(
        (each for each in records if each["operation"] == "wall"), key=lambda each: each["start"]
    ):
        changes[record["matter"]].append(record)
        counts["wall_changes"] += 1
    for record in records:
        kind = None
        if record["operation"] == "listings":
            counts["listings"] += 1
            kind = "hidden_passage_changed" if record["listings"][0] != record["listings"][1] else None
        elif record["operation"] != "wall":
            change = find_binding_change(changes[record["matter"]], record)
            kind = check_request(record, change)
            if change and record["status"] in (200, 403, 404):
                counts[f"{'closed' if change['is_closing'] else 'open'}_{record['route']}"] += 1
            else:
                counts["overlapping_or_failed"] += 1
        if kind:
            violations.append({"kind": kind, "record": record})
    return violations, counts
