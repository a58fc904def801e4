"""The history checker accepts legal histories and rejects each kind of violation."""

import numpy as np
import pytest
from support.checker import check_history
from support.history import ACKNOWLEDGED, REJECTED, UNKNOWN, Get, History, Search, Write, compute_content_key
from support.oracle import compute_shard
from support.scoring import CodeMatrix, Query

SHARD_COUNT = 2


class NumberEmbedder:
    """Embeds the text "7" as the code (7), at distance 49 from the query "0"."""

    create_matrix = CodeMatrix

    def embed_passages(self, texts):
        return np.array([int(text) for text in texts]).reshape(-1, 1)

    def embed_queries(self, texts):
        return [Query(code, {}) for code in self.embed_passages(texts)]


class HistoryBuilder:
    """Starts with passages a, b and c, at distances 1, 4 and 9, acknowledged by time 1."""

    def __init__(self):
        self.history = History()
        self.a, self.b, self.c = (self.put(key, text, 0, 1, 1) for key, text in ("a1", "b2", "c3"))

    def put(self, passage_id, text, start, end, version, outcome=ACKNOWLEDGED):
        """Return the hit that this put gives."""
        known_version = version if outcome == ACKNOWLEDGED else None
        metadata = {"parity": str(int(text) % 2)}
        self.history.writes.append(Write(passage_id, text, metadata, start, end, outcome, known_version))
        return {"id": passage_id, "text": text, "metadata": metadata, "version": version} | {
            "distance": int(text) ** 2
        }

    def delete(self, passage_id, start, end, version, outcome=ACKNOWLEDGED):
        self.history.writes.append(Write(passage_id, None, {}, start, end, outcome, version))

    def get(self, passage_id, start, end, hit, is_final=False):
        content_key = hit and compute_content_key(hit["id"], hit["text"], hit["metadata"])
        self.history.gets.append(Get(passage_id, start, end, content_key, hit and hit["version"], is_final))

    def search(self, start, end, hits, excluded=(), search_filter=None, allow_partial=True, **answer_fields):
        search = Search("0", 2, search_filter, allow_partial, start, end, 200)
        entries = [{"shard": shard, "reason": "drifted"} for shard in excluded]
        shards = {"total": SHARD_COUNT, "searched": SHARD_COUNT - len(entries), "excluded": entries}
        answer = {"hits": hits, "space": "reference", "partial": bool(excluded), "shards": shards}
        search.set_answer(answer | answer_fields)
        self.history.searches.append(search)

    def list_violation_kinds(self):
        return sorted(check_history(self.history, {"reference": NumberEmbedder()}, SHARD_COUNT).counts)


@pytest.fixture
def builder():
    return HistoryBuilder()


def test_accepts_exact_answers(builder):
    builder.search(2, 3, [builder.a, builder.b])
    builder.search(2, 3, [builder.a, builder.c], search_filter={"parity": "1"})
    builder.search(2, 3, [builder.b], search_filter={"parity": ["0"]})
    assert builder.list_violation_kinds() == []


def test_judges_overlapping_writes_per_id(builder):
    builder.delete("a", 2, 5, 2)
    inserted = builder.put("d", "0", 2, 5, 1)
    for hits in (
        [builder.a, builder.b],
        [builder.b, builder.c],
        [inserted, builder.a],
        [inserted, builder.b],
    ):
        builder.search(3, 4, hits)
    assert builder.list_violation_kinds() == []


def test_accepts_late_application_of_unknown_write(builder):
    edited = builder.put("a", "0", 2, 3, 2, UNKNOWN)
    builder.search(4, 5, [builder.a, builder.b])
    builder.search(6, 7, [edited, builder.b])
    builder.get("a", 8, 9, edited, is_final=True)
    assert builder.list_violation_kinds() == []


def test_rejects_invisible_insert(builder):
    builder.put("d", "0", 2, 3, 1)
    builder.search(4, 5, [builder.a, builder.b])
    assert builder.list_violation_kinds() == ["missing_hit"]


def test_rejects_resurrected_delete(builder):
    builder.delete("a", 2, 3, 2)
    builder.search(4, 5, [builder.a, builder.b])
    builder.get("a", 4, 5, builder.a)
    assert builder.list_violation_kinds() == ["stale_get", "stale_hit"]


def test_rejects_passage_that_vanishes_during_edit(builder):
    builder.put("a", "0", 2, 5, 2)
    builder.search(3, 4, [builder.b, builder.c])
    assert builder.list_violation_kinds() == ["missing_hit"]


def test_rejects_two_versions_of_one_id(builder):
    builder.search(3, 4, [builder.put("a", "0", 2, 5, 2), builder.a])
    assert builder.list_violation_kinds() == ["invalid_hit_list"]


def test_rejects_write_seen_before_it_started(builder):
    builder.search(2, 3, [builder.put("d", "0", 4, 5, 1), builder.a])
    assert builder.list_violation_kinds() == ["stale_hit"]


