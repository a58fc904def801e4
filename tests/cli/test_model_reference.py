"""The product's codes equal those of the documented algorithm, for each kind of bundle."""

import random

import numpy as np
import pytest
from support.binary import get_model_space, run_driftless
from support.corpus import MULTILINGUAL_TEXTS, write_passages
from support.embedder import Embedder
from support.format1_model import write_format1_model

# Random sequences of these reach every rule of the tokenizer.
FRAGMENTS = [*"ab1 0  .,-_()/:'%\n\xad\x1f\x1e\x01\xa0\u200b™¹é法人。д", " a", ".b", ")(", " " * 47]
FRAGMENTS += ["00", "250", ",000", "non", "written notice", "Termination", " of ", " the "]


@pytest.fixture(scope="module", params=["fitted", "unfitted", "format1"])
def bundle_path(request, model_path, tmp_path_factory):
    path = tmp_path_factory.mktemp("bundle") / "model"
    if request.param == "unfitted":
        run_driftless("model", "create", "--output", path)
        return path
    return model_path if request.param == "fitted" else write_format1_model(path)


def test_model_embed_equals_documented_algorithm(bundle_path, sample_passages, tmp_path):
    generator = random.Random(1)
    texts = [passage["text"] for passage in sample_passages]
    texts += [word for text in MULTILINGUAL_TEXTS for word in text.split() if word.strip()]
    texts += ["?", "!!! ...", "a\0b", "x" * 65536, "notice " * 9000, "a1b2 3.14 O'Neil_x", "中", "a中b文c"]
    texts += ["ab-" * 20000, "1" + ",000" * 9000, "合同" * 9000]
    texts += ["".join(generator.choices(FRAGMENTS, k=generator.randint(1, 25))) + "." for _ in range(5000)]
    passage_path = write_passages(tmp_path / "texts.jsonl", [{"id": "x", "text": text} for text in texts])
    run_driftless("model", "embed", "--model", bundle_path, passage_path, "--output", tmp_path / "codes")
    codes = np.fromfile(tmp_path / "codes", np.int8).reshape(-1, 128)
    is_equal = (codes == Embedder(bundle_path).embed_texts(texts)).all(axis=1)
    assert [texts[index][:100] for index in np.flatnonzero(~is_equal)] == []


def test_anchor_codes_and_space_id_follow_documented_algorithm(bundle_path):
    embedder = Embedder(bundle_path)
    anchor_texts = embedder.list_anchor_texts()
    assert np.array_equal(embedder.embed_texts(anchor_texts), embedder.anchor_codes)
    assert embedder.compute_space_id() == get_model_space(bundle_path)
    assert len({row for text in anchor_texts for row in embedder.list_rows(text)}) == len(embedder.rows)
