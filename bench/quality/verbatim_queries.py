"""Queries for which a passage is relevant if it contains them: legal phrases and party names."""

import re
from collections.abc import Iterable
from pathlib import Path

PHRASES_PATH = Path(__file__).with_name("legal_phrases.txt")
PARTY_NAME = re.compile(r"\b((?:[A-Z][a-z][A-Za-z]* ){0,2}[A-Z][a-z][A-Za-z]*),? (?:Inc|LLC|Ltd|Corp)\b")
MIN_PASSAGE_COUNT = 10
# Matches of PARTY_NAME that are in more contracts are mostly words such as "Holdings" or "Trust Company".
MAX_PARTY_CONTRACT_COUNT = 3

# Maps each query to the indexes of the texts that contain it.
Matches = dict[str, list[int]]


def normalize_words(text: str) -> str:
    return " " + " ".join(re.findall(r"\w+", text.lower())) + " "


def find_matches(queries: Iterable[str], texts: list[str]) -> Matches:
    normalized_texts = [normalize_words(text) for text in texts]
    matches = {}
    for query in queries:
        words = normalize_words(query)
        indexes = [index for index, text in enumerate(normalized_texts) if words in text]
        if len(indexes) >= MIN_PASSAGE_COUNT:
            matches[query] = indexes
    return matches


def match_phrases(texts: list[str]) -> Matches:
    return find_matches(PHRASES_PATH.read_text().splitlines(), texts)


def match_party_names(texts: list[str], contracts: list[str]) -> Matches:
    """contracts[i] is the contract that texts[i] is from."""
    names = sorted({name for text in texts for name in PARTY_NAME.findall(text)})
    return {
        name: indexes
        for name, indexes in find_matches(names, texts).items()
        if len({contracts[index] for index in indexes}) <= MAX_PARTY_CONTRACT_COUNT
    }
