"""Measures which share of rows, blocks and clusters survives each exact lower bound.

Every query is given its true k-th distance. Usage: bound_survival.py CORPUS_CODES QUERY_CODES... [options]
"""

import argparse
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]
CHUNK_ROW_COUNT = 2000
BLOCK_ROW_COUNT = 16
PREFIX_LENGTHS = (0, 8, 16, 24, 32, 48, 64, 96)


def read_codes(path: str) -> Matrix:
    return np.fromfile(path, np.int8).reshape(-1, 128).astype(np.float32)


def compute_distances(left: Matrix, right: Matrix) -> Matrix:
    distances: Matrix = left @ (-2 * right.T)
    distances += (left * left).sum(1)[:, None]
    distances += (right * right).sum(1)
    return distances


def find_thresholds(rows: Matrix, queries: Matrix, k: int) -> Matrix:
    best = np.full((len(queries), k), np.inf, np.float32)
    for begin in range(0, len(rows), CHUNK_ROW_COUNT):
        distances = compute_distances(queries, rows[begin : begin + CHUNK_ROW_COUNT])
        improved = distances.min(1) < best.max(1)
        best[improved] = np.partition(np.hstack([best[improved], distances[improved]]), k - 1)[:, :k]
    thresholds: Matrix = best.max(1)
    return thresholds


def assign_rows(rows: Matrix, centroids: Matrix) -> NDArray[np.int64]:
    half_norms = (centroids * centroids).sum(1) / 2
    chunks = np.array_split(rows, 1 + len(rows) // 256)

    def assign_chunk(chunk: Matrix) -> NDArray[np.int64]:
        labels: NDArray[np.int64] = (chunk @ centroids.T - half_norms).argmax(1)
        return labels

    with ThreadPoolExecutor(6) as pool:
        return np.concatenate(list(pool.map(assign_chunk, chunks)))


def fit_centroids(rows: Matrix, count: int, random: np.random.Generator) -> Matrix:
    sample = rows[random.choice(len(rows), min(len(rows), 32 * count), replace=False)]
    centroids: Matrix = sample[:count].copy()
    for _ in range(6):
        labels = assign_rows(sample, centroids)
        sums = np.zeros_like(centroids)
        np.add.at(sums, labels, sample)
        centroids = sums / np.maximum(1, np.bincount(labels, minlength=count))[:, None].astype(np.float32)
    return centroids


def fit_axes(centered: Matrix) -> Matrix:
    axes: Matrix = np.linalg.eigh(centered.T @ centered)[1][:, ::-1]
    return axes


def make_sketches(coordinates: Matrix, length: int, direction: Matrix | None = None) -> Matrix:
    """Keeps a prefix and the norm of the rest. Distances between sketches are lower bounds.

    With direction, the rest is first split into its parts along and across that vector.
    """
    prefix, rest = coordinates[:, :length], coordinates[:, length:]
    if direction is not None:
        axis = direction[length:] / np.linalg.norm(direction[length:])
        prefix = np.hstack([prefix, (rest @ axis)[:, None]])
        rest = rest - prefix[:, -1:] * axis
    return np.hstack([prefix, np.linalg.norm(rest, axis=1)[:, None]])


def order_rows(coordinates: Matrix, indexes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Splits recursively at the median of the widest coordinate, so that blocks hold similar rows."""
    if len(indexes) <= BLOCK_ROW_COUNT:
        return indexes
    values = coordinates[indexes]
    ordered = indexes[values[:, values.var(0).argmax()].argsort()]
    middle = (len(indexes) + BLOCK_ROW_COUNT) // (2 * BLOCK_ROW_COUNT) * BLOCK_ROW_COUNT
    return np.concatenate([order_rows(coordinates, half) for half in (ordered[:middle], ordered[middle:])])


def order_tile_rows(rows: Matrix, axes: Matrix) -> Matrix:
    """Returns whole blocks of a cluster's rows, ordered as the index orders them."""
    rows = rows[: len(rows) // BLOCK_ROW_COUNT * BLOCK_ROW_COUNT]
    weights = np.array([2] + [1] * 14 + [3], np.float32)
    ordered: Matrix = rows[order_rows(make_sketches(rows @ axes, 15) * weights, np.arange(len(rows)))]
    return ordered


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus")
    parser.add_argument("queries", nargs="+")
    parser.add_argument("--row-count", type=int)
    parser.add_argument("--cluster-count", type=int, default=2048)
    parser.add_argument("--k", type=int, default=10)
    arguments = parser.parse_args()
    random = np.random.default_rng(1)
    rows = read_codes(arguments.corpus)[: arguments.row_count]
    queries = np.vstack([read_codes(path)[:200] for path in arguments.queries])
    thresholds = find_thresholds(rows, queries, arguments.k)[:, None]
    print("k-th distance, mean per query file:", thresholds.reshape(-1, 200).mean(1))
    centroids = fit_centroids(rows, arguments.cluster_count, random)
    labels = assign_rows(rows, centroids)
    code_axes = np.eye(128, dtype=np.float32)

    totals: dict[tuple[str, int], Matrix] = defaultdict(lambda: np.zeros((3, len(queries)), np.float32))
    row_total = 0
    for cluster in random.choice(len(centroids), min(len(centroids), 200), replace=False):
        members = rows[labels == cluster]
        members = members[: len(members) // BLOCK_ROW_COUNT * BLOCK_ROW_COUNT]
        if len(members) == 0:
            continue
        row_total += len(members)
        center = members.mean(0)
        members = members[order_rows(make_sketches(members, 16, center), np.arange(len(members)))]
        for name, origin, axes, direction in (
            ("code axes", 0 * center, code_axes, None),
            ("residual, code axes", center, code_axes, None),
            ("centroid direction", 0 * center, code_axes, center),
            ("local axes", 0 * center, fit_axes(members), None),
        ):
            row_coordinates, query_coordinates = (members - origin) @ axes, (queries - origin) @ axes
            for length in PREFIX_LENGTHS:
                sketches = (
                    make_sketches(side, length, direction) for side in (query_coordinates, row_coordinates)
                )
                survives = compute_distances(*sketches) <= thresholds
                blocks = survives.reshape(len(queries), -1, BLOCK_ROW_COUNT).any(2)
                totals[name, length] += [
                    survives.sum(1),
                    blocks.sum(1) * BLOCK_ROW_COUNT,
                    blocks.any(1) * len(members),
                ]
    print("surviving rows/blocks/clusters in percent, per query file")
    for (name, length), total in totals.items():
        shares = 100 * total.reshape(3, -1, 200).mean(2).T / row_total
        print(f"{name:22} {length:3}", *(f"| {a:7.3f} {b:6.2f} {c:6.2f}" for a, b, c in shares))


if __name__ == "__main__":
    main()
