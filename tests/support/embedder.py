"""The embedder of docs/internals/model-specification.md, which shares no code with the product."""

import hashlib
import re
import struct
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from .cells import CellSection
from .scoring import CellMatrix, CodeMatrix, Query
from .tokenizer import CHARACTER_COUNT, CharacterMap, find_stem, split_tokens, truncate_word

DIMENSION_COUNT = 128
ANCHOR_COUNT = 10000
MAX_PAIR_DISTANCE = 3
UINT64_MASK = 2**64 - 1
KEY_LITERAL = re.compile("\ufdd0[0-9a-f]{8}")
HEADER = struct.Struct("<8sIIQQQQII")


def mix_bits(value):
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9 & UINT64_MASK
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB & UINT64_MASK
    return value ^ (value >> 31)


@cache
def compute_key(spelling):
    if KEY_LITERAL.fullmatch(spelling):
        return int(spelling[1:], 16) << 32
    encoded = spelling.encode()
    return mix_bits(
        int.from_bytes(encoded, "little") if len(encoded) <= 8 else xxhash.xxh3_64_intdigest(encoded)
    )


class Word(NamedTuple):
    rows: list  # The first is the word's own.
    terms: list  # Of format 3, as (key, weight).
    stem_key: int


class Embedder:
    def __init__(self, model_path=None, content=None):
        """Read the bundle at model_path, or view the bytes of content without verifying their checksum."""
        self._content = content or Path(model_path).read_bytes()
        magic, self.version, self._max_word_length, checksum, *_, replacement_count, anchor_text_bytes = (
            HEADER.unpack_from(self._content)
        )
        assert magic == b"DRFTMODL"
        assert self.version in (1, 2, 3)
        assert content or checksum == xxhash.xxh3_64_intdigest(self._content[24:], seed=self._max_word_length)
        self._offset = HEADER.size
        self._frequency_weights = self._read_array("u1", 32).astype(np.float64)
        self._key_count, self._stop_word_count, self._hashed_row_count, self._stem_length, *_ = (
            self._read_array("<u4", 6).tolist() if self.version >= 2 else (0, 0, 65536, 0)
        )
        self.rows = self._read_array("i1", self._key_count + self._hashed_row_count, DIMENSION_COUNT)
        self._weights = self._read_array("<u2", len(self.rows))
        self._projection = self._read_array("i1", DIMENSION_COUNT, DIMENSION_COUNT).astype(np.float64)
        self._character_map = CharacterMap(
            self._read_array("<u4", CHARACTER_COUNT), self._read_array("<u4", replacement_count)
        )
        keys = self._read_array("<u8", self._key_count).tolist()
        self._ignored_key_bits = 32 if self.version >= 3 else 17
        self._vocabulary = {key >> self._ignored_key_bits: row for row, key in enumerate(keys)}
        self._read_array("<u2", self._key_count)
        self._look_up_word = cache(self._analyze_word)
        self.anchor_codes = self._read_array("i1", ANCHOR_COUNT, DIMENSION_COUNT)
        self._anchor_lengths = self._read_array("<u4", ANCHOR_COUNT)
        self._anchor_text = self._read_array("u1", anchor_text_bytes)
        self.cells = None
        if self.version >= 3:
            self.cells = CellSection(self._read_array, self._key_count, DIMENSION_COUNT)
            self._anchor_digests = self._read_array("<u8", ANCHOR_COUNT)
        assert self._offset == len(self._content)

    def embed_passages(self, texts):
        """Return the bytes of each text's stored vector."""
        codes, term_lists = self._embed_with_terms(texts)
        if not self.cells:
            return [code.tobytes() for code in codes]
        return list(map(self.cells.encode_passage, codes, term_lists))

    def embed_queries(self, texts):
        return [
            Query(code, self._weigh_query_terms(text, terms) if self.cells else {})
            for text, code, terms in zip(texts, *self._embed_with_terms(texts), strict=True)
        ]

    def create_matrix(self, vectors):
        if self.cells:
            return CellMatrix(self.cells.axes, vectors)
        return CodeMatrix(np.frombuffer(b"".join(vectors), np.int8).reshape(-1, DIMENSION_COUNT))

    def format_vectors(self, vectors):
        """Return what `model embed` writes."""
        size_bytes = 4 if self.version >= 3 else 0
        return b"".join(len(vector).to_bytes(4, "little")[:size_bytes] + vector for vector in vectors)

    def split_vectors(self, content):
        """Return the vectors in the content of a file that `model embed` wrote."""
        vectors, offset = [], 0
        while offset < len(content):
            size = DIMENSION_COUNT
            if self.version >= 3:
                size, offset = int.from_bytes(content[offset : offset + 4], "little"), offset + 4
            vectors.append(content[offset : offset + size])
            offset += size
        assert offset == len(content)
        return vectors

    def embed_texts(self, texts):
        """Return the int8 codes, [len(texts), 128]."""
        return self._embed_with_terms(texts)[0]

    def _embed_with_terms(self, texts):
        sums, term_lists = np.zeros((len(texts), DIMENSION_COUNT)), []
        for index, text in enumerate(texts):
            row_list, terms = self.analyze_text(text)
            term_lists.append(terms)
            counts = Counter(row_list)
            rows = list(counts)
            frequencies = np.minimum(list(counts.values()), 32)
            sums[index] = (self._frequency_weights[frequencies - 1] * self._weights[rows]) @ self.rows[rows]
        projected = sums @ self._projection
        projected[~projected.any(axis=1), 0] = 1
        squares = projected * projected
        while squares.shape[1] > 1:
            squares = np.add(*np.hsplit(squares, 2))
        return np.rint(projected * (1 / np.sqrt(squares)) * 127).astype(np.int8), term_lists

    def analyze_text(self, text):
        """Return the row of each occurrence of a token or a word pair in text, and the set of its terms."""
        tokens = self._split_text(text)
        rows = self._list_rows(tokens) or [
            self._compute_hashed_row(mix_bits(xxhash.xxh3_64_intdigest(text.encode())) >> 48)
        ]
        return rows, self._collect_terms(tokens) if self.cells else set()

    def _split_text(self, text):
        return list(split_tokens(self._character_map.normalize_text(text), joins_runs=self.version >= 2))

    def _weigh_query_terms(self, text, terms):
        tokens = list(self._split_text(text))
        token_count = sum(1 + len(token.parts) for token in tokens)
        return self.cells.weigh_query_terms(terms, token_count, any(token.is_unspaced for token in tokens))

    def _list_rows(self, tokens):
        rows, previous_stem_key, distance = [], 0, MAX_PAIR_DISTANCE
        for token in tokens:
            words = [self._look_up_word(token.spelling, token.is_unspaced)]
            if token.parts and words[0].rows[0] >= self._key_count:
                rows += words[0].rows
                if self._key_count == self._stop_word_count:
                    rows.append(rows[-2])
                words = map(self._look_up_word, token.parts)
            distance += MAX_PAIR_DISTANCE * token.starts_phrase
            for word in words:
                rows += word.rows
                distance += 1
                if word.rows[0] >= self._stop_word_count:
                    pair_row = self._find_row(previous_stem_key + word.stem_key & UINT64_MASK)
                    if distance <= MAX_PAIR_DISTANCE and pair_row is not None:
                        rows.append(pair_row)
                    previous_stem_key, distance = word.stem_key, 0
        return rows

    def _collect_terms(self, tokens):
        terms, phrases = set(), [[]]
        for token in tokens:
            word = self._look_up_word(token.spelling, token.is_unspaced)
            is_known_compound = token.parts and word.rows[0] < self._key_count
            terms.update(word.terms)
            if token.starts_phrase:
                phrases.append([])
            for part in map(self._look_up_word, token.parts) if token.parts else [word]:
                terms.update(part.terms)
                if is_known_compound or part.rows[0] >= self.cells.skipped_word_count:
                    phrases[-1].append(part.stem_key)
        return terms.union(*map(self.cells.list_pair_terms, phrases))

    def list_anchor_texts(self):
        ends = np.cumsum(self._anchor_lengths, dtype=np.int64).tolist()
        return [self._anchor_text[start:end].tobytes().decode() for start, end in pairwise([0, *ends])]

    def list_anchor_digests(self):
        if self.cells:
            return self._anchor_digests.tolist()
        return [xxhash.xxh3_64_intdigest(code.tobytes()) for code in self.anchor_codes]

    def compute_space_id(self):
        hashes = self.list_anchor_digests()
        while len(hashes) > 1:
            pairs = (np.array(hashes[index : index + 2], "<u8") for index in range(0, len(hashes), 2))
            hashes = [xxhash.xxh3_64_intdigest(pair.tobytes()) for pair in pairs]
        return f"{xxhash.xxh3_64_intdigest(hashlib.sha256(self._content).digest(), seed=hashes[0]) or 1:016x}"

    def _read_array(self, data_type, *shape):
        array = np.frombuffer(self._content, data_type, np.prod(shape), self._offset).reshape(shape)
        self._offset += array.nbytes
        return array

    def _find_row(self, key, default=None):
        return self._vocabulary.get(key >> self._ignored_key_bits, default)

    def _compute_hashed_row(self, bits):
        return self._key_count + ((bits & 0xFFFF) * self._hashed_row_count >> 16)

    def _analyze_word(self, spelling, is_unspaced=False):
        word = truncate_word(spelling, self._max_word_length)
        stem = word if KEY_LITERAL.fullmatch(word) else find_stem(word, self._stem_length)
        key, stem_key = compute_key(word), compute_key(stem)
        if (row := self._find_row(key)) is not None:
            has_term = self.cells and row >= self._stop_word_count
            return Word([row], [self.cells.get_word_term(row)] if has_term else [], stem_key)
        rows, terms = [self._compute_hashed_row(key >> 48)], []
        if self._stem_length:
            rows.append(self._find_row(stem_key, self._compute_hashed_row(stem_key >> 32)))
        if self._stem_length and self.cells:
            can_share_stem = stem != word or (len(word.encode()) >= self._stem_length and not is_unspaced)
            terms = self.cells.list_unknown_terms(key, stem_key, can_share_stem)
        return Word(rows, terms, stem_key)
