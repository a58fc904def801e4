"""A match tells a restricted key nothing about a passage behind its wall."""

import pytest
from support.phrases import list_match_ids
from support.walls import put_wall


def test_phrase_continues_past_a_filter_but_not_into_a_wall(secured):
    secured.admin.load_passages(
        [
            {"id": "memo#0", "text": "The price of the", "metadata": {"client": "globex"}},
            {"id": "memo#1", "text": "merger is secret.", "metadata": {"client": "acme"}},
        ]
    )
    walled = secured.connect(secured.create_key("walled", "read", deny={"client": "acme"}))
    for conditions in (
        {"contains": ["the merger"]},
        {"contains": ["of the merger"]},
        {"match": "price /5 secret"},
    ):
        for search_filter in (None, {"client": "globex"}):
            assert list_match_ids(secured.admin, search_filter, **conditions) == ["memo#0"]
            assert list_match_ids(walled, search_filter, **conditions) == []
    assert list_match_ids(walled, excludes=["the merger"]) == ["memo#0"]


@pytest.mark.parametrize("wall_kind", ["key", "named"])
def test_hidden_passage_decides_nothing_for_its_document(secured, wall_kind):
    client_name = f"initech-{wall_kind}"
    texts = ["The escrow is due.", "An earnout follows the closing.", "Notices are written."]
    ids = [f"{wall_kind}#{index}" for index in range(3)]
    secured.admin.load_passages(
        [
            {
                "id": ids[index],
                "text": texts[index],
                "metadata": {"owner": owner, "deal": wall_kind, "part": index},
            }
            for index, owner in enumerate(["globex", client_name, "globex"])
        ]
    )
    name = f"document-{wall_kind}"
    walled = secured.connect(
        secured.create_key(name, "read", **({"deny": {"owner": client_name}} if wall_kind == "key" else {}))
    )
    if wall_kind == "named":
        put_wall(secured.admin, "initech", {"owner": client_name}, deny=[f"key:{name}"])
    for search_filter, all_ids in (({"deal": wall_kind}, ids), ({"deal": wall_kind, "part": 0}, ids[:1])):
        visible_ids = [passage_id for passage_id in all_ids if passage_id != ids[1]]
        for term in ("earnout", '"follows the closing"', '"due an earnout"', "escrow /9 earnout"):
            for client, match, expected in (
                (secured.admin, f"notices AND {term}", all_ids),
                (secured.admin, f"NOT {term}", []),
                (walled, f"notices AND {term}", []),
                (walled, f"notices AND NOT {term}", visible_ids),
            ):
                assert list_match_ids(client, search_filter, match=match, scope="document") == expected, match
    assert set(ids).isdisjoint(list_match_ids(walled, match="earnout", scope="document"))
    assert ids[1] not in list_match_ids(walled, match="escrow", scope="document")
