"""The expected answer of a search, by exhaustive scan."""

import re

import numpy as np
import xxhash

from .filters import matches_filter


def compute_shard(passage_id, shard_count, split_count=0):
    """Return the shard of passage_id: that of document X for X#0 to X#131071, and otherwise its own."""
    match = re.fullmatch(r"(.+)#(0|[1-9][0-9]{0,5})", passage_id, re.DOTALL)
    is_in_document = match and int(match[2]) < 131072
    return compute_key_shard(match[1] if is_in_document else passage_id, shard_count, split_count)


def compute_key_shard(routing_key, shard_count, split_count=0):
    """Return the jump consistent hash (Lamping and Veach, 2014) of the XXH3-64 of routing_key.

    shard_count is that of the cluster's creation. After split_count splits, the result is its descendant.
    """
    key = routing_hash = xxhash.xxh3_64_intdigest(routing_key.encode())
    shard, candidate = -1, 0
    while candidate < shard_count:
        shard = candidate
        key = (key * 2862933555777941757 + 1) % 2**64
        candidate = int((shard + 1) * (2**31 / ((key >> 33) + 1)))
    while shard < split_count:
        shard = shard_count + 2 * shard + (routing_hash >> 63)
        routing_hash = routing_hash * 2 % 2**64
    return shard


class Oracle:
    """Searches a fixed list of passages."""

    def __init__(self, embedder, passages):
        self._embedder = embedder
        self.passages = sorted(passages, key=lambda passage: passage["id"].encode())
        self._matrix = embedder.create_matrix(
            embedder.embed_passages([passage["text"] for passage in self.passages])
        )

    def rank_passages(self, query, search_filter=None):
        """Yield (passage, distance) for each passage that matches search_filter, in answer order."""
        distances = self._matrix.compute_distances(self._embedder.embed_queries([query])[0])
        for index in np.argsort(distances, kind="stable"):
            if matches_filter(self.passages[index].get("metadata", {}), search_filter):
                yield self.passages[index], int(distances[index])

    def search(self, query, k=10, search_filter=None, predicate=None):
        """Return the expected hits as (id, distance, text, metadata), among passages that pass predicate."""
        hits = []
        for passage, distance in self.rank_passages(query, search_filter):
            if len(hits) == k:
                break
            if predicate is None or predicate(passage):
                hits.append((passage["id"], distance, passage["text"], passage.get("metadata", {})))
        return hits

    def check_search(self, client, query, k=10, search_filter=None):
        """Assert that client gets a full answer that equals the exhaustive scan, and return it."""
        answer = client.search(query, k=k, **({"filter": search_filter} if search_filter else {}))
        assert not answer["partial"], answer["shards"]
        expected_hits = self.search(query, k, search_filter)
        assert list_hits(answer) == expected_hits, f"query={query!r}, k={k}, filter={search_filter}"
        for hit in answer["hits"]:
            assert abs(hit["score"] - self._matrix.compute_score(hit["distance"])) < 1e-4, hit
        return answer


def list_hits(answer):
    """Return the hits of a reply in the form of Oracle.search()."""
    return [(hit["id"], hit["distance"], hit["text"], hit["metadata"]) for hit in answer["hits"]]
