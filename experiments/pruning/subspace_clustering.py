"""Tests whether assigning rows to the cluster whose axes fit them best, not the nearest centroid, prunes more.

Usage: subspace_clustering.py CORPUS_CODES QUERY_CODES
"""

import sys

import numpy as np
from bound_survival import (
    BLOCK_ROW_COUNT,
    Matrix,
    assign_rows,
    compute_distances,
    find_thresholds,
    fit_axes,
    fit_centroids,
    make_sketches,
    order_tile_rows,
    read_codes,
)
from numpy.typing import NDArray

CLUSTER_COUNT = 100
ROW_COUNT = 2500 * CLUSTER_COUNT


def print_survival(
    name: str, rows: Matrix, labels: NDArray[np.int64], queries: Matrix, limits: Matrix
) -> None:
    counts = np.zeros(4)
    for cluster in range(CLUSTER_COUNT):
        axes = fit_axes(rows[labels == cluster])
        members = order_tile_rows(rows[labels == cluster], axes)
        for index, length in enumerate((1, 15, 30, 88)):
            sketches = make_sketches(queries @ axes, length), make_sketches(members @ axes, length)
            survives = (compute_distances(*sketches) <= limits).reshape(len(queries), -1, BLOCK_ROW_COUNT)
            counts[index] += survives.sum() if length == 88 else survives.any(2).sum() * BLOCK_ROW_COUNT
    print(
        name,
        "blocks after 1, 15, 30 axes, rows after 88:",
        100 * counts / len(rows) / len(queries),
        flush=True,
    )


def main() -> None:
    corpus, queries = read_codes(sys.argv[1]), read_codes(sys.argv[2])[:300]
    limits = 1.15 * find_thresholds(corpus, queries, 10)[:, None]
    rows = corpus[:ROW_COUNT]
    nearest_labels = assign_rows(rows, fit_centroids(rows, CLUSTER_COUNT, np.random.default_rng(1)))
    print_survival("k-means", rows, nearest_labels, queries, limits)
    for axis_count in (1, 15):
        labels = nearest_labels
        for iteration in range(3):
            all_axes = [
                fit_axes(rows[labels == cluster])[:, :axis_count].copy() for cluster in range(CLUSTER_COUNT)
            ]
            labels = np.array([np.square(rows @ axes).sum(1) for axes in all_axes]).argmax(0)
            print_survival(f"{axis_count} axes, iteration {iteration}", rows, labels, queries, limits)


if __name__ == "__main__":
    main()
