"""Measures the index beside FAISS IndexFlatIP, on the mixed queries and the cores of the affinity mask.

Run it with a Python that has faiss and numpy, such as Debian's with python3-faiss and libopenblas0-pthread.
A FAISS batch has one k and one filter, so FAISS gets k = 10 and no filter. It is measured with each OpenBLAS
kernel and batch size, and the best rate counts.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import faiss  # type: ignore[import]
import numpy as np
from numpy.typing import NDArray

FAISS_BATCH_SIZES = (128, 512)
# The first gives the index the same searches as FAISS.
INDEX_WORKLOADS = ("none+k10", "mixed")


def read_vectors(path: Path) -> NDArray[np.float32]:
    return np.fromfile(path, np.int8).reshape(-1, 128).astype(np.float32)


def measure_faiss(directory: Path) -> dict[int, float]:
    """Returns the queries per second for each batch size."""
    index = faiss.IndexFlatIP(128)
    index.add(read_vectors(directory / "corpus.codes"))
    queries = read_vectors(directory / "queries.codes")
    rates = {}
    for batch_size in FAISS_BATCH_SIZES:
        start = time.perf_counter()
        index.search(queries[:batch_size], 10)
        rates[batch_size] = round(batch_size / (time.perf_counter() - start), 1)
    return rates


def measure_faiss_on_all_cores(directory: Path, blas_kernel: str) -> dict[str, float]:
    """Adds up one single-threaded process per core, which is faster than the threads of FAISS and OpenBLAS."""
    environment = os.environ | {
        "OPENBLAS_CORETYPE": blas_kernel,
        "OPENBLAS_NUM_THREADS": "1",
        "OMP_NUM_THREADS": "1",
    }
    command = [sys.executable, __file__, str(directory), "--faiss-only"]
    processes = [
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) for _ in os.sched_getaffinity(0)
    ]
    results = [json.loads(process.communicate()[0]) for process in processes]
    return {batch_size: round(sum(rates[batch_size] for rates in results), 1) for batch_size in results[0]}


def list_blas_kernels() -> list[str]:
    """OpenBLAS does not recognize every new processor, and then takes a slow kernel."""
    return ["Haswell", "SkylakeX"] if "avx512f" in Path("/proc/cpuinfo").read_text() else ["Haswell"]


def measure_index(arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the queries per second of each workload. Writes the codes that FAISS reads."""
    driftless = arguments.build_directory / "driftless"
    queries = subprocess.check_output([driftless, "bench", "queries", *arguments.files, "--profile=mixed"])
    subprocess.run(
        [
            driftless,
            "model",
            "embed",
            "--model",
            arguments.model,
            "-",
            "--output",
            arguments.directory / "queries.codes",
        ],
        input=queries,
        stdout=subprocess.DEVNULL,
        check=True,
    )
    output = subprocess.check_output(
        [
            arguments.build_directory / "bench/search_benchmark",
            *arguments.files,
            f"--model={arguments.model}",
            f"--count={arguments.count}",
            f"--vector-cache={arguments.directory / 'corpus.codes'}",
            f"--workloads={','.join(INDEX_WORKLOADS)}",
            "--concurrency=128",
        ]
    )
    return {line["workload"]: line["per_s"] for line in map(json.loads, output.splitlines())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the codes of one corpus and model between runs")
    parser.add_argument("files", nargs="*", help="passage files to splice")
    parser.add_argument("--model", help="the embedding model")
    parser.add_argument("--count", default="5000000", help="passages in the corpus")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--faiss-only", action="store_true", help="measure only FAISS, with the current BLAS")
    arguments = parser.parse_args()
    if arguments.faiss_only:
        print(json.dumps(measure_faiss(arguments.directory)))
        return
    if not arguments.files or not arguments.model:
        parser.error("expected passage files and --model")

    arguments.directory.mkdir(parents=True, exist_ok=True)
    index_rates = measure_index(arguments)
    faiss_rates = {
        kernel: measure_faiss_on_all_cores(arguments.directory, kernel) for kernel in list_blas_kernels()
    }
    best_faiss_rate = max(max(rates.values()) for rates in faiss_rates.values())
    report = {
        "cores": len(os.sched_getaffinity(0)),
        "faiss_version": faiss.__version__,
        "faiss_queries_per_s": faiss_rates,
        "driftless_queries_per_s": index_rates,
        "ratio": round(index_rates[INDEX_WORKLOADS[0]] / best_faiss_rate, 1),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
