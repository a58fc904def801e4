"""A match tells a restricted key nothing about a passage behind its wall."""

from support.phrases import list_match_ids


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
