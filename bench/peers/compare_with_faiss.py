#!/usr/bin/python3
"""Compares the processor time per search of a running cluster with that of a FAISS IVF index, in turn.

The cluster is from `bench/node/compare_builds.sh load`. FAISS gets the format 2 codes of
the same corpus and of mixed queries, from `driftless model embed`. It runs in this process, and returns no texts.
Each measurement is printed as one JSON object.
"""

import argparse
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

import faiss  # type: ignore[import]
import numpy as np

DIMENSION_COUNT = 128
HIT_COUNT = 10
LIST_COUNT = 4096
RECALL_QUERY_COUNT = 1000
TRAINING_ROW_COUNT = 250_000


def read_codes(path: Path) -> Any:
    """The components are shifted to 0 to 255, which changes no distance."""
    return np.fromfile(path, np.int8).reshape(-1, DIMENSION_COUNT).astype(np.float32) + 128


def build_index(vectors: Any) -> Any:
    # Residuals are not integers, so the lossless quantizer would truncate them.
    encodes_residuals = False
    index = faiss.IndexIVFScalarQuantizer(
        faiss.IndexFlatL2(DIMENSION_COUNT),
        DIMENSION_COUNT,
        LIST_COUNT,
        faiss.ScalarQuantizer.QT_8bit_direct,
        faiss.METRIC_L2,
        encodes_residuals,
    )
    index.train(vectors[:TRAINING_ROW_COUNT])
    index.add(vectors)
    return index


def measure_faiss(index: Any, queries: Any, max_distances: Any) -> dict[str, float]:
    """A hit counts toward the recall if it is no farther than the exhaustive search's last."""
    start_time = time.process_time()
    distances = np.vstack([index.search(query[None], HIT_COUNT)[0] for query in queries])
    processor_us = 1e6 * (time.process_time() - start_time) / len(queries)
    return {"processor_us": round(processor_us), "recall": float((distances <= max_distances + 0.5).mean())}


def read_server_seconds(directory: Path) -> float:
    processes = json.loads((directory / "cluster/cluster.json").read_text())["processes"]
    statistics = [Path(f"/proc/{process['pid']}/stat").read_text().split() for process in processes]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def measure_cluster(directory: Path, in_flight_count: int, rate: int, seed: int) -> dict[str, float]:
    """Requests beyond in_flight_count are not sent, so a high rate keeps about that many open."""
    command = [(directory / "binary").read_text().strip(), "bench", "run"]
    command += (directory / "corpus_arguments").read_text().splitlines()
    command += [f"--url={(directory / 'url').read_text().strip()}", f"--model={directory / 'model'}"]
    command += [
        f"--max-in-flight={in_flight_count}",
        f"--rate={rate}",
        f"--query-seed={seed}",
        f"--k={HIT_COUNT}",
    ]
    command += ["--filter-kind=none", "--write-rate=0", "--warmup=0", "--duration=3", "--check-count=30"]
    command += [f"--answer-log={directory}/answers.{in_flight_count}-{seed}"]
    start_seconds = read_server_seconds(directory)
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    searches = report["steps"][0]["searches"]
    processor_us = 1e6 * (read_server_seconds(directory) - start_seconds) / searches["full"]
    return {
        "in_flight": in_flight_count,
        "processor_us": round(processor_us),
        "per_s": searches["full_per_s"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the cluster's")
    parser.add_argument("corpus_codes", type=Path)
    parser.add_argument("query_codes", type=Path)
    parser.add_argument("--nprobe", type=int, default=128)
    parser.add_argument("--rate", type=int, default=20_000, help="above the cluster's capacity")
    arguments = parser.parse_args()
    vectors = read_codes(arguments.corpus_codes)
    queries = read_codes(arguments.query_codes)[:RECALL_QUERY_COUNT]
    max_distances = faiss.knn(queries, vectors, HIT_COUNT)[0][:, -1:]
    index = build_index(vectors)
    index.nprobe = arguments.nprobe
    faiss.omp_set_num_threads(1)
    print(json.dumps({"faiss": faiss.__version__, "options": faiss.get_compile_options()}))
    for seed in range(1, 4):
        print(json.dumps({"system": "faiss"} | measure_faiss(index, queries, max_distances)), flush=True)
        for in_flight_count in (64, 8):
            result = measure_cluster(arguments.directory, in_flight_count, arguments.rate, seed)
            print(json.dumps({"system": "driftless"} | result), flush=True)


if __name__ == "__main__":
    main()
