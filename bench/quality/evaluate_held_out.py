#!/usr/bin/python3
"""Prints the table of evaluate.py, with cells that have not seen the scored documents.

Cells can memorize a small set. So the documents are split in two halves, and each half is scored by a model
whose cells were fitted on the other. All else in the two models is equal, so their distances are comparable.
"""

import argparse
import subprocess
import tempfile
import zlib
from pathlib import Path

import numpy as np
from evaluate import (
    QuerySet,
    Record,
    Scorer,
    create_model_scorer,
    print_table,
    rank_by_score,
    read_records,
)
from model_distances import Model, write_texts


def get_half(passage: Record) -> int:
    document = passage.get("metadata", {}).get("contract") or passage.get("id") or passage["_id"]
    return zlib.crc32(document.encode()) % 2


def create_held_out_scorer(models: list[Model], query_set: QuerySet) -> Scorer:
    """models[half] scores that half."""
    halves = np.array([get_half(passage) for passage in query_set.corpus])
    first, second = (create_model_scorer(model, query_set) for model in models)
    return lambda query_index: np.where(halves == 0, first(query_index), second(query_index))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds passages-*.gz and the labelled sets")
    parser.add_argument("--binary", default="build/driftless")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--axes", help="coordinates of a passage")
    arguments = parser.parse_args()

    data_directory = arguments.data_directory
    paths = sorted(data_directory.glob("passages-*.gz"))
    paths += [data_directory / name / "corpus.jsonl.gz" for name in ("acord", "stard")]
    passages = [passage for path in paths for passage in read_records(path)]
    with tempfile.TemporaryDirectory() as directory:

        def fit_model(name: str, *options: str | Path) -> Model:
            model = Model(arguments.binary, Path(directory) / name)
            command = [model.binary, "model", "fit", *paths, "--output", model.path, "--seed", arguments.seed]
            subprocess.run([*command, *options], check=True, capture_output=True)
            return model

        cell_options = [f"--axes={arguments.axes}"] if arguments.axes else []
        cell_models = []
        for half in range(2):
            texts = (passage["text"] for passage in passages if get_half(passage) != half)
            cell_path = write_texts(Path(directory) / "cell_passages", texts)
            cell_models.append(fit_model(f"cells{half}", *cell_options, "--cell-passages", cell_path))
        print_table(
            data_directory,
            {
                "Format 3": lambda query_set: rank_by_score(
                    query_set, create_held_out_scorer(cell_models, query_set)
                ),
            },
        )


if __name__ == "__main__":
    main()
