#!/usr/bin/python3
"""Prints the ranking quality of models beside BM25.

For the labelled sets ACORD, CUAD, MAUD and STARD (BEIR layout), it is nDCG@10. For legal phrases and party
names, it is the share of the top 10 of CUAD and MAUD that contain the query.
"""

import argparse
import csv
import gzip
import io
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from model_distances import Model
from numpy.typing import NDArray
from reranking_cluster import RerankingCluster, start_cluster
from verbatim_queries import match_query_sets

Record = dict[str, Any]
Scorer = Callable[[int], NDArray[np.float64]]

RANK_COUNT = 10
BM25_K1 = 1.2
BM25_B = 0.75
MAX_WORD_LENGTH = 7
# Maps a part of a query's title to a model-written query with the same labels.
REWORDINGS = dict(
    line.split("\t") for line in Path(__file__).with_name("reworded_queries.tsv").read_text().splitlines()
)


def remove_description(query: str) -> str:
    return query.partition(":")[0]


def reword_query(query: str) -> str:
    return REWORDINGS[min((title for title in REWORDINGS if title in query), key=query.index)]


@dataclass(frozen=True)
class Task:
    name: str
    directory: str
    queries_file: str = "queries.jsonl"
    ranks_only_rated: bool = False
    filters_by_contract: bool = False
    transform_query: Callable[[str], str] = str


@dataclass(frozen=True)
class Query:
    text: str
    gains: dict[str, int]  # By passage ID.
    # The passages to rank, or None for all.
    candidate_ids: list[str] | None = None


@dataclass(frozen=True)
class QuerySet:
    name: str
    corpus_name: str
    corpus: list[Record]
    queries: list[Query]
    # Takes the gains of the ranked passages, and those of all passages.
    compute_metric: Callable[[list[int], list[int]], float]


# Yields the IDs of the top passages of each query.
Ranker = Callable[[QuerySet], Iterator[list[str]]]

TASKS = [
    Task("ACORD", "acord", ranks_only_rated=True),
    Task("ACORD, medium queries", "acord", "queries-medium.jsonl", ranks_only_rated=True),
    Task("ACORD, long queries", "acord", "queries-long.jsonl", ranks_only_rated=True),
    Task("ACORD, unrated clauses too", "acord"),
    Task("CUAD", "cuad"),
    Task("CUAD, category names", "cuad", transform_query=remove_description),
    Task("CUAD, reworded", "cuad", transform_query=reword_query),
    Task("MAUD", "maud", filters_by_contract=True),
    Task("MAUD, reworded", "maud", filters_by_contract=True, transform_query=reword_query),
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


def create_bm25_scorer(corpus: list[Record], queries: list[Query]) -> Scorer:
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
        for token in tokenize_text(queries[query_index].text):
            if token in arrays:
                indexes, counts = arrays[token]
                inverse_frequency = np.log(1 + (len(corpus) - len(indexes) + 0.5) / (len(indexes) + 0.5))
                scores[indexes] += inverse_frequency * counts * (BM25_K1 + 1) / (counts + saturation[indexes])
        return scores

    return score_query


def create_model_scorer(model: Model, query_set: QuerySet) -> Scorer:
    distances = model.compute_distances(
        [query.text for query in query_set.queries], [passage["text"] for passage in query_set.corpus]
    )
    return lambda query_index: np.asarray(-distances[query_index], np.float64)


def compute_dcg(gains: list[int]) -> float:
    return float(sum(gain / np.log2(rank + 2) for rank, gain in enumerate(gains[:RANK_COUNT])))


def compute_ndcg(ranked_gains: list[int], all_gains: list[int]) -> float:
    return compute_dcg(ranked_gains) / compute_dcg(sorted(all_gains, reverse=True))


def compute_precision(ranked_gains: list[int], _all_gains: list[int]) -> float:
    return sum(ranked_gains) / RANK_COUNT


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in read_lines(path)]


def load_labelled_set(data_directory: Path, task: Task) -> QuerySet:
    directory = data_directory / task.directory
    corpus, ratings = read_records(directory / "corpus.jsonl.gz"), read_ratings(directory)
    ids_by_contract = defaultdict(list)
    for passage in corpus:
        ids_by_contract[passage.get("metadata", {}).get("contract")].append(passage["_id"])
    queries = []
    for record in read_records(directory / task.queries_file):
        gains = ratings[record["_id"]]
        candidate_ids = list(gains) if task.ranks_only_rated else None
        if task.filters_by_contract:
            candidate_ids = ids_by_contract[record["metadata"]["contract"]]
        if any(gains.values()):
            queries.append(Query(task.transform_query(record["text"]), gains, candidate_ids))
    return QuerySet(task.name, task.directory, corpus, queries, compute_ndcg)


