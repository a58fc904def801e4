"""The checker accepts correct histories and rejects corrupted ones, and a real cluster under faults passes it."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from support.binary import BINARY
from support.network import find_isolation_error

from .__main__ import read_records
from .checker import check_records
from .model import HIDDEN_CLIENT, VISIBLE_CLIENT, get_color

pytestmark = pytest.mark.xdist_group("document_audit")


def make_metadata(revision, stamp=None, client=VISIBLE_CLIENT):
    return [client, "draft", revision, stamp]


def make_record(operation, start, end=None, key="admin", **fields):
    times = {"start": start, "end": end or start + 1, "replay_end": end or start + 1}
    return {"operation": operation, "documents": ["d"], "key": key, **times, **fields}


def make_amendment(start, tag, passage_count, outcome="applied", client=VISIBLE_CLIENT, **fields):
    fields |= {"metadata": make_metadata(tag, client=client), "passage_count": passage_count}
    return make_record("amend", start, tag=tag, outcome=outcome, clears_stamp=False, **fields)


def make_update(start, outcome="applied", **fields):
    return make_record("update", start, outcome=outcome, set={"stamp": "u"}, **fields)


def make_run(tag, begin, end, **metadata):
    return [begin, end, tag, make_metadata(tag, **metadata)]


def make_read(start, *runs, is_complete=True, **fields):
    return make_record("search", start, runs={"d": runs}, is_complete=is_complete, **fields)


OLD, NEW = make_run("old", 0, 12), make_run("new", 0, 3)
SLOW_AMENDMENT = make_amendment(2, "new", 3, end=20)
FAILED_AMENDMENT = make_amendment(2, "new", 3, "unknown")
HIDING_AMENDMENT = make_amendment(2, "new", 3, client=HIDDEN_CLIENT)
HIDING_PUT = make_record(
    "put", 2, outcome="applied", tag="old", index=5, metadata=make_metadata("old", client=HIDDEN_CLIENT)
)
PASSAGE_DELETE = make_record("delete_passage", 4, outcome="applied", index=5)
SHOWING_PUT = make_record("put", 8, outcome="applied", tag="new", index=5, metadata=make_metadata("new"))
SHOWING_UPDATE = make_record("update", 4, outcome="applied", set={"client": VISIBLE_CLIENT})
PHRASE = f"{get_color('old')} {get_color('old')}"
# Each follows the amendment "old".
CORRECT_HISTORIES = {
    "either version during a write": [SLOW_AMENDMENT, make_read(4, OLD), make_read(6, NEW)],
    "failed write applied": [FAILED_AMENDMENT, make_read(4, OLD), make_read(6, NEW)],
    "one of many failed writes applied": [
        *(make_amendment(2 + index / 100, f"failed{index}", 20 + index, "unknown") for index in range(100)),
        make_record("count", 9, counts={"d": 70}),
    ],
    "best hits": [make_read(2, make_run("old", 1, 2), make_run("old", 7, 9), is_complete=False)],
    "list page": [make_read(2, make_run("old", 1, 3), make_run("old", 10, 12), id_range=["d#0", "d#2"])],
    "kept field": [
        make_update(2),
        make_amendment(4, "new", 3),
        make_read(6, make_run("new", 0, 3, stamp="u")),
    ],
    "wall": [HIDING_AMENDMENT, make_read(4, key="walled")],
    "wall lifted with permission": [HIDING_PUT, PASSAGE_DELETE, SHOWING_PUT | {"may_lift_wall": True}],
    "put beside a deleted hidden passage": [HIDING_PUT, PASSAGE_DELETE, SHOWING_PUT | {"index": 6}],
    "phrase": [
        HIDING_PUT,
        make_read(4, make_run("old", 0, 4), make_run("old", 6, 11), key="walled", phrase=PHRASE),
    ],
    "erasure": [make_amendment(2, "new", 3), {"operation": "erasure", "start": 4, "paths": {"new": "file"}}],
}
CORRUPTED_HISTORIES = {
    "wall lifted by a put": [HIDING_PUT, SHOWING_PUT],
    "wall lifted by an amendment": [HIDING_PUT, make_amendment(4, "new", 3)],
    "wall lifted by an update": [HIDING_AMENDMENT, SHOWING_UPDATE, make_read(6, NEW)],
    "wall lifted by a delete and a put": [HIDING_PUT, PASSAGE_DELETE, SHOWING_PUT],
    "wall lifted by a delete and an amendment": [HIDING_PUT, PASSAGE_DELETE, make_amendment(6, "new", 3)],
    "two versions": [
        SLOW_AMENDMENT,
        make_read(4, make_run("new", 0, 1), make_run("old", 1, 2), is_complete=False),
    ],
    "tail of a shrunk document": [SLOW_AMENDMENT, make_read(4, NEW, make_run("old", 3, 12))],
    "absent between two versions": [SLOW_AMENDMENT, make_read(4)],
    "count of a part": [SLOW_AMENDMENT, make_record("count", 4, counts={"d": 9})],
    "part of an update": [
        make_update(2, end=9),
        make_read(4, make_run("old", 0, 5, stamp="u"), make_run("old", 5, 12)),
    ],
    "part of a delete": [
        make_record("delete_by_filter", 2, outcome="unknown"),
        make_read(4, make_run("old", 5, 12)),
    ],
    "gap in a list page": [make_read(2, make_run("old", 1, 3), id_range=["d#0", "d#2"])],
    "lost write": [make_amendment(2, "new", 3), make_read(4, OLD)],
    "older read after a newer one": [SLOW_AMENDMENT, make_read(4, NEW), make_read(6, OLD)],
    "refused write applied": [make_amendment(2, "new", 3, "refused"), make_read(4, NEW)],
    "late write": [FAILED_AMENDMENT, make_amendment(4, "last", 1), make_read(6, NEW)],
    "late update": [
        make_update(2, "unknown"),
        make_amendment(4, "new", 3),
        make_read(6, NEW),
        make_read(8, make_run("new", 0, 3, stamp="u")),
    ],
    "retry applied twice": [
        SLOW_AMENDMENT,
        make_read(4, NEW),
        make_amendment(6, "last", 1),
        make_read(8, NEW),
    ],
    "dropped field": [make_update(2), make_amendment(4, "new", 3), make_read(6, NEW)],
    "hidden passage read": [
        HIDING_AMENDMENT,
        make_read(4, make_run("new", 0, 3, client=HIDDEN_CLIENT), key="walled"),
    ],
    "hidden document amended": [HIDING_AMENDMENT, make_amendment(4, "last", 1, key="walled")],
    "phrase into a hidden passage": [
        HIDING_PUT,
        make_read(4, make_run("old", 0, 5), make_run("old", 6, 11), key="walled", phrase=PHRASE),
    ],
    "incomplete erasure": [
        make_amendment(2, "new", 3),
        {"operation": "erasure", "start": 4, "paths": {"old": "file"}},
    ],
}


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_checker_accepts_a_correct_history(name):
    assert check_records([make_amendment(0, "old", 12), *CORRECT_HISTORIES[name]])[0] == []


@pytest.mark.parametrize("name", CORRUPTED_HISTORIES)
def test_checker_rejects_a_corrupted_history(name):
    *correct_records, last_record = [make_amendment(0, "old", 12), *CORRUPTED_HISTORIES[name]]
    assert check_records(correct_records)[0] == []
    assert len(check_records([*correct_records, last_record])[0]) == 1


@pytest.fixture(scope="module")
def audit_directory(tmp_path_factory):
    if error := find_isolation_error():
        pytest.fail(error)
    directory = tmp_path_factory.mktemp("documents") / "audit"
    command = [sys.executable, "-m", "audit.documents", "--output-directory", directory, "--binary", BINARY]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
    subprocess.run([*command, "--seed=1", "--round-count=2"], env=environment)
    return directory


def test_no_reply_has_a_part_of_a_write_under_faults(audit_directory):
    assert (audit_directory / "violations.jsonl").read_text() == ""
    counts = json.loads((audit_directory / "summary.json").read_text())["counts"]
    writes = [
        "amend_applied",
        "amend_unknown",
        "put_applied",
        "update_applied",
        "default_wall_removal_applied",
        "retried_writes",
        "erased_tags",
    ]
    assert all(
        counts.get(name) for name in [*writes, "search", "count", "list_page", "document_read", "backup"]
    )


@pytest.mark.parametrize("operation", ["search", "list_page", "document_read", "backup"])
def test_checker_finds_one_foreign_passage_in_a_real_record(audit_directory, operation):
    records = read_records(audit_directory)
    amendments = [record for record in records if record["operation"] == "amend"]
    document_id, runs = next(
        (document_id, runs)
        for record in records
        if record["operation"] == operation
        for document_id, runs in record["runs"].items()
        if runs[0][1] - runs[0][0] > 1
    )
    begin, _, tag, _ = runs[0]
    other = next(
        record for record in amendments if record["documents"] == [document_id] and record["tag"] != tag
    )
    runs[0][0] += 1
    runs.insert(0, [begin, begin + 1, other["tag"], other["metadata"]])
    assert [violation["document"] for violation in check_records(records)[0]] == [document_id]
