"""Rebuilds the default model of 41f7d39, in bundle format 1, byte for byte."""

import lzma
from pathlib import Path

import numpy as np

from .embedder import DIMENSION_COUNT, Embedder, mix_bits

FORMAT1_SPACE = "54528162d82373d7"
# The bundle with zeros for its rows and anchor codes, which do not compress.
TEMPLATE_PATH = Path(__file__).with_name("format1_model_template.xz")


def write_format1_model(path):
    content = bytearray(lzma.decompress(TEMPLATE_PATH.read_bytes()))
    embedder = Embedder(content=content)
    states = mix_bits(np.arange(len(embedder.rows), dtype=np.uint64))
    increments = np.arange(1, DIMENSION_COUNT // 8 + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    embedder.rows[:] = mix_bits(states[:, None] + increments).view(np.int8)
    embedder.rows[embedder.rows == -128] = 0
    embedder.anchor_codes[:] = embedder.embed_texts(embedder.list_anchor_texts())
    assert embedder.compute_space_id() == FORMAT1_SPACE
    path.write_bytes(content)
    return path
