"""The fixed IDs and texts of an audit, and the distances between the texts."""

import json
import random
import re
import subprocess
from functools import cache

import xxhash
from support.embedder import Embedder
from support.format1_model import write_format1_model
from support.format2_model import write_format2_model

# The models are fitted on these first texts, and many passages share each of them.
COMMON_TEXT_COUNT = 4000
RARE_WORDS = ["estoppel", "novation", "usufruct"]
ID_PREFIXES = ["doc-", "Doc/", "a b?%#", "é", "\uff5e", "\U0001f4c4"]
DOCUMENT_PREFIX = "contracts/"
MAX_DOCUMENT_PASSAGE_COUNT = 12
# A paragraph above this size becomes one passage of its document.
MIN_PARAGRAPH_BYTES = 200
# An audit splits each of the first shards into at most 2 ** MAX_SPLIT_DEPTH.
MAX_SPLIT_DEPTH = 6


def find_document_id(passage_id):
    return passage_id.rpartition("#")[0] if passage_id.startswith(DOCUMENT_PREFIX) else None


def list_passage_ids(document_id):
    return [f"{document_id}#{index}" for index in range(MAX_DOCUMENT_PASSAGE_COUNT)]


def list_covering_shards(passage_id, shard_count):
    """Return the shard of passage_id among the cluster's first shard_count, and then after each split.

    The first is the jump consistent hash of the XXH3-64 of the passage's document, or else of passage_id.
    """
    match = re.fullmatch(r"(.+)#(0|[1-9][0-9]{0,5})", passage_id, re.DOTALL)
    key = xxhash.xxh3_64_intdigest((match[1] if match and int(match[2]) < 131072 else passage_id).encode())
    routing_hash, shard, next_shard = key, -1, 0
    while next_shard < shard_count:
        shard = next_shard
        key = (key * 2862933555777941757 + 1) % 2**64
        next_shard = int((shard + 1) * (2**31 / ((key >> 33) + 1)))
    shards = [shard]
    for depth in range(MAX_SPLIT_DEPTH):
        shards.append(shard_count + 2 * shards[-1] + (routing_hash >> 63 - depth & 1))
    return shards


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


class TextDistances:
    """The distances between the texts in one space. matrix has their vectors, and get_query(index) a Query."""

    def __init__(self, matrix, get_query):
        self._matrix = matrix
        self._get_query = get_query
        self.compute_score = matrix.compute_score

    def compute_distances(self, query_index):
        return self._matrix.compute_distances(self._get_query(query_index))


def embed_texts(binary, model_path, texts, text_path):
    """Return the TextDistances. `model embed` gives the passages' vectors, because there may be very many."""
    vector_path = model_path.with_suffix(".vectors")
    subprocess.check_output(
        [binary, "model", "embed", "--model", model_path, text_path, "--output", vector_path]
    )
    embedder = Embedder(model_path)
    matrix = embedder.create_matrix(embedder.split_vectors(vector_path.read_bytes()))
    return TextDistances(matrix, cache(lambda index: embedder.embed_queries([texts[index]])[0]))


def fit_models(binary, texts, directory, has_format1_model):
    """Create a model of format 1 or 2, and one of format 3. Return their paths and TextDistances, by space ID."""
    text_path, common_text_path = directory / "texts.jsonl", directory / "common-texts.jsonl"
    lines = [json.dumps({"id": index, "text": text}) + "\n" for index, text in enumerate(texts)]
    text_path.write_text("".join(lines))
    common_text_path.write_text("".join(lines[:COMMON_TEXT_COUNT]))
    model_paths, distances = {}, {}
    for seed in (1, 2):
        model_path = directory / f"{seed}.model"
        if seed == 1:
            (write_format1_model if has_format1_model else write_format2_model)(model_path)
        else:
            subprocess.check_output(
                [binary, "model", "fit", common_text_path, "--output", model_path, "--seed", str(seed)]
            )
        space = json.loads(subprocess.check_output([binary, "model", "inspect", model_path]))["space"]
        model_paths[space] = model_path
        distances[space] = embed_texts(binary, model_path, texts, text_path)
    return model_paths, distances
