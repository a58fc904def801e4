"""The text conditions of docs/phrases.md, for scripts with spaces."""

import functools
import re
import unicodedata

from .metrics import read_node_metric
from .waiting import wait_until


@functools.cache
def join_words(text):
    letters = "".join(part for part in unicodedata.normalize("NFKD", text) if not unicodedata.combining(part))
    return " ".join(["", *re.findall(r"(?:[^\W_]|(?<=\d)[.,](?=\d))+|[$€£¥%]", letters.casefold()), ""])


def matches_phrases(text, contains=(), excludes=()):
    words = join_words(text)
    return all(join_words(phrase) in words for phrase in contains) and not any(
        join_words(phrase) in words for phrase in excludes
    )


def list_match_ids(client, search_filter=None, **conditions):
    """Return the matches, on which a list, a count and a search must agree."""
    ids = [passage["id"] for passage in client.list_passages(search_filter, **conditions)]
    assert client.count_passages(search_filter, **conditions) == len(ids)
    hits = client.search("notice", k=100, filter=search_filter, **conditions)["hits"]
    assert sorted(hit["id"] for hit in hits) == ids
    return ids


def count_text_reads(cluster):
    series = "driftless_text_condition_reads_total"
    return sum(read_node_metric(cluster, name, series) for name in cluster.list_names("node"))


def wait_for_word_index(cluster):
    def is_complete():
        read_count = count_text_reads(cluster)
        assert cluster.client.count_passages(contains=["wordthatnopassagehas"]) == 0
        return count_text_reads(cluster) == read_count

    wait_until(is_complete, "the word index covers every passage")
