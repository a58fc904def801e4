#!/usr/bin/python3
"""Prints how often an excerpt finds its passage, for text that an English model was not fitted on.

Passages of invented words and STARD's Chinese passages are searched together with CUAD's passages,
and with those of --corpus.
"""

import argparse
import json
import random
import string
from pathlib import Path

import numpy as np
from evaluate import RANK_COUNT, read_lines, read_records
from model_distances import Model, count_passages

CASE_COUNT = 300


def create_cases(data_directory: Path) -> dict[str, list[tuple[str, str]]]:
    """Returns (passage, excerpt) pairs by the name of their group."""
    generator = random.Random(1)
    invented = [
        ["".join(generator.choices(string.ascii_lowercase, k=7)) for _ in range(12)]
        for _ in range(CASE_COUNT)
    ]
    statutes = [json.loads(line)["text"] for line in read_lines(data_directory / "stard/corpus.jsonl.gz")]
    chinese = generator.sample(statutes, CASE_COUNT)
    return {
        "Invented words, 3 of 12": [(" ".join(words), " ".join(words[:3])) for words in invented],
        "Invented words, 6 of 12": [(" ".join(words), " ".join(words[:6])) for words in invented],
        "Chinese, a quarter": [(text, text[len(text) // 2 : len(text) * 3 // 4]) for text in chinese],
        "Chinese, half": [(text, text[: len(text) // 2]) for text in chinese],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds cuad/ and stard/")
    parser.add_argument("model", type=Path)
    parser.add_argument("--corpus", type=Path, help="an uncompressed file of further passages")
    parser.add_argument("--binary", default="build/driftless")
    arguments = parser.parse_args()

    model = Model(arguments.binary, arguments.model)
    distractors = [
        record["text"] for record in read_records(arguments.data_directory / "cuad/corpus.jsonl.gz")
    ]
    corpus_size = count_passages(arguments.corpus)
    print(f"| Excerpt | Ranked first | In the top {RANK_COUNT} |\n|---|---|---|")
    for name, cases in create_cases(arguments.data_directory).items():
        passages, excerpts = [passage for passage, _ in cases], [excerpt for _, excerpt in cases]
        rows = model.stream_distances(excerpts, passages + distractors, arguments.corpus, corpus_size)
        ranks = np.array([np.count_nonzero(row < row[index]) for index, row in enumerate(rows)])
        print(f"| {name} | {np.mean(ranks == 0):.1%} | {np.mean(ranks < RANK_COUNT):.1%} |", flush=True)


if __name__ == "__main__":
    main()
