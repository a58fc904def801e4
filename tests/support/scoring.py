"""The distances of docs/internals/model-specification.md, from one query to fixed passage vectors."""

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
    """Return the Exp-Golomb codes of the gaps between the ascending keys."""
    bits, bit_count, min_key = 0, 0, 0
    for key in keys:
        order = (min_key // 32).bit_length()
        value = key - min_key + 2**order
        width = value.bit_length() - 1
        bit_count += width - order
        bits |= (1 + 2 * (value - 2**width)) << bit_count
        bit_count += 1 + width
        min_key = key + 1
    return bits.to_bytes((bit_count + 7) // 8, "little")


def decode_terms(encoded_lists):
    """Return the keys in all results of encode_terms(), and for each key the index of its list."""
    padded = b"".join(encoded + bytes(8) for encoded in encoded_lists) + bytes(8)
    words = np.ndarray(len(padded) - 7, "<i8", padded, strides=1)  # One starts at every byte.

    def load_bits(bit_offsets):
        return words[bit_offsets // 8] >> bit_offsets % 8 & 2**56 - 1

    # Each pass decodes the next key of every list that has one.
    rows = np.arange(len(encoded_lists))
    bit_offsets = 8 * np.cumsum([0] + [len(encoded) + 8 for encoded in encoded_lists])[:-1]
    min_keys = np.zeros_like(rows)
    all_keys, all_rows = [min_keys[:0]], [rows[:0]]
    while (has_key := (bits := load_bits(bit_offsets)) != 0).any():
        rows, bit_offsets, min_keys, bits = (array[has_key] for array in (rows, bit_offsets, min_keys, bits))
        prefix_sizes = np.frexp(bits & -bits)[1].astype(np.int64)
        orders = np.frexp(min_keys // 32)[1].astype(np.int64)
        widths = prefix_sizes - 1 + orders
        keys = min_keys + (load_bits(bit_offsets + prefix_sizes) & 2**widths - 1) + 2**widths - 2**orders
        all_keys.append(keys)
        all_rows.append(rows)
        bit_offsets, min_keys = bit_offsets + prefix_sizes + widths, keys + 1
    return np.concatenate(all_keys), np.concatenate(all_rows)
