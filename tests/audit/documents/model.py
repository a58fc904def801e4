"""What the manual says that each request does to one document, and shows of it.

A document is a tuple of runs. Its passages are recognizable: each text has the tag of the request that wrote it.
"""

import zlib
from functools import lru_cache
from typing import NamedTuple

VISIBLE_CLIENT, HIDDEN_CLIENT = "acme", "vandelay"
COLORS = ("amber", "cobalt")


class Metadata(NamedTuple):
    client: str  # The field of the wall.
    stage: str
    revision: str  # The tag of the amendment or the put.
    stamp: str | None  # The tag of the last update. Most amendments do not name it, and so have to keep it.


class Run(NamedTuple):
    """The passages with an index in [begin, end), which have one tag and one metadata."""

    begin: int
    end: int
    tag: str
    metadata: Metadata


def get_color(tag):
    """Return the first and last word of the texts with this tag."""
    return COLORS[zlib.crc32(tag.encode()) % len(COLORS)]


def merge_runs(runs):
    merged = []
    for run in sorted(runs, key=lambda run: run.begin):
        if merged and merged[-1].end == run.begin and merged[-1][2:] == run[2:]:
            merged[-1] = merged[-1]._replace(end=run.end)
        elif run.begin < run.end:
            merged.append(run)
    return tuple(merged)


def parse_runs(rows):
    return tuple(Run(begin, end, tag, Metadata(*metadata)) for begin, end, tag, metadata in rows)


def slice_runs(runs, begin, end):
    return merge_runs(run._replace(begin=max(run.begin, begin), end=min(run.end, end)) for run in runs)


def is_visible(run, key):
    return key != "walled" or run.metadata.client == VISIBLE_CLIENT


def is_match(run, request):
    return is_visible(run, request["key"]) and request.get("stage") in (None, run.metadata.stage)


def is_hidden(run):
    return run.metadata.client == HIDDEN_CLIENT


def is_skipped(runs, update):
    """An update without permission skips a document of which a match has come behind the wall since its survey."""
    shows_matches = update["set"].get("client") == VISIBLE_CLIENT and not update.get("may_lift_wall")
    return shows_matches and any(is_hidden(run) and is_match(run, update) for run in runs)


def lifts_wall_without_permission(runs, deleted_indexes, write):
    """deleted_indexes has those of the passages that were hidden when they were deleted."""
    if write["operation"] not in ("amend", "put") or write.get("may_lift_wall"):
        return False
    if Metadata(*write["metadata"]).client == HIDDEN_CLIENT:
        return False
    if write["operation"] == "amend":
        return bool(deleted_indexes) or any(map(is_hidden, runs))
    index = write["index"]
    replaced = slice_runs(runs, index, index + 1) or runs
    return index in deleted_indexes or (bool(replaced) and all(map(is_hidden, replaced)))


def update_deleted_indexes(deleted_indexes, runs, next_runs, write):
    """Return deleted_indexes after write, which has changed runs into next_runs."""
    if write["operation"] == "amend":
        return frozenset()
    if write["operation"] == "put":
        return deleted_indexes - {write["index"]}
    if write["operation"] == "update":
        return deleted_indexes
    hidden = {index for run in runs if is_hidden(run) for index in range(run.begin, run.end)}
    return deleted_indexes | hidden.difference(*(range(run.begin, run.end) for run in next_runs))


def apply_write(runs, write):
    """Return the document after write, or None if the write has to be refused."""
    operation = write["operation"]
    if operation == "delete_by_filter":
        return tuple(run for run in runs if not is_match(run, write))
    if operation == "update" and is_skipped(runs, write):
        return runs
    if operation == "update":
        return merge_runs(
            run._replace(metadata=run.metadata._replace(**write["set"])) if is_match(run, write) else run
            for run in runs
        )
    if not all(is_visible(run, write["key"]) for run in runs):
        return None
    if operation == "delete_document":
        return ()
    if operation == "amend":
        stamps = {run.metadata.stamp for run in runs if not write["clears_stamp"]}
        if len(stamps) > 1:
            return None
        metadata = Metadata(*write["metadata"])._replace(stamp=next(iter(stamps), None))
        return (Run(0, write["passage_count"], write["tag"], metadata),)
    index = write["index"]
    added = [Run(index, index + 1, write["tag"], Metadata(*write["metadata"]))] if operation == "put" else []
    return merge_runs([*slice_runs(runs, 0, index), *added, *slice_runs(runs, index + 1, 2**17)])


def select_phrase(runs, phrase, key):
    """Return the passages in which phrase starts. It is a tag, or two colors that span two passages."""
    if " " not in phrase:
        return [run for run in runs if run.tag == phrase]
    last_color, next_color = phrase.split()
    selected = []
    for run, successor in zip(runs, [*runs[1:], None], strict=False):
        if get_color(run.tag) != last_color:
            continue
        if last_color == next_color:
            selected.append(run._replace(end=run.end - 1))
        is_linked = successor and successor.begin == run.end and is_visible(successor, key)
        if is_linked and get_color(successor.tag) == next_color:
            selected.append(run._replace(begin=run.end - 1))
    return selected


@lru_cache(maxsize=4096)
def select_id_range(runs, document_id, after_id, last_id):
    return merge_runs(
        run._replace(begin=index, end=index + 1)
        for run in runs
        for index in range(run.begin, run.end)
        if after_id < f"{document_id}#{index}" <= last_id
    )


def select_runs(runs, document_id, read):
    """Return the passages that satisfy the conditions of read."""
    if read.get("phrase"):
        runs = select_phrase(runs, read["phrase"], read["key"])
    runs = merge_runs(run for run in runs if is_match(run, read))
    if "index_range" in read:
        return slice_runs(runs, *read["index_range"])
    if "id_range" in read and runs:
        after_id, last_id = read["id_range"]
        if not after_id < f"{document_id}#" < f"{document_id}$" < last_id:
            return select_id_range(runs, document_id, after_id, last_id)
    return runs


def explains_read(runs, document_id, read):
    """True if read can have returned its result from the document runs."""
    expected = select_runs(runs, document_id, read)
    if "counts" in read:
        return read["counts"].get(document_id, 0) == sum(run.end - run.begin for run in expected)
    actual = read["runs"].get(document_id, ())
    if read["is_complete"]:
        return actual == expected
    return all(slice_runs(expected, run.begin, run.end) == (run,) for run in actual)