def load_verbatim_sets(data_directory: Path) -> Iterator[QuerySet]:
    corpus = [
        record
        for name in ("cuad", "maud")
        for record in read_records(data_directory / name / "corpus.jsonl.gz")
    ]
    texts = [passage["text"] for passage in corpus]
    for name, matches in match_query_sets(texts, [passage["metadata"]["contract"] for passage in corpus]):
        queries = [Query(text, {corpus[index]["_id"]: 1 for index in matches[text]}) for text in matches]
        yield QuerySet(name, "contracts", corpus, queries, compute_precision)


def load_query_sets(data_directory: Path) -> Iterator[QuerySet]:
    for task in TASKS:
        yield load_labelled_set(data_directory, task)
    yield from load_verbatim_sets(data_directory)


def rank_by_score(query_set: QuerySet, scorer: Scorer) -> Iterator[list[str]]:
    """Yields the IDs of the top passages of each query. Ties are ordered by ID."""
    ids = [passage["_id"] for passage in query_set.corpus]
    indexes = {id_: index for index, id_ in enumerate(ids)}
    all_indexes = np.argsort(ids)
    for query_index, query in enumerate(query_set.queries):
        candidates = (
            np.array([indexes[id_] for id_ in sorted(query.candidate_ids)])
            if query.candidate_ids
            else all_indexes
        )
        order = np.argsort(-scorer(query_index)[candidates], kind="stable")[:RANK_COUNT]
        yield [ids[index] for index in candidates[order]]


def rank_with_reranking(query_set: QuerySet, cluster: RerankingCluster) -> Iterator[list[str]]:
    name = query_set.corpus_name
    cluster.load_passages(
        [
            {
                "id": f"{name}:{passage['_id']}",
                "text": passage["text"],
                "metadata": {"corpus": name, "key": passage["_id"]},
            }
            for passage in query_set.corpus
        ]
    )
    for query in query_set.queries:
        search_filter = {"corpus": name} | ({"key": query.candidate_ids} if query.candidate_ids else {})
        yield [id_.removeprefix(f"{name}:") for id_ in cluster.search_ids(query.text, search_filter)]


def compute_mean_metric(query_set: QuerySet, rankings: Iterator[list[str]]) -> float:
    values = [
        query_set.compute_metric([query.gains.get(id_, 0) for id_ in ranking], list(query.gains.values()))
        for query, ranking in zip(query_set.queries, rankings, strict=True)
    ]
    return float(np.mean(values))


def rank_with_bm25(query_set: QuerySet) -> Iterator[list[str]]:
    return rank_by_score(query_set, create_bm25_scorer(query_set.corpus, query_set.queries))


def rank_with_model(model: Model, query_set: QuerySet) -> Iterator[list[str]]:
    return rank_by_score(query_set, create_model_scorer(model, query_set))


def print_table(data_directory: Path, rankers: dict[str, Ranker]) -> None:
    """Prints a column for BM25, and one for each ranker."""
    rankers = {"BM25": rank_with_bm25, **rankers}
    print("| Set | Queries |", " | ".join(rankers), "|\n" + "|---" * (2 + len(rankers)) + "|")

    def print_row(name: str, query_count: int | str, values: list[float]) -> None:
        print(f"| {name} | {query_count} |", " | ".join(f"{value:.3f}" for value in values), "|", flush=True)

    english_rows = []
    for query_set in load_query_sets(data_directory):
        values = [compute_mean_metric(query_set, rank(query_set)) for rank in rankers.values()]
        print_row(query_set.name, len(query_set.queries), values)
        if query_set.corpus_name in ("acord", "cuad", "maud"):
            english_rows.append(values)
    print_row(
        f"Mean of the {len(english_rows)} English labelled sets", "", np.mean(english_rows, axis=0).tolist()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds acord/, cuad/, maud/ and stard/")
    parser.add_argument("models", nargs="+", type=Path, help="model bundles, one column each")
    parser.add_argument("--binary", default="build/driftless")
    parser.add_argument("--rerank", action="store_true", help="add a column for the first model, re-ranked")
    parser.add_argument("--base-port", type=int, default=7600, help="of the cluster that --rerank starts")
    arguments = parser.parse_args()

    rankers: dict[str, Ranker] = {
        str(path): partial(rank_with_model, Model(arguments.binary, path)) for path in arguments.models
    }
    with ExitStack() as stack:
        if arguments.rerank:
            cluster = stack.enter_context(
                start_cluster(arguments.binary, arguments.models[0], arguments.base_port)
            )
            rankers[f"{arguments.models[0]}, re-ranked"] = partial(rank_with_reranking, cluster=cluster)
        print_table(arguments.data_directory, rankers)


if __name__ == "__main__":
    main()
