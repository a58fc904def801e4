"""A second reader of text packs and their dictionaries, as docs/internals/storage.md specifies them."""

import functools
import io
import itertools

import zstandard

from .etcd import read_varint

DAMAGE_ERRORS = (KeyError, IndexError, ValueError, TypeError, FileNotFoundError, zstandard.ZstdError)
LITERAL_END = 256
CONTEXT_BYTES = (
    b"",
    b"0123456789",
    bytes(range(65, 91)),
    b"aeiou",
    bytes(range(97, 123)),
    bytes(range(128, 256)),
)
CONTEXTS = [
    next((index for index, members in enumerate(CONTEXT_BYTES) if byte in members), 0) for byte in range(256)
]


def parse_fields(message):
    """Return the last value of each field of a protobuf message, by its number."""
    stream = io.BytesIO(message)
    fields = {}
    while stream.tell() < len(message):
        number, wire_type = divmod(read_varint(stream), 8)
        if wire_type == 0:
            fields[number] = read_varint(stream)
        else:
            fields[number] = stream.read(8 if wire_type == 1 else min(read_varint(stream), len(message)))
    return fields


class PrefixCode:
    def __init__(self, lengths, values):
        self.values_by_code = {}
        code = 0
        for length, index in sorted((length, index) for index, length in enumerate(lengths)):
            self.values_by_code[f"{code:024b}"[:length]] = values[index]
            code += 1 << 24 - length
        self.lengths = sorted(set(lengths))

    def read_value(self, bits, offset):
        """Return the value at offset, and the offset after it."""
        for length in self.lengths:
            if (value := self.values_by_code.get(bits[offset : offset + length])) is not None:
                return value, offset + length
        raise ValueError("the frame is truncated")


class SymbolTable:
    def __init__(self, content):
        stream = io.BytesIO(content)
        count = int.from_bytes(stream.read(4), "little")
        self.literal_codes = [PrefixCode(stream.read(257), range(257)) for _ in CONTEXT_BYTES]
        lengths, shared_sizes, suffix_sizes = (stream.read(count) for _ in range(3))
        self.symbols = []
        symbol = b""
        for shared_size, suffix_size in zip(shared_sizes, suffix_sizes, strict=True):
            symbol = symbol[:shared_size] + stream.read(suffix_size)
            self.symbols.append(symbol)
        self.code = PrefixCode(lengths, range(count))

    def decode_frame(self, frame):
        if frame[0] < 0x80:
            return zstandard.decompress(frame)
        bits = f"{int.from_bytes(frame, 'big'):b}"
        text = bytearray()
        index, offset = self.code.read_value(bits, 1)
        while index != 0:
            text += self.symbols[index]
            if index == 1:
                byte, offset = self.literal_codes[0].read_value(bits, offset)
                while byte != LITERAL_END:
                    text.append(byte)
                    byte, offset = self.literal_codes[CONTEXTS[byte]].read_value(bits, offset)
            index, offset = self.code.read_value(bits, offset)
        return bytes(text)


@functools.lru_cache(maxsize=4)
def get_compressed_table(dictionary_content):
    return parse_fields(dictionary_content)[3]


def read_symbol_table(dictionary_content):
    return SymbolTable(zstandard.decompress(get_compressed_table(dictionary_content)))


def read_directory(content):
    """Return the fields of a pack's PackDirectory."""
    return parse_fields(content[-16 - int.from_bytes(content[-16:-8], "big") : -24])


def decode_rows(path):
    """Yield the stored form of each row of a pack of format 3. A damaged row gives wrong bytes or none."""
    content = path.read_bytes()
    directory = read_directory(content)
    name = f"{int.from_bytes(directory[8], 'little'):016x}-1.dictionary"
    table = read_symbol_table(path.with_name(name).read_bytes())
    packed_sizes = parse_fields(zstandard.decompress(directory[7]))[2]
    stream = io.BytesIO(packed_sizes)
    sizes = []
    while stream.tell() < len(packed_sizes):
        sizes.append(read_varint(stream))
    for begin, end in itertools.pairwise([0, *itertools.accumulate(sizes)]):
        try:
            yield table.decode_frame(content[begin : end - 4])
        except DAMAGE_ERRORS:
            continue
