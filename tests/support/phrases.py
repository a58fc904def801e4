"""The text conditions of docs/phrases.md, for scripts with spaces."""

import functools
import re
import unicodedata


@functools.cache
def join_words(text):
    letters = "".join(part for part in unicodedata.normalize("NFKD", text) if not unicodedata.combining(part))
    return " ".join(["", *re.findall(r"[^\W_]+", letters.casefold()), ""])


def matches_phrases(text, contains=(), excludes=()):
    words = join_words(text)
    return all(join_words(phrase) in words for phrase in contains) and not any(
        join_words(phrase) in words for phrase in excludes
    )
