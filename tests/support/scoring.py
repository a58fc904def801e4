"""The distances of docs/embedding.md, from one query to a fixed set of passage vectors."""

from typing import NamedTuple

import numpy as np

UNIT_SCORE = 127**2
ZERO_SCORE_DISTANCE = 1_000_000
TERM_WEIGHT_UNIT = 128


class Query(NamedTuple):
    code: np.ndarray
    term_weights: dict  # By term key. Empty in formats 1 and 2.


class CodeMatrix:
    """Formats 1 and 2. Every sum is an integer below 2**24, so float32 holds it exactly."""

    def __init__(self, codes):
        self._codes = codes.astype(np.float32)
        self._squared_norms = np.square(self._codes).sum(axis=1)

    def compute_distances(self, query):
        code = query.code.astype(np.float32)
        return (self._squared_norms + code @ code - 2 * (self._codes @ code)).astype(np.int32)

    @staticmethod
    def compute_score(distance):
        return 1 - distance / (2 * UNIT_SCORE)


class CellMatrix:
    """Format 3. axes is [cell][axis][dimension], and vectors are the bytes of passages."""

    def __init__(self, axes, vectors):
        self._axes = axes.astype(np.float32)
        head_size = 1 + axes.shape[1]
        heads = np.frombuffer(b"".join(vector[:head_size] for vector in vectors), np.uint8)
        heads = heads.reshape(-1, head_size)
        self._cells = heads[:, 0].astype(np.intp)
        self._coordinates = heads[:, 1:].view(np.int8).astype(np.float32)
        keys, rows = decode_terms([vector[head_size:] for vector in vectors])
        order = np.argsort(keys, kind="stable")
        self._term_keys, self._term_rows = keys[order], rows[order]

    def compute_distances(self, query):
        projections = np.clip((self._axes @ query.code.astype(np.float32) + 64) // 128, -127, 127)
        scores = np.einsum("ij,ij->i", self._coordinates, projections[self._cells]).astype(np.int32)
        for key, weight in query.term_weights.items():
            start, end = self._term_keys.searchsorted([key, key + 1])
            scores[self._term_rows[start:end]] += TERM_WEIGHT_UNIT * weight
        return ZERO_SCORE_DISTANCE - scores

    @staticmethod
    def compute_score(distance):
        return (ZERO_SCORE_DISTANCE - distance) / UNIT_SCORE


def encode_terms(keys):
    """Return the differences between the ascending keys, as base-128 integers with the low digit first."""
    encoded, previous_key = bytearray(), 0
    for key in keys:
        difference, previous_key = key - previous_key, key
        while difference >= 128:
            encoded.append(difference & 127 | 128)
            difference >>= 7
        encoded.append(difference)
    return bytes(encoded)


def decode_terms(encoded_lists):
    """Return the keys in all results of encode_terms(), and for each key the index of its list."""
    digits = np.frombuffer(b"".join(encoded_lists), np.uint8)
    ends = np.flatnonzero(digits < 128)
    lengths = np.diff(ends, prepend=-1)
    differences = np.zeros(len(ends), np.int64)
    for offset in range(lengths.max(initial=0)):
        is_longer = lengths > offset
        differences[is_longer] = differences[is_longer] << 7 | digits[ends[is_longer] - offset] & 127
    rows = np.cumsum([len(encoded) for encoded in encoded_lists]).searchsorted(ends, "right")
    sums = np.cumsum(differences)
    first_indexes = rows.searchsorted(rows)
    return sums - (sums - differences)[first_indexes], rows
