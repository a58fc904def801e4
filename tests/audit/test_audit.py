"""The audit's checker accepts a correct history, and rejects each doctored copy of it."""

import numpy as np
import pytest
from support.scoring import CodeMatrix, Query

from .checker import Checker
from .dataset import TextDistances, list_covering_shards
from .metadata import build_metadata
from .recorder import MUST_BE_ABSENT, build_document_lines
from .workload import HIDDEN_METADATA_INDEX, VISIBLE_METADATA_INDEX

SHARD_COUNT = 2
# Text t is at distance t² from text 0 in the old space, and 4 t² in the new one.
DISTANCES = {
    space: TextDistances(CodeMatrix(scale * np.arange(8)[:, None]), lambda _: Query(np.zeros(1), {}))
    for space, scale in (("old", 1), ("new", 2))
}
# A tag is the ID followed by the version. None is a delete.
TEXTS = {"a1": 1, "b2": 2, "c3": 3, "d4": 3, "e5": 1, "a6": 5, "b7": None, "c8": 0, "d9": 4, "e8": 2}


def build_line(tag):
    metadata_index = HIDDEN_METADATA_INDEX if tag == "e5" else VISIBLE_METADATA_INDEX
    return {"tag": tag, "id": tag[0], "text": TEXTS[tag], "metadata": metadata_index}


def build_passage(tag):
    metadata, distance = build_metadata(build_line(tag)["metadata"], tag), TEXTS[tag] ** 2
    passage = {"id": tag[0], "text": TEXTS[tag], "metadata": metadata, "version": int(tag[1])}
    passage.update(distance=distance, score=1 - distance / (2 * 127**2), copy_count=1)
    return {**passage, "shard": list_covering_shards(tag[0], SHARD_COUNT)[0], "space": "old"}


def build_record(operation, start, status=200, key="admin", **fields):
    error = {"error": '{"error": {"code": "", "message": ""}}', "retry_after": "1"}
    return {
        "operation": operation,
        "start": start,
        "end": start + 1,
        "key": key,
        "status": status,
        **error,
        **fields,
    }


def build_write(start, tag, status=200, version=None):
    reply = {"version": version or int(tag[1])} if status == 200 else {}
    return build_record("write", start, status, lines=[build_line(tag)], statuses=[status], reply=reply)


def build_get(start, passage_id, tag, key="admin"):
    return build_record(
        "get", start, 200 if tag else 404, key, id=passage_id, passage=tag and build_passage(tag)
    )


def build_search(start, tags, request=(), excluded_shards=(), **reply_fields):
    excluded = [{"shard": shard, "reason": "drifted"} for shard in excluded_shards]
    shards = {"total": SHARD_COUNT, "searched": SHARD_COUNT - len(excluded), "excluded": excluded}
    reply = {"hits": [build_passage(tag) for tag in tags.split()], "space": "old", "next_cursor": "cursor"}
    reply.update({"shards": shards, "partial": bool(excluded), **reply_fields})
    request = {
        "query": 0,
        "k": len(reply["hits"]),
        "filter": 0,
        "options": {},
        "after": None,
        **dict(request),
    }
    return build_record("search", start, **request, reply=reply)


def build_history():
    return [
        *(build_write(0, tag) for tag in ("a1", "b2", "c3", "d4", "e5")),
        build_search(2, "a1 e5 b2 c3"),
        build_write(10, "a6"),
        build_search(10.5, "a1 e5"),
        build_search(10.5, "e5 b2"),
        build_write(12, "b7"),
        build_write(14, "c8", status=429),
        build_write(16, "a1"),
        build_search(20, "e5 c3 d4 a6"),
        build_search(20, "d4", {"after": {"space": "old", "distance": 9, "id": "c"}}),
        build_get(20, "b", None),
        build_get(20, "e", None, key="walled"),
        build_write(30, "d9", status=503),
        build_get(32, "d", "d4"),
        build_get(34, "d", "d9"),
    ]


def check_history(records, max_split_count=0):
    checker = Checker(DISTANCES, SHARD_COUNT, max_split_count)
    return {violation["kind"] for violation in checker.check_records(records)}


def test_correct_history_passes():
    assert check_history(build_history()) == set()


def build_split_search(tags, excluded_shard):
    """Both of the first shards have been split."""
    shards = {"total": 4, "searched": 3, "excluded": [{"shard": excluded_shard, "reason": "drifted"}]}
    return build_search(20, tags, {"k": 10}, [excluded_shard], shards=shards, next_cursor=None)


def test_partial_answer_may_lack_only_the_passages_of_the_excluded_child():
    tags = ["e5", "c3", "d4", "a6"]
    shards = {tag: list_covering_shards(tag[0], SHARD_COUNT) for tag in tags}
    parent, child = shards["e5"][:2]
    remaining_tags = " ".join(tag for tag in tags if shards[tag][1] != child)
    for record, max_split_count, expected_kinds in [
        (build_split_search(remaining_tags, child), 2, set()),
        (build_split_search(remaining_tags, child), 1, {"invalid_shard_report"}),
        (build_split_search(remaining_tags, parent), 2, {"invalid_shard_report"}),
        (build_split_search(" ".join(tags), child), 2, {"hit_from_excluded_shard"}),
        (build_split_search("", child ^ 1), 2, {"missing_hit"}),
        (build_record("export", 20, shard=child, passages=[]), 2, {"missing_from_export"}),
    ]:
        assert check_history([*build_history(), record], max_split_count) == expected_kinds


