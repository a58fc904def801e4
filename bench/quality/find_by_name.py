#!/usr/bin/python3
"""Prints the share of the top 10 of a large corpus that contain the queried party name or legal phrase.

The queries are those of evaluate.py, so the corpus must be made of CUAD's and MAUD's text, as that of
`driftless bench corpus` is.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from evaluate import RANK_COUNT, load_verbatim_sets
from model_distances import Model, count_passages
from verbatim_queries import normalize_words


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds cuad/ and maud/")
    parser.add_argument("model", type=Path)
    parser.add_argument("corpus", type=Path, help="an uncompressed passage file")
    parser.add_argument("--binary", default="build/driftless")
    arguments = parser.parse_args()

    query_sets = {
        query_set.name: [query.text for query in query_set.queries]
        for query_set in load_verbatim_sets(arguments.data_directory)
    }
    queries = sorted({query for texts in query_sets.values() for query in texts})
    rows = Model(arguments.binary, arguments.model).stream_distances(
        queries, [], arguments.corpus, count_passages(arguments.corpus)
    )
    hits = {
        query: np.argpartition(row, RANK_COUNT)[:RANK_COUNT].tolist()
        for query, row in zip(queries, rows, strict=True)
    }
    hit_indexes = {index for indexes in hits.values() for index in indexes}
    with arguments.corpus.open("rb") as file:
        texts = {
            index: normalize_words(json.loads(line)["text"])
            for index, line in enumerate(file)
            if index in hit_indexes
        }
    print("| Set | Queries | Hits that contain the query |\n|---|---|---|")
    for name, set_queries in query_sets.items():
        share = np.mean(
            [normalize_words(query) in texts[index] for query in set_queries for index in hits[query]]
        )
        print(f"| {name} | {len(set_queries)} | {share:.3f} |")


if __name__ == "__main__":
    main()
