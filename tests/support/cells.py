"""The cells and terms of model format 3, as docs/embedding.md specifies them."""

from itertools import accumulate, pairwise

import numpy as np

from .scoring import encode_terms

KNOWN_KEY_BITS = 18
FIRST_HASHED_KEY = 2**KNOWN_KEY_BITS
KEY_LIMIT = 2**31


def hash_term(key):
    return FIRST_HASHED_KEY + ((key >> 32 & 0xFFFFFFFF) * (KEY_LIMIT - FIRST_HASHED_KEY) >> 32)


class CellSection:
    """read_array(data_type, *shape) consumes the bundle from the start of the section."""

    def __init__(self, read_array, key_count, dimension_count):
        cell_count, axis_count, *settings = read_array("<u4", 6).tolist()
        self._max_term_count, self._weight_sum, self._unknown_stem_weight, self._unknown_word_weight = (
            settings
        )
        self.centers = read_array("i1", cell_count, dimension_count).astype(np.float64)
        self.axes = read_array("i1", cell_count, axis_count, dimension_count)
        self._row_terms = [
            [(entry % FIRST_HASHED_KEY, entry >> KNOWN_KEY_BITS) for entry in entries]
            for entries in read_array("<u4", key_count, 2).tolist()
        ]

    def get_row_terms(self, row):
        """Return the (key, weight) of the terms of a known token or word pair."""
        return self._row_terms[row]

    def list_unknown_terms(self, key, stem_key, stem_row, can_share_stem):
        """Return the (key, weight) of the terms of an unknown token. stem_row is None for an unknown stem."""
        is_known = stem_row is not None
        terms = [
            self._row_terms[stem_row][0] if is_known else (hash_term(stem_key), self._unknown_stem_weight)
        ]
        return terms + [(hash_term(~key), self._unknown_word_weight)] * can_share_stem

    def encode_passage(self, code, terms):
        code = code.astype(np.float64)
        cell = int(np.argmax(self.centers @ code))
        products = self.axes[cell] @ code
        coordinates = np.rint(products * (127 / np.sqrt(max(products @ products, 1)))).astype(np.int8)
        return bytes([cell]) + coordinates.tobytes() + encode_terms(sorted({key for key, _ in terms} - {0}))

    def weigh_query_terms(self, terms):
        """Return the weights of the heaviest terms, by key."""
        weights = {}
        for key, weight in sorted(terms, key=lambda term: (-term[1], term[0])):
            if key and weight and len(weights) < self._max_term_count:
                weights.setdefault(key, weight)
        total = sum(weights.values())
        limits = [(part * self._weight_sum + total // 2) // total for part in accumulate(weights.values())]
        return {key: end - start for key, (start, end) in zip(weights, pairwise([0, *limits]), strict=True)}
