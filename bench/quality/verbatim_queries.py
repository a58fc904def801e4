"""Queries for which a passage is relevant if it contains them: legal phrases and party names."""

import re
from collections.abc import Iterable
from pathlib import Path

PHRASES_PATH = Path(__file__).with_name("legal_phrases.txt")
PARTY_NAME = re.compile(r"\b((?:[A-Z][a-z][A-Za-z]* ){0,2}[A-Z][a-z][A-Za-z]*),? (?:Inc|LLC|Ltd|Corp)\b")
MIN_PASSAGE_COUNT = 10
# More frequent matches of PARTY_NAME are words such as "Company".
MAX_PARTY_PASSAGE_COUNT = 1000

# Maps each query to the indexes of the texts that contain it.
Matches = dict[str, list[int]]


def normalize_words(text: str) -> str:
    return " " + " ".join(re.findall(r"\w+", text.lower())) + " "


def find_matches(queries: Iterable[str], texts: list[str], max_passage_count: int) -> Matches:
    normalized_texts = [normalize_words(text) for text in texts]
    matches = {}
    for query in queries:
        words = normalize_words(query)
        indexes = [index for index, text in enumerate(normalized_texts) if words in text]
        if MIN_PASSAGE_COUNT <= len(indexes) <= max_passage_count:
            matches[query] = indexes
    return matches


def match_phrases(texts: list[str]) -> Matches:
    return find_matches(PHRASES_PATH.read_text().splitlines(), texts, len(texts))


def match_party_names(texts: list[str], contract_titles: list[str]) -> Matches:
    """A party is a company that a passage names, and with whose name the title of its contract starts."""
    names = {
        name
        for text, title in zip(texts, contract_titles, strict=True)
        for name in PARTY_NAME.findall(text)
        if re.sub("[^a-z]", "", title.lower()).startswith(name.lower().replace(" ", ""))
    }
    return find_matches(sorted(names), texts, MAX_PARTY_PASSAGE_COUNT)