def test_rejects_tie_broken_against_id_order(builder):
    builder.search(4, 5, [builder.a, builder.put("d", "2", 2, 3, 1)])
    assert builder.list_violation_kinds() == ["missing_hit"]


@pytest.mark.parametrize(
    ("make_hits", "options", "expected_kind"),
    [
        (lambda a, b, c: [a | {"distance": 2}, b], {}, "wrong_distance"),
        (lambda a, b, c: [b, a], {}, "invalid_hit_list"),
        (lambda a, b, c: [a, b, c], {}, "invalid_hit_list"),
        (lambda a, b, c: [a], {}, "missing_hit"),
        (lambda a, b, c: [], {}, "missing_hit"),
        (lambda a, b, c: [a, c], {}, "missing_hit"),
        (lambda a, b, c: [a | {"text": "5"}, b], {}, "unwritten_content"),
        (lambda a, b, c: [a | {"version": 9}, b], {}, "write_applied_twice"),
        (lambda a, b, c: [a, b], {"search_filter": {"parity": "1"}}, "hit_outside_filter"),
        (lambda a, b, c: [a, b], {"space": "drifted"}, "unknown_space"),
        (lambda a, b, c: [a, b], {"partial": True}, "invalid_shard_report"),
        (lambda a, b, c: [], {"excluded": [0, 1], "partial": False}, "invalid_shard_report"),
        (lambda a, b, c: [], {"excluded": [0, 1], "allow_partial": False}, "invalid_shard_report"),
        (lambda a, b, c: [a], {"excluded": [0, 1]}, "hit_from_excluded_shard"),
    ],
)
def test_rejects_wrong_answer(builder, make_hits, options, expected_kind):
    builder.search(2, 3, make_hits(builder.a, builder.b, builder.c), **options)
    assert builder.list_violation_kinds() == [expected_kind]


def test_requires_partial_answer_to_be_exact_over_searched_shards(builder):
    hits = [builder.a, builder.b, builder.c]
    hits += [builder.put(f"id-{number}", str(number), 0, 1, 1) for number in range(4, 20)]
    searched_hits = [hit for hit in hits if compute_shard(hit["id"], SHARD_COUNT) == 1]
    builder.search(2, 3, searched_hits[:2], excluded=[0])
    assert builder.list_violation_kinds() == []
    builder.search(2, 3, searched_hits[1:3], excluded=[0])
    assert builder.list_violation_kinds() == ["missing_hit"]


def test_rejects_lost_write(builder):
    builder.get("a", 2, 3, None)
    assert builder.list_violation_kinds() == ["lost_write"]


def test_rejects_applied_write_that_was_rejected(builder):
    builder.get("a", 4, 5, builder.put("a", "0", 2, 3, 2, REJECTED))
    assert builder.list_violation_kinds() == ["rejected_write_applied"]


def test_rejects_get_that_returns_to_older_put(builder):
    builder.get("a", 3, 4, builder.put("a", "0", 2, 9, 2))
    assert builder.list_violation_kinds() == []
    builder.get("a", 5, 6, builder.a)
    assert builder.list_violation_kinds() == ["stale_get"]


def test_rejects_get_that_undoes_observed_delete(builder):
    builder.delete("a", 2, 9, None, UNKNOWN)
    builder.get("a", 3, 4, None)
    assert builder.list_violation_kinds() == []
    builder.get("a", 5, 6, builder.a)
    assert builder.list_violation_kinds() == ["stale_get"]


def test_orders_concurrent_writes_by_version(builder):
    overwritten = builder.put("a", "5", 2, 4, 2)
    builder.put("a", "6", 2, 3, 3)
    builder.get("a", 5, 6, overwritten)
    assert builder.list_violation_kinds() == ["stale_get"]


@pytest.mark.parametrize(("version", "expected_kind"), [(4, "version_decreased"), (5, "duplicate_version")])
def test_rejects_version_that_does_not_increase(builder, version, expected_kind):
    builder.put("a", "5", 2, 3, 5)
    builder.put("a", "6", 4, 5, version)
    assert builder.list_violation_kinds() == [expected_kind]


def test_rejects_searched_write_that_never_commits(builder):
    builder.search(4, 5, [builder.put("a", "0", 2, 3, 2, UNKNOWN), builder.b])
    builder.get("a", 8, 9, builder.a, is_final=True)
    assert "uncommitted_write_seen" in builder.list_violation_kinds()


def test_does_not_excuse_missing_hit_by_unknown_delete_that_never_applied(builder):
    builder.delete("a", 2, 3, None, UNKNOWN)
    builder.search(4, 5, [builder.b, builder.c])
    assert builder.list_violation_kinds() == []
    builder.get("a", 8, 9, builder.a, is_final=True)
    assert builder.list_violation_kinds() == ["missing_hit"]
