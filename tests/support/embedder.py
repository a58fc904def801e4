"""The embedder of docs/embedding.md, written from that page alone."""

import hashlib
import struct
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path

import numpy as np
import xxhash

SEPARATOR, WORD, UNSPACED = range(3)
ROW_COUNT = 65536
DIMENSION_COUNT = 128
CHARACTER_COUNT = 262144
ANCHOR_COUNT = 10000
HEADER = struct.Struct("<8sIIQQQQII")


def compute_row(key):
    key = (key ^ (key >> 30)) * 0xBF58476D1CE4E5B9 % 2**64
    key = (key ^ (key >> 27)) * 0x94D049BB133111EB % 2**64
    return key >> 48


@cache
def compute_token_row(token):
    encoded = token.encode()
    return compute_row(
        int.from_bytes(encoded, "little") if len(encoded) <= 8 else xxhash.xxh3_64_intdigest(encoded)
    )


class CharacterMap(dict):
    """A str.translate() table: a space for a separator, and NUL before each unspaced character."""

    def __init__(self, characters, replacements):
        self._characters = characters
        self._replacements = replacements

    def __missing__(self, code_point):
        self[code_point] = "".join(
            (" ", chr(result), "\0" + chr(result))[character_class]
            for result, character_class in self._classify(code_point)
        )
        return self[code_point]

    def _classify(self, code_point):
        if code_point < 128:
            character = chr(code_point)
            return [(ord(character.lower()), WORD if character.isalnum() else SEPARATOR)]
        if code_point >= CHARACTER_COUNT:
            return [(code_point, SEPARATOR)]
        entry = int(self._characters[code_point])
        if entry & 3 != 3:
            return [(code_point, entry & 3)]
        replacements = self._replacements[entry >> 8 :][: (entry >> 2) & 63].tolist()
        return [(replacement >> 8, replacement & 3) for replacement in replacements]


class Embedder:
    def __init__(self, model_path):
        self._content = Path(model_path).read_bytes()
        magic, version, self._max_word_length, checksum, *_, replacement_count, anchor_text_bytes = (
            HEADER.unpack_from(self._content)
        )
        assert (magic, version) == (b"DRFTMODL", 1)
        assert checksum == xxhash.xxh3_64_intdigest(self._content[24:], seed=self._max_word_length)
        self._offset = HEADER.size
        self._frequency_weights = self._read_array("u1", 32).astype(np.float64)
        self._rows = self._read_array("i1", ROW_COUNT, DIMENSION_COUNT)
        self._weights = self._read_array("<u2", ROW_COUNT)
        self._projection = self._read_array("i1", DIMENSION_COUNT, DIMENSION_COUNT).astype(np.float64)
        self._character_map = CharacterMap(
            self._read_array("<u4", CHARACTER_COUNT), self._read_array("<u4", replacement_count)
        )
        self.anchor_codes = self._read_array("i1", ANCHOR_COUNT, DIMENSION_COUNT)
        self._anchor_lengths = self._read_array("<u4", ANCHOR_COUNT)
        assert self._offset + anchor_text_bytes == len(self._content)

    def embed_texts(self, texts):
        """Return the int8 codes, [len(texts), 128]."""
        sums = np.zeros((len(texts), DIMENSION_COUNT))
        for index, text in enumerate(texts):
            counts = Counter(map(compute_token_row, self._split_tokens(text)))
            counts = counts or {compute_row(xxhash.xxh3_64_intdigest(text.encode())): 1}
            rows = list(counts)
            frequencies = np.minimum(list(counts.values()), 32)
            sums[index] = (self._frequency_weights[frequencies - 1] * self._weights[rows]) @ self._rows[rows]
        projected = sums @ self._projection
        projected[~projected.any(axis=1), 0] = 1
        squares = projected * projected
        while squares.shape[1] > 1:
            squares = np.add(*np.hsplit(squares, 2))
        return np.rint(projected * (1 / np.sqrt(squares)) * 127).astype(np.int8)

    def list_anchor_texts(self):
        ends = (self._offset + np.cumsum(self._anchor_lengths, dtype=np.int64)).tolist()
        return [self._content[start:end].decode() for start, end in pairwise([self._offset, *ends])]

    def compute_space_id(self):
        hashes = [xxhash.xxh3_64_intdigest(code.tobytes()) for code in self.anchor_codes]
        while len(hashes) > 1:
            pairs = (np.array(hashes[index : index + 2], "<u8") for index in range(0, len(hashes), 2))
            hashes = [xxhash.xxh3_64_intdigest(pair.tobytes()) for pair in pairs]
        return f"{xxhash.xxh3_64_intdigest(hashlib.sha256(self._content).digest(), seed=hashes[0]) or 1:016x}"

    def _read_array(self, data_type, *shape):
        array = np.frombuffer(self._content, data_type, np.prod(shape), self._offset).reshape(shape)
        self._offset += array.nbytes
        return array

    def _split_tokens(self, text):
        tokens = []
        for chunk in filter(None, text.translate(self._character_map).split(" ")):
            # Each piece after the first is one unspaced character, followed by any word characters.
            first_word, *pieces = chunk.split("\0")
            tokens += [piece[0] for piece in pieces]
            tokens += [left + right[0] for left, right in pairwise(pieces) if len(left) == 1]
            for word in filter(None, [first_word, *(piece[1:] for piece in pieces)]):
                tokens.append(word if "0" <= word[-1] <= "9" else word[: self._max_word_length])
        return tokens