@pytest.mark.parametrize(
    ("expected_kind", "record"),
    [
        ("lost_write", build_get(20, "a", None)),
        ("stale_get", build_get(20, "a", "a1")),
        ("stale_get", build_get(36, "d", "d4")),
        ("stale_search", build_search(20, "e5 b2")),
        ("missing_hit", build_search(20, "e5 d4")),
        ("missing_hit", build_search(20, "e5 c3 d4", {"k": 4}, next_cursor=None)),
        ("wrong_distance", build_search(20, "e5", space="new")),
        ("wrong_space", build_search(20, "e5", space="other")),
        ("invalid_hit_list", build_search(20, "e5 d4 c3")),
        ("invalid_shard_report", build_search(20, "e5", excluded_shards=[0], partial=False)),
        (
            "hit_from_excluded_shard",
            build_search(20, "e5", excluded_shards=[list_covering_shards("e", SHARD_COUNT)[0]]),
        ),
        ("hit_outside_filter", build_search(20, "e5", {"filter": 1})),
        ("wrong_copy_count", build_search(20, "e5 c3", {"options": {"collapse": True}})),
        ("unwritten_content", {**build_get(20, "c", "c3"), "passage": {**build_passage("c3"), "text": 7}}),
        ("rejected_or_future_write_seen", build_get(20, "c", "c8")),
        ("write_applied_twice", build_write(20, "a1", version=99)),
        ("version_order", build_write(20, "c8", version=2)),
        ("duplicate_version", build_write(40, "c8", version=3)),
        ("wall_breached", build_get(20, "e", "e5", key="walled")),
        ("unexpected_status", build_get(20, "c", "c3", key="revoked")),
        (
            "missing_from_export",
            build_record("export", 20, shard=list_covering_shards("c", SHARD_COUNT)[0], passages=[]),
        ),
    ],
)
def test_doctored_history_is_rejected(expected_kind, record):
    assert expected_kind in check_history([*build_history(), record])


def build_count(count, key="admin"):
    return build_record("count", 20, key=key, filter=0, count=count)


def build_list(tags, after_id=None, next_cursor=None, search_filter=0):
    passages = [build_passage(tag) for tag in tags.split()]
    fields = {"filter": search_filter, "limit": 3, "after_id": after_id, "next_cursor": next_cursor}
    return build_record("list", 20, passages=passages, **fields)


def build_collapsed_search(tags, **request):
    return build_search(20, tags, {"options": {"collapse": "client"}, **request})


def build_reranked_search(tags, scores, k=None):
    record = build_search(20, tags, {"options": {"rerank": True}, "k": k or len(scores)}, next_cursor=None)
    for hit, score in zip(record["reply"]["hits"], scores, strict=True):
        hit["rerank_score"] = score
    return record


def build_conditional_write(condition, status):
    record = build_write(40, "c8", status, version=20)
    record["lines"][0]["condition"] = condition
    return record


def build_wall_removal(status, must_reject):
    record = build_write(40, "c8", status)
    record["lines"][0]["must_reject"] = "wall_removal" if must_reject else None
    return record


def build_erasure(start, *tags):
    return build_record("erasure", start, tags_by_path={"000001.sst": tags} if tags else {})


def test_correct_feature_records_pass():
    records = [
        *(build_count(4), build_count(3, "walled")),
        *(build_list("a6 c3", next_cursor="cursor"), build_list("d4 e5", "c")),
        build_collapsed_search("e5 c3"),
        build_collapsed_search("c3", after={"space": "old", "distance": 1, "id": "e"}),
        build_reranked_search("d4 e5", [2, 1]),
        build_conditional_write(3, 200),
        build_wall_removal(409, must_reject=True),
        build_record("write", 40, lines=[], statuses=[], reply={}),  # An update of an absent document.
        *(build_erasure(12.5, "b2", "c3"), build_erasure(15, "a1"), build_erasure(20, "a6")),
    ]
    assert check_history(build_history() + records) == set()
    assert check_history([*build_history(), build_conditional_write(2, 412)]) == set()


