"""The cells and terms of model format 3, as docs/internals/model-specification.md specifies them."""

from itertools import accumulate, pairwise

import numpy as np

from .scoring import encode_terms

FIRST_HASHED_KEY = 2**18
KEY_LIMIT = 2**31
MAX_TERM_COUNT = 16
MAX_WEIGHT_SUM = 255
UINT32_MASK = 2**32 - 1


class CellSection:
    """read_array(data_type, *shape) consumes the bundle from the start of the section. A term is (key, weight)."""

    def __init__(self, read_array, key_count, dimension_count):
        cell_count, axis_count, pair_count = read_array("<u4", 3).tolist()
        self._max_term_count, self._weight_sum, self.skipped_word_count, self._hash_seed = read_array(
            "<u4", 4
        ).tolist()
        self._unknown_word_weight, self._unknown_stem_weight = read_array("<u2", 2).tolist()
        self.centers = read_array("i1", cell_count, dimension_count).astype(np.float64)
        self.axes = read_array("i1", cell_count, axis_count, dimension_count)
        self._word_weights = read_array("<u2", key_count).tolist()
        pairs = zip(
            read_array("<u8", pair_count).tolist(), read_array("<u2", pair_count).tolist(), strict=True
        )
        self._pair_terms = {key >> 32: (2 * index + 2, weight) for index, (key, weight) in enumerate(pairs)}

    def get_word_term(self, row):
        return 2 * row + 1, self._word_weights[row]

    def list_unknown_terms(self, key, stem_key, can_share_stem):
        stem_terms = [(self._hash_key(~stem_key), self._unknown_stem_weight)] * can_share_stem
        return [(self._hash_key(key), self._unknown_word_weight), *stem_terms]

    def list_pair_terms(self, stem_keys):
        """Return the known ordered pairs among the stem keys of one phrase."""
        pair_keys = ((3 * first + second) >> 32 & UINT32_MASK for first, second in pairwise(stem_keys))
        return [self._pair_terms[key] for key in pair_keys if key in self._pair_terms]

    def _hash_key(self, key):
        return FIRST_HASHED_KEY + (
            (key >> 32 & UINT32_MASK ^ self._hash_seed) * (KEY_LIMIT - FIRST_HASHED_KEY) >> 32
        )

    def encode_passage(self, code, terms):
        code = code.astype(np.float64)
        cell = int(np.argmax(self.centers @ code))
        products = self.axes[cell] @ code
        coordinates = np.rint(products * (127 / np.sqrt(max(products @ products, 1)))).astype(np.int8)
        return bytes([cell]) + coordinates.tobytes() + encode_terms(sorted({key for key, _ in terms}))

    def weigh_query_terms(self, terms, token_count, has_unspaced_token):
        """Return the weights of the heaviest terms, by key."""
        weights = {}
        for key, weight in sorted(terms, key=lambda term: (-term[1], term[0])):
            if weight and len(weights) < (MAX_TERM_COUNT if has_unspaced_token else self._max_term_count):
                weights.setdefault(key, weight)
        total = sum(weights.values())
        weight_sum = MAX_WEIGHT_SUM if token_count == 1 else self._weight_sum
        limits = [(part * weight_sum + total // 2) // total for part in accumulate(weights.values())]
        return {key: end - start for key, (start, end) in zip(weights, pairwise([0, *limits]), strict=True)}
