"""Compares ways to spend the last 32 bytes of a sketch, by the share of rows that stay candidates.

Usage: last_stage.py CORPUS_CODES QUERY_CODES
"""

import sys
from collections import defaultdict

import numpy as np
from bound_survival import (
    Matrix,
    assign_rows,
    compute_distances,
    find_thresholds,
    fit_axes,
    fit_centroids,
    make_sketches,
    read_codes,
)

FIRST_COARSE_AXIS = 30


def compute_rounding_slack(axis_count: int, step: float) -> float:
    """Returns the query's mean error plus a cluster's largest."""
    return float(2.2 * step * np.sqrt(axis_count / 12))


def bound_with_nibbles(queries: Matrix, rows: Matrix, first_axis: int, step_in_deviations: float) -> Matrix:
    """Rounds the rows' coordinates from first_axis on to 4 bits, and bounds that error by Cauchy-Schwarz."""
    exact = rows[:, first_axis:-1]
    step = step_in_deviations * exact.std(0) + 1e-6
    errors = exact - (np.clip(np.floor(exact / step), -8, 7) + 0.5) * step
    query_part = queries[:, first_axis:-1]
    slack = (
        np.outer(np.linalg.norm(query_part, axis=1), np.linalg.norm(errors, axis=1)) - query_part @ errors.T
    )
    bounds: Matrix = compute_distances(queries, rows) - 2 * slack
    return bounds


def main() -> None:
    random = np.random.default_rng(1)
    rows, queries = read_codes(sys.argv[1]), read_codes(sys.argv[2])[:1024]
    radii = np.sqrt(find_thresholds(rows, queries, 10))[:, None] * 1.03
    centroids = fit_centroids(rows, 2048, random)
    labels = assign_rows(rows, centroids)
    counts: dict[str, int] = defaultdict(int)
    pair_count = 0
    for cluster in random.choice(len(centroids), 60, replace=False):
        members = rows[labels == cluster]
        axes = fit_axes(members)
        pair_count += len(members) * len(queries)
        for axis_count in (61, 76, 88, 124):
            sketches = make_sketches(queries @ axes, axis_count), make_sketches(members @ axes, axis_count)
            exact = compute_distances(*sketches)
            for step in (0, 0.25, 0.5):
                limits = (radii + compute_rounding_slack(axis_count, step)) ** 2
                counts[f"{axis_count} axes of 8 bits, step {step}"] += (exact <= limits).sum()
            for first_axis in (FIRST_COARSE_AXIS, 60):
                bounds = bound_with_nibbles(*sketches, first_axis, 0.37)
                counts[f"{axis_count} axes, 4 bits from axis {first_axis}"] += (bounds <= limits).sum()
    for name, count in counts.items():
        print(f"{name:36} {100 * count / pair_count:.4f}%")


if __name__ == "__main__":
    main()