@pytest.mark.parametrize(
    ("expected_kind", "records"),
    [
        ("wrong_count", [build_count(5)]),
        ("wrong_count", [build_count(3)]),
        ("wrong_count", [build_count(4, "walled")]),
        ("wrong_count", [{**build_write(12, "b7"), "path": "", "counts": {"deleted_count": (0, 1, 1)}}]),
        ("missing_from_list", [build_list("a6 d4", next_cursor="cursor")]),
        ("missing_from_list", [build_list("d4", "c")]),
        ("stale_list", [build_list("a6 b2 c3", next_cursor="cursor")]),
        ("invalid_hit_list", [build_list("c3 d4 e5", "c")]),
        ("hit_outside_filter", [build_list("c3", search_filter=1)]),
        ("invalid_hit_list", [build_collapsed_search("e5 c3 d4")]),
        ("missing_hit", [build_collapsed_search("e5 d4")]),
        ("missing_hit", [build_collapsed_search("c3")]),
        ("missing_hit", [build_collapsed_search("d4", after={"space": "old", "distance": 9, "id": "c"})]),
        ("invalid_hit_list", [build_reranked_search("d4 e5", [1, 2])]),
        ("missing_hit", [build_reranked_search("d4 e5", [2, 1], k=3)]),
        ("wrong_rerank_score", [build_reranked_search("e5", [1]), build_reranked_search("e5", [2])]),
        ("condition_ignored", [build_conditional_write(2, 200)]),
        ("condition_ignored", [build_conditional_write(MUST_BE_ABSENT, 200)]),
        ("forbidden_write_acknowledged", [build_wall_removal(200, must_reject=True)]),
        ("unexpected_status", [build_wall_removal(409, must_reject=False)]),
        ("rejected_or_future_write_seen", [build_wall_removal(409, True), build_get(50, "c", "c8")]),
        ("condition_wrongly_failed", [build_conditional_write(3, 412)]),
        ("rejected_or_future_write_seen", [build_conditional_write(2, 412), build_get(50, "c", "c8")]),
        # An abandoned put is applied after a later write.
        ("stale_get", [build_write(-5, "e8", status=0), build_get(50, "e", "e8")]),
        ("erased_passage_found", [build_erasure(20, "c3", "b2")]),
        ("erased_passage_found", [build_erasure(20, "a1")]),
        ("malformed_reply", [build_erasure(20)]),
        ("unexpected_status", [build_record("access", 20, key="walled")]),
        ("unexpected_status", [build_record("access", 20, key="revoked")]),
        ("unexpected_status", [build_record("access", 20, key="foreign")]),
    ],
)
def test_doctored_feature_records_are_rejected(expected_kind, records):
    assert expected_kind in check_history(build_history() + records)


DOCUMENT_ID = "contracts/a"


def build_document_write(start, tag, passage_count, status=200):
    lines = build_document_lines(DOCUMENT_ID, [1] * passage_count, VISIBLE_METADATA_INDEX, tag)
    return build_record(
        "write", start, status, lines=lines, statuses=[status] * len(lines), reply={}, path="/v1/documents"
    )


def build_document_read(tags):
    passages = [
        {
            "id": DOCUMENT_ID + tag[1:],
            "text": 1,
            "metadata": build_metadata(VISIBLE_METADATA_INDEX, tag),
            "version": ord(tag[0]),
        }
        for tag in tags.split()
    ]
    return build_record("document", 10, 200 if passages else 404, id=DOCUMENT_ID, passages=passages)


@pytest.mark.parametrize(
    ("second_start", "first_status", "tags", "expected_kinds"),
    [
        (0.5, 200, "x#0 x#1 x#2", set()),
        (0.5, 200, "y#0 y#1", set()),
        (0.5, 200, "y#0 x#1", {"mixed_document"}),
        (0.5, 200, "x#0 x#1", {"partial_document"}),
        (0.5, 200, "y#0 y#1 x#2", {"mixed_document"}),
        (0.5, 200, "y#1 y#0", {"invalid_hit_list"}),
        (0.5, 200, "", {"missing_from_document"}),
        # Neither a failed amendment nor one that overlaps the read may show a part.
        (0.5, 503, "y#0 x#1", {"mixed_document"}),
        (0.5, 503, "x#0 x#1 x#2", set()),
        (10, 200, "y#0 x#1 x#2", {"mixed_document"}),
        (10, 200, "x#0 x#1", {"partial_document"}),
        (2, 503, "y#0 y#1 x#2", {"mixed_document", "stale_document"}),
    ],
)
def test_document_must_be_one_whole_version(second_start, first_status, tags, expected_kinds):
    writes = [build_document_write(0, "x", 3, first_status), build_document_write(second_start, "y", 2)]
    kinds = check_history([*writes, build_document_read(tags)])
    assert kinds >= expected_kinds if expected_kinds else not kinds


@pytest.mark.parametrize(
    ("tags", "next_cursor", "expected_kinds"),
    [
        ("x#0 x#1", "cursor", set()),
        ("x#0 x#1", None, {"partial_document"}),
        ("y#0 x#1", "cursor", {"mixed_document"}),
    ],
)
def test_list_during_an_amendment_must_show_one_version(tags, next_cursor, expected_kinds):
    passages = build_document_read(tags)["passages"]
    page = build_record(
        "list", 10, filter=0, limit=2, after_id=None, passages=passages, next_cursor=next_cursor
    )
    assert (
        check_history([build_document_write(0, "x", 3), build_document_write(10, "y", 2), page])
        == expected_kinds
    )
