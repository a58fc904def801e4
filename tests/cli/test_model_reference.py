"""The product's vectors and distances equal those of the documented algorithm, for each kind of bundle."""

import random

import numpy as np
import pytest
import xxhash
from support.binary import get_model_space, run_driftless
from support.corpus import MULTILINGUAL_TEXTS, write_passages
from support.embedder import Embedder
from support.format1_model import write_format1_model
from support.format2_model import write_format2_model

# Random sequences of these reach every rule of the tokenizer.
FRAGMENTS = [*"ab1 0  .,-_()/:'%\n\xad\x1f\x1e\x01\xa0\u200b™¹é法人。д", " a", ".b", ")(", " " * 47]
FRAGMENTS += [
    "00",
    "250",
    ",000",
    "non",
    "written notice",
    "Termination",
    " of ",
    " the ",
    "\u0663",
    "\u066c",
    "\u06cc",
    "\ufdd0",
    "\ufdd01234abcd",
]


@pytest.fixture(scope="module", params=["fit", "create", "format-2", "format-1"])
def bundle_path(request, sample_passages, tmp_path_factory):
    path = tmp_path_factory.mktemp("bundle") / "model"
    command = request.param
    if command.startswith("format"):
        return {"format-1": write_format1_model, "format-2": write_format2_model}[command](path)
    inputs = [write_passages(path.with_name("input.jsonl"), sample_passages)] if command == "fit" else []
    run_driftless("model", command, *inputs, "--output", path)
    return path


@pytest.fixture(scope="module")
def texts(sample_passages):
    generator = random.Random(1)
    texts = [passage["text"] for passage in sample_passages]
    texts += [word for text in MULTILINGUAL_TEXTS for word in text.split() if word.strip()]
    texts += ["?", "!!! ...", "a\0b", "x" * 65536, "notice " * 9000, "a1b2 3.14 O'Neil_x", "中", "a中b文c"]
    texts += ["ab-" * 20000, "1" + ",000" * 9000, "合同" * 9000, " ".join(map(str, range(5000)))]
    return texts + [
        "".join(generator.choices(FRAGMENTS, k=generator.randint(1, 25))) + "." for _ in range(5000)
    ]


def write_texts(path, texts):
    return write_passages(path, [{"id": "x", "text": text} for text in texts])


def test_model_embed_equals_documented_algorithm(bundle_path, texts, tmp_path):
    passage_path = write_texts(tmp_path / "texts.jsonl", texts)
    run_driftless("model", "embed", "--model", bundle_path, passage_path, "--output", tmp_path / "vectors")
    embedder = Embedder(bundle_path)
    cases = zip(
        texts,
        embedder.split_vectors((tmp_path / "vectors").read_bytes()),
        embedder.embed_passages(texts),
        strict=True,
    )
    assert [text[:100] for text, actual, expected in cases if actual != expected] == []


def test_model_distances_equals_documented_algorithm(bundle_path, texts, tmp_path):
    passages = texts[::5]
    run_driftless(
        *("model", "distances", "--model", bundle_path, "--output", tmp_path / "distances"),
        *("--queries", write_texts(tmp_path / "queries.jsonl", texts)),
        write_texts(tmp_path / "passages.jsonl", passages),
    )
    embedder = Embedder(bundle_path)
    matrix = embedder.create_matrix(embedder.embed_passages(passages))
    rows = np.fromfile(tmp_path / "distances", "<i4").reshape(-1, len(passages))
    cases = zip(texts, rows, embedder.embed_queries(texts), strict=True)
    assert [text[:100] for text, row, query in cases if any(row != matrix.compute_distances(query))] == []


def test_fit_options_change_only_the_cells(sample_passages, tmp_path):
    def fit_model(*options):
        arguments = [write_passages(tmp_path / "input.jsonl", sample_passages[:300]), *options]
        return run_driftless("model", "fit", *arguments, "--output", tmp_path / "model")

    fit_model()
    default = Embedder(tmp_path / "model")
    fit_model(
        "--axes=24", "--cell-passages", write_passages(tmp_path / "cells.jsonl", sample_passages[300:364])
    )
    changed = Embedder(tmp_path / "model")
    assert (default.cells.axes.shape, changed.cells.axes.shape) == ((18, 16, 128), (4, 24, 128))
    assert np.array_equal(default.rows, changed.rows)


def test_anchors_and_space_id_follow_documented_algorithm(bundle_path):
    embedder = Embedder(bundle_path)
    anchor_texts = embedder.list_anchor_texts()
    vectors = embedder.embed_passages(anchor_texts)
    assert np.array_equal(embedder.embed_texts(anchor_texts), embedder.anchor_codes)
    assert list(map(xxhash.xxh3_64_intdigest, vectors)) == embedder.list_anchor_digests()
    assert embedder.compute_space_id() == get_model_space(bundle_path)
    assert len({row for text in anchor_texts for row in embedder.analyze_text(text)[0]}) == len(embedder.rows)
    assert not embedder.cells or len({vector[0] for vector in vectors}) == len(embedder.cells.centers)
