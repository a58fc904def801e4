"""The characters and tokens of docs/internals/model-specification.md, found by regular expressions."""

import re
from typing import NamedTuple

SEPARATOR, WORD, UNSPACED = range(3)
CHARACTER_COUNT = 262144
OPTIONAL_HYPHEN = "\x1f"
# U+0001 and U+0002 enclose each unspaced character.
PHRASE_DELIMITERS = ',().;:!?"\x01\x02'

LETTER = r"[a-z\x80-\U0010ffff]"
WORD_CHARACTER = r"[0-9a-z\x80-\U0010ffff]"
DECIMAL_COMMA = r",[0-9]{1,2}(?![0-9])"
RUN = re.compile(f"{WORD_CHARACTER}+")
SINGLE_LETTERS = re.compile(
    rf"[a-z](?:(?:\.[a-z](?!{WORD_CHARACTER}))+|(?: [a-z](?!{WORD_CHARACTER})){{3,}})"
)
LEADING_DIGITS = re.compile(r"(?<![0-9])[1-9][0-9]{0,2}$")
DIGIT_GROUPS = re.compile(r"(?=([,'. ]))(?:\1[0-9]{3}(?![0-9])){1,5}")
DOTTED_PART = re.compile(rf"(?<=[0-9])([.,][0-9]+)({WORD_CHARACTER}*)")
COMPOUND_JOINER = re.compile(
    rf"(?:[-_]|\)\(|(?<=[0-9])\()(?={WORD_CHARACTER})"
    rf"|(?<={LETTER})- {{1,48}}(?={LETTER})"
    rf"|(?={LETTER})"
    r"|(?<=[0-9])[/:](?=[0-9])"
)


class Token(NamedTuple):
    spelling: str
    starts_phrase: bool
    parts: tuple = ()
    is_unspaced: bool = False


class CharacterMap(dict):
    """A str.translate() table that applies a bundle's character table."""

    def __init__(self, characters, replacements):
        self._characters = characters
        self._replacements = replacements

    def __missing__(self, code_point):
        self[code_point] = "".join(self._format_character(*result) for result in self._classify(code_point))
        return self[code_point]

    def normalize_text(self, text):
        pieces = re.split(r"([ \t\n\v\f\r]+)", text)
        pieces = [piece.translate(self) for piece in pieces]
        for index in range(1, len(pieces), 2):
            if pieces[index - 1].endswith(OPTIONAL_HYPHEN):
                pieces[index] = ""
        return f" {''.join(pieces)} ".replace(OPTIONAL_HYPHEN, "")

    @staticmethod
    def _format_character(code_point, character_class):
        character = chr(code_point)
        if character_class == SEPARATOR:
            return character if OPTIONAL_HYPHEN <= character < "\x80" else " "
        return character if character_class == WORD else f"\x01{character}\x02"

    def _classify(self, code_point):
        if 32 <= code_point < 128:
            character = chr(code_point)
            return [(ord(character.lower()), WORD if character.isalnum() else SEPARATOR)]
        entry = int(self._characters[code_point]) if code_point < CHARACTER_COUNT else SEPARATOR
        if entry & 3 != 3:
            return [(32 if entry & 3 == SEPARATOR else code_point, entry & 3)]
        replacements = self._replacements[entry >> 8 :][: (entry >> 2) & 63].tolist()
        return [(replacement >> 8, replacement & 3) for replacement in replacements]


def truncate_word(word, max_length):
    return word if max_length == 0 or "0" <= word[-1] <= "9" else word[:max_length]


def find_stem(word, stem_length):
    return truncate_word(re.sub(rb"^([^0-9]{3,})[0-9]{1,2}$", rb"\1", word.encode()).decode(), stem_length)


def is_amount(groups):
    separator, rest = groups[1], groups.string[groups.end() : groups.end() + 4]
    if separator in ",'" or (separator == "." and len(groups[0]) > 4):
        return True
    return (groups[0].endswith("000") and rest[0] != "%") or re.match(DECIMAL_COMMA, rest)


def read_word(text, start):
    """Return the word at text[start] and its end."""
    if letters := SINGLE_LETTERS.match(text, start):
        return letters[0][::2], letters.end()
    word = RUN.match(text, start)[0]
    end = start + len(word)
    if not "0" <= word[-1] <= "9":
        return word, end
    if LEADING_DIGITS.search(word) and (groups := DIGIT_GROUPS.match(text, end)) and is_amount(groups):
        groups_end = RUN.match(text, groups.end() - 1).end()
        word, end = word + text[end:groups_end].replace(groups[1], ""), groups_end
    parts = ""
    while part := DOTTED_PART.match(text, end + len(parts)):
        if part[1][0] == "," and (parts or len(part[1]) > 3):
            break
        parts += part[1] if re.match(rb"[^0-9]{4}", part[2].encode()) else part[0]
    return word + ("" if parts[1:] == "00" else parts.replace(",", ".")), end + len(parts)


def split_tokens(text, joins_runs):
    """Yield the Tokens of a result of CharacterMap.normalize_text()."""
    end = 0
    while run := RUN.search(text, end):
        start = run.start()
        starts_phrase = text[end] in PHRASE_DELIMITERS or text[start - 1] in PHRASE_DELIMITERS
        parts, end = [run[0]], run.end()
        if text[end] == "\x02":
            if text[start - 2] == "\x02":
                yield Token(text[start - 3] + run[0], True, is_unspaced=True)
        elif joins_runs and (text[end] != " " or len(run[0]) == 1 or text[end - 1] <= "9"):
            parts[0], end = read_word(text, start)
            while joiner := COMPOUND_JOINER.match(text, end):
                part, end = read_word(text, joiner.end())
                parts.append(part)
        if len(parts) == 1:
            yield Token(parts[0], starts_phrase, is_unspaced=text[end] == "\x02")
        else:
            joined = re.sub(r"(?<![0-9])-|-(?![0-9])", "", "-".join(parts))
            yield Token(joined, starts_phrase, tuple(parts))
