"""Queries for which a passage is relevant if it contains them: legal phrases and party names."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

PHRASES_PATH = Path(__file__).with_name("legal_phrases.txt")
DEFINED_TERM = re.compile(r'["“]((?:[A-Z][a-z]+ ){1,3}[A-Z][a-z]+)["”]')
WORD_TRIGRAM = re.compile(r"(?=\b([a-z]{5,} [a-z]+ [a-z]{5,})\b)")
PARTY_NAME = re.compile(r"\b((?:[A-Z][a-z][A-Za-z]* ){0,2}[A-Z][a-z][A-Za-z]*),? (?:Inc|LLC|Ltd|Corp)\b")
# As in: between Acme Holdings, Inc., a Delaware corporation ("Acme")
FULL_PARTY_NAME = re.compile(
    r"((?:[A-Z][\w&-]+ ){0,4}[A-Z][\w&-]+(?:, (?:Inc|INC|LLC|Ltd))?)\.?, an? [A-Z][a-z]+ (?:corporation|limited)"
)
SHORT_PARTY_NAME = re.compile(r'(?:corporation|company|Inc\.|LLC|Ltd\.),? \(["“]([A-Z][\w& -]+)["”]\)')
MIN_PASSAGE_COUNT = 10
FREQUENT_PHRASE_COUNT = 100
# Names that are in more contracts are mostly words such as "Holdings", "Trust Company" or "Licensee".
MAX_PARTY_CONTRACT_COUNT = 3

NEGATED_VERBS = (
    "affect amend apply assign constitute disclose engage enter exceed include limit make modify pay permit "
    "provide require result sell solicit sublicense take terminate transfer use"
)

# Maps each query to the indexes of the texts that contain it.
Matches = dict[str, list[int]]


def normalize_words(text: str) -> str:
    return " " + " ".join(re.findall(r"\w+", text.lower())) + " "


class PhraseIndex:
    def __init__(self, texts: list[str]) -> None:
        self.texts = [normalize_words(text) for text in texts]
        self.postings: dict[str, list[int]] = defaultdict(list)
        for index, text in enumerate(self.texts):
            for word in set(text.split()):
                self.postings[word].append(index)

    def find_matches(self, queries: Iterable[str]) -> Matches:
        """Omits the queries that fewer than MIN_PASSAGE_COUNT texts contain."""
        matches = {}
        for words, query in {normalize_words(query): query for query in queries}.items():
            candidates = min((self.postings[word] for word in words.split()), key=len)
            indexes = [index for index in candidates if words in self.texts[index]]
            if len(indexes) >= MIN_PASSAGE_COUNT:
                matches[query] = indexes
        return matches


def list_by_frequency(pattern: re.Pattern[str], texts: list[str], limit: int | None = None) -> list[str]:
    counts = Counter(match for text in texts for match in pattern.findall(text))
    return [match for match, _ in counts.most_common(limit)]


def match_query_sets(texts: list[str], contracts: list[str]) -> Iterator[tuple[str, Matches]]:
    """Yields each set with its name. contracts[i] is the contract that texts[i] is from."""
    phrase_index = PhraseIndex(texts)

    def match_rare_names(pattern: re.Pattern[str]) -> Matches:
        return {
            name: indexes
            for name, indexes in phrase_index.find_matches(list_by_frequency(pattern, texts)).items()
            if len({contracts[index] for index in indexes}) <= MAX_PARTY_CONTRACT_COUNT
        }

    yield "Legal phrases", phrase_index.find_matches(PHRASES_PATH.read_text().splitlines())
    for name, pattern in (("Defined terms", DEFINED_TERM), ("Word trigrams", WORD_TRIGRAM)):
        yield name, phrase_index.find_matches(list_by_frequency(pattern, texts, FREQUENT_PHRASE_COUNT))
    yield (
        "Verbs with and without not",
        phrase_index.find_matches(
            f"{modal} {verb}"
            for modal in ("may", "may not", "shall", "shall not")
            for verb in NEGATED_VERBS.split()
        ),
    )
    yield "Party names", match_rare_names(PARTY_NAME)
    yield "Party names, short", match_rare_names(SHORT_PARTY_NAME)
    for name, pattern in (("Party names, full", FULL_PARTY_NAME), ("Party names, unfiltered", PARTY_NAME)):
        yield name, phrase_index.find_matches(list_by_frequency(pattern, texts))
