"""The search for erased tags reads a dictionary as its symbols."""

import pytest
import zstandard

from audit.node_files import find_tags

LITERAL_CODE_BYTES = 6 * 257


def encode_dictionary(symbols):
    """Return a PackDictionary whose symbols share no prefix."""
    table = len(symbols).to_bytes(4, "little") + bytes([9] * (LITERAL_CODE_BYTES + len(symbols)))
    table += bytes(len(symbols)) + bytes(map(len, symbols)) + b"".join(symbols)
    frame = zstandard.compress(table)
    assert len(frame) < 128
    return bytes([3 << 3 | 2, len(frame)]) + frame


@pytest.mark.parametrize(
    "symbols, expected_tags", [([b'"tag":"load3.', b'3"}'], set()), ([b'"tag":"load3.3"}'], {"load3.3"})]
)
def test_only_a_symbol_can_have_a_tag(tmp_path, symbols, expected_tags):
    (tmp_path / "0000000000000001-1.dictionary").write_bytes(encode_dictionary(symbols))
    assert find_tags(tmp_path).keys() == expected_tags
