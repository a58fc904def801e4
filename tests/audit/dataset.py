"""The fixed IDs and texts of an audit, and the codes that `model embed` gives the texts."""

import json
import random
import subprocess

import numpy as np
import xxhash
from support.format1_model import write_format1_model

# The models are fitted on these first texts, and many passages share each of them.
COMMON_TEXT_COUNT = 4000
RARE_WORDS = ["estoppel", "novation", "usufruct"]
ID_PREFIXES = ["doc-", "Doc/", "a b?%#", "é", "\uff5e", "\U0001f4c4"]
DOCUMENT_PREFIX = "contracts/"
# A paragraph above this size becomes one passage of its document.
MIN_PARAGRAPH_BYTES = 200


def find_document_id(passage_id):
    return passage_id.rpartition("#")[0] if passage_id.startswith(DOCUMENT_PREFIX) else None


def compute_shard(passage_id, shard_count):
    """Return the jump consistent hash of the XXH3-64 of passage_id."""
    key = xxhash.xxh3_64_intdigest(passage_id.encode())
    shard, next_shard = -1, 0
    while next_shard < shard_count:
        shard = next_shard
        key = (key * 2862933555777941757 + 1) % 2**64
        next_shard = int((shard + 1) * (2**31 / ((key >> 33) + 1)))
    return shard


def generate_ids(id_count):
    return [f"{ID_PREFIXES[index % len(ID_PREFIXES)]}{index}" for index in range(id_count)]


def generate_texts(seed, text_count):
    """Return text_count distinct texts, with the case, punctuation and Unicode forms that drifts affect."""
    generator = random.Random(seed)
    syllables = [
        "ter",
        "mi",
        "na",
        "Li",
        "cen",
        "se",
        "PAR",
        "ty",
        "ré",
        "e\u0301",
        "ß",
        "ﬁ",
        "合同",
        "-",
        "'s",
        "30",
    ]
    words = [
        "".join(generator.choices(syllables, k=generator.randint(1, 4))) for _ in range(1500)
    ] + RARE_WORDS
    topics = [generator.sample(words, 60) + RARE_WORDS[: index % 4] for index in range(100)]
    word_lists = []
    for index in range(text_count):
        if index >= COMMON_TEXT_COUNT and generator.random() < 0.5:
            # Near duplicates give small distances and ties, for which pruning bounds are tight.
            word_list = list(generator.choice(word_lists))
            word_list[generator.randrange(len(word_list))] = generator.choice(words)
        else:
            word_list = generator.choices(generator.choice(topics), k=generator.randint(4, 30))
        word_lists.append(word_list)
    return [" ".join(word_list) + f" §{index}." for index, word_list in enumerate(word_lists)]


def fit_models(binary, texts, directory, has_format1_model):
    """Create two models. Return their bundle paths and the codes of texts, both by space ID."""
    text_path, common_text_path = directory / "texts.jsonl", directory / "common-texts.jsonl"
    lines = [json.dumps({"id": index, "text": text}) + "\n" for index, text in enumerate(texts)]
    text_path.write_text("".join(lines))
    common_text_path.write_text("".join(lines[:COMMON_TEXT_COUNT]))
    model_paths, codes = {}, {}
    for seed in (1, 2):
        model_path, code_path = directory / f"{seed}.model", directory / f"{seed}.codes"
        if has_format1_model and seed == 1:
            write_format1_model(model_path)
        else:
            subprocess.check_output(
                [binary, "model", "fit", common_text_path, "--output", model_path, "--seed", str(seed)]
            )
        subprocess.check_output(
            [binary, "model", "embed", "--model", model_path, text_path, "--output", code_path]
        )
        space = json.loads(subprocess.check_output([binary, "model", "inspect", model_path]))["space"]
        model_paths[space] = model_path
        codes[space] = np.fromfile(code_path, np.int8).reshape(len(texts), 128)
    return model_paths, codes
