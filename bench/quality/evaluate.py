#!/usr/bin/python3
"""Prints nDCG@10 of a model beside BM25 on the labelled sets ACORD, CUAD, MAUD and STARD (BEIR layout)."""

import argparse
import csv
import gzip
import io
import json
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Record = dict[str, Any]
Scorer = Callable[[int], NDArray[np.float64]]

RANK_COUNT = 10
BM25_K1 = 1.2
BM25_B = 0.75
MAX_WORD_LENGTH = 7


@dataclass(frozen=True)
class Task:
    name: str
    directory: str
    queries_file: str = "queries.jsonl"
    ranks_only_rated: bool = False
    filters_by_contract: bool = False


TASKS = [
    Task("ACORD", "acord", ranks_only_rated=True),
    Task("ACORD, medium queries", "acord", "queries-medium.jsonl", ranks_only_rated=True),
    Task("ACORD, long queries", "acord", "queries-long.jsonl", ranks_only_rated=True),
    Task("ACORD, unrated clauses too", "acord"),
    Task("CUAD", "cuad"),
    Task("MAUD", "maud", filters_by_contract=True),
    Task("STARD (Chinese)", "stard"),
]


def read_lines(path: Path) -> Iterator[str]:
    content = path.read_bytes()
    yield from io.StringIO((gzip.decompress(content) if path.suffix == ".gz" else content).decode())


def read_ratings(directory: Path) -> dict[str, dict[str, int]]:
    ratings: dict[str, dict[str, int]] = defaultdict(dict)
    for row in csv.DictReader(read_lines(next(directory.glob("qrels.tsv*"))), delimiter="\t"):
        ratings[row["query-id"]][row["corpus-id"]] = int(row["score"])
    return ratings


def tokenize_text(text: str) -> list[str]:
    """Returns truncated words, and the unigrams and bigrams of Han characters."""
    tokens = [word[:MAX_WORD_LENGTH] for word in re.findall(r"[^\W_\u4e00-\u9fff]+", text.lower())]
    for run in re.findall(r"[\u4e00-\u9fff]+", text):
        tokens += [*run, *(run[index : index + 2] for index in range(len(run) - 1))]
    return tokens


def create_bm25_scorer(corpus: list[Record], queries: list[Record]) -> Scorer:
    postings: dict[str, list[tuple[int, int]]] = defaultdict(list)
    lengths = np.zeros(len(corpus))
    for index, passage in enumerate(corpus):
        for token, count in Counter(tokenize_text(passage["text"])).items():
            postings[token].append((index, count))
            lengths[index] += count
    saturation = BM25_K1 * (1 - BM25_B + BM25_B * lengths / lengths.mean())
    arrays = {token: np.array(posting).T for token, posting in postings.items()}

    def score_query(query_index: int) -> NDArray[np.float64]:
        scores = np.zeros(len(corpus))
        for token in tokenize_text(queries[query_index]["text"]):
            if token in arrays:
                indexes, counts = arrays[token]
                inverse_frequency = np.log(1 + (len(corpus) - len(indexes) + 0.5) / (len(indexes) + 0.5))
                scores[indexes] += inverse_frequency * counts * (BM25_K1 + 1) / (counts + saturation[indexes])
        return scores

    return score_query


def embed_file(embed_command: list[str], path: Path) -> NDArray[np.float64]:
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory) / "codes"
        subprocess.run([*embed_command, str(path), "--output", str(output_path)], check=True)
        return np.fromfile(output_path, dtype=np.int8).reshape(-1, 128).astype(np.float64)


def create_model_scorer(embed_command: list[str], corpus_path: Path, queries_path: Path) -> Scorer:
    corpus_codes = embed_file(embed_command, corpus_path)
    query_codes = embed_file(embed_command, queries_path)
    squared_norms = (corpus_codes**2).sum(axis=1)
    # The negated squared distance, without the query's own norm, which does not affect the order.
    return lambda query_index: np.asarray(2 * (corpus_codes @ query_codes[query_index]) - squared_norms)


def compute_dcg(gains: list[int]) -> float:
    return float(sum(gain / np.log2(rank + 2) for rank, gain in enumerate(gains[:RANK_COUNT])))


def compute_mean_ndcg(
    task: Task,
    corpus: list[Record],
    queries: list[Record],
    ratings: dict[str, dict[str, int]],
    scorer: Scorer,
) -> float:
    ids = np.array([passage["_id"] for passage in corpus])
    contracts = np.array([passage.get("metadata", {}).get("contract", "") for passage in corpus])
    values = []
    for query_index, query in enumerate(queries):
        gains = ratings[query["_id"]]
        ideal_dcg = compute_dcg(sorted(gains.values(), reverse=True))
        if ideal_dcg == 0:
            continue
        candidates = np.arange(len(corpus))
        if task.ranks_only_rated:
            candidates = np.flatnonzero(np.isin(ids, list(gains)))
        if task.filters_by_contract:
            candidates = np.flatnonzero(contracts == query["metadata"]["contract"])
        order = np.lexsort((ids[candidates], -scorer(query_index)[candidates]))[:RANK_COUNT]
        values.append(compute_dcg([gains.get(id_, 0) for id_ in ids[candidates[order]]]) / ideal_dcg)
    return float(np.mean(values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds acord/, cuad/, maud/ and stard/")
    parser.add_argument("models", nargs="+", type=Path, help="model bundles, one column each")
    parser.add_argument("--binary", default="build/driftless")
    arguments = parser.parse_args()

    print("| Set | BM25 |", " | ".join(model.name for model in arguments.models), "|")
    print("|---" * (2 + len(arguments.models)) + "|")
    for task in TASKS:
        directory = arguments.data_directory / task.directory
        corpus_path, queries_path = directory / "corpus.jsonl.gz", directory / task.queries_file
        corpus = [json.loads(line) for line in read_lines(corpus_path)]
        queries = [json.loads(line) for line in read_lines(queries_path)]
        ratings = read_ratings(directory)
        scorers = [create_bm25_scorer(corpus, queries)]
        for model in arguments.models:
            embed_command = [arguments.binary, "model", "embed", "--model", str(model)]
            scorers.append(create_model_scorer(embed_command, corpus_path, queries_path))
        values = [compute_mean_ndcg(task, corpus, queries, ratings, scorer) for scorer in scorers]
        print(f"| {task.name} |", " | ".join(f"{value:.3f}" for value in values), "|", flush=True)


if __name__ == "__main__":
    main()
