"""Measures what each approximation in a sketch costs, by the share of rows and blocks that survive.

Usage: sketch_losses.py CORPUS_CODES QUERY_CODES
"""

import sys
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from bound_survival import (
    BLOCK_ROW_COUNT,
    Matrix,
    assign_rows,
    find_thresholds,
    fit_axes,
    fit_centroids,
    order_tile_rows,
    read_codes,
)

FIRST_PACKED_AXIS = 30


@dataclass(frozen=True)
class Design:
    axis_count: int
    rounding_error: float = 0  # Of a query and a row together, in half code units.
    shrinkage: float = 0  # The share of a squared norm that inexact axes move to the residual.
    residual_weight_power: float = 0  # Weighs the residual's axes by this power of their variance.
    is_packed: bool = False
    has_row_steps: bool = False


DESIGNS = [
    *(Design(count) for count in (15, 30, 62, 88, 120)),
    *(Design(count, residual_weight_power=power) for count in (15, 30) for power in (0.1, 0.25)),
    *(Design(15, 2.75, shrinkage) for shrinkage in (0.012, 0)),
    *(Design(30, 3.6, shrinkage) for shrinkage in (0.012, 0)),
    Design(88, 6, 0.012, is_packed=True),
    *(Design(count, 3.6, is_packed=True) for count in (86, 126)),
    *(Design(count, 3.6, is_packed=True, has_row_steps=True) for count in (86, 126)),
]


def compute_norms(vectors: Matrix) -> Matrix:
    norms: Matrix = np.linalg.norm(vectors, axis=1)
    return norms


def bound_products(queries: Matrix, rows: Matrix, design: Design) -> Matrix:
    """Returns an upper bound of each dot product, from coordinates along the cluster's axes."""
    count = design.axis_count
    weights = np.maximum(rows[:, count:].var(0), 1e-3) ** design.residual_weight_power
    residuals = [
        np.sqrt(compute_norms(rest) ** 2 + design.shrinkage * compute_norms(vectors[:, :count]) ** 2)
        for vectors, rest in ((queries, queries[:, count:] * weights), (rows, rows[:, count:] / weights))
    ]
    bounds: Matrix = (1 - design.shrinkage) * queries[:, :count] @ rows[:, :count].T
    bounds += np.outer(residuals[0], residuals[1])
    if design.is_packed:
        query_part, row_part = queries[:, FIRST_PACKED_AXIS:count], rows[:, FIRST_PACKED_AXIS:count]
        steps = 0.39 * row_part.std(0) + 1e-3
        if design.has_row_steps:
            steps = steps * 0.33 * np.sqrt(np.square(row_part / steps).mean(1))[:, None] + 1e-6
        errors = row_part - (np.clip(np.floor(row_part / steps), -8, 7) + 0.5) * steps
        bounds += np.outer(compute_norms(query_part), compute_norms(errors)) - query_part @ errors.T
    return bounds


def main() -> None:
    random = np.random.default_rng(1)
    corpus, queries = read_codes(sys.argv[1]), read_codes(sys.argv[2])[:2048]
    limits = 1.04 * find_thresholds(corpus, queries, 10)[:, None]
    labels = assign_rows(corpus, fit_centroids(corpus, 1250, random))
    shares: dict[Design, list[tuple[float, float, int]]] = defaultdict(list)
    for cluster in random.choice(np.unique(labels), 24, replace=False):
        axes = fit_axes(corpus[labels == cluster])
        rows = order_tile_rows(corpus[labels == cluster], axes) @ axes
        squared_norms = compute_norms(queries)[:, None] ** 2 + compute_norms(rows) ** 2
        for design in DESIGNS if len(rows) else []:
            distances = squared_norms - 2 * bound_products(queries @ axes, rows, design)
            survives = distances <= limits + np.sqrt(limits) * design.rounding_error
            blocks = survives.reshape(len(queries), -1, BLOCK_ROW_COUNT).any(2)
            shares[design].append((survives.mean(), blocks.mean(), len(rows)))
    for design, values in shares.items():
        table = np.array(values)
        row_percent, block_percent = 100 * np.average(table[:, :2], axis=0, weights=table[:, 2])
        print(f"{row_percent:7.3f}% of rows {block_percent:7.3f}% of blocks  {design}")


if __name__ == "__main__":
    main()
