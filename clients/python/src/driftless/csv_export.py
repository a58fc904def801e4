"""Writes results in the form of `driftless --format csv`, which Excel opens without running or changing a cell."""

import os
import re
from collections.abc import Iterable

from driftless.json_codec import format_value
from driftless.models import Group, Hit, ListedPassage

# Excel continues a cell of over 32,767 characters in further rows, without its quotes.
MAX_CELL_BYTES = 32_000
MAX_DOCUMENT_PASSAGE_COUNT = 2**17
PASSAGE_ID_PATTERN = re.compile(r"(.+)#(0|[1-9][0-9]*)", re.DOTALL)
FORMULA_PATTERN = re.compile(r"[\t\r]|[ \t\r\n]*[=+\-@]")
# Digits, punctuation and the words of a date or a time.
NUMBER_PATTERN = re.compile(
    r"(?=.{1,512}\Z)(?=.*\d)(?:[\d.,\-+/:()%$ €£¥]|\d[et](?=[-+\d])|(?:"
    r"jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|"
    r"nov(?:ember)?|dec(?:ember)?|(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?|[ap]m| [ap]"
    r")(?![a-z]))+",
    re.IGNORECASE | re.ASCII,
)
# A spreadsheet keeps 15 digits. Below 10^12, it rounds only after the third decimal.
ROUNDED_NUMBER_PATTERN = re.compile(r"-?(?=\d{13})\d(\.?\d){15}")
UNCHANGED_NUMBER_PATTERN = re.compile(r"(0|[1-9]\d{0,10})(\.\d{0,3}[1-9])?|\d+(\.\d+){2,}|\d{4}-\d\d-\d\d")


def format_cell(value: object) -> str:
    elements = value if isinstance(value, list | tuple) else [value]
    text = "; ".join(
        each if isinstance(each, str) else format_value(each) for each in elements if each is not None
    )
    is_number = isinstance(value, int | float) and not isinstance(value, bool)
    if not text or (is_number and not ROUNDED_NUMBER_PATTERN.match(text)):
        return text
    if len(text.encode()) > MAX_CELL_BYTES:
        text = text.encode()[:MAX_CELL_BYTES].decode(errors="ignore") + "..."
    # A spreadsheet reads a no-break space like a space.
    spaced_text = text.replace("\u00a0", " ").replace("\u202f", " ")
    if (
        FORMULA_PATTERN.match(spaced_text)
        or (NUMBER_PATTERN.fullmatch(spaced_text) and not UNCHANGED_NUMBER_PATTERN.fullmatch(spaced_text))
        or (isinstance(value, str) and spaced_text.strip().lower() in ("true", "false"))
    ):
        text = "'" + text
    return '"' + text.replace('"', '""') + '"'


def list_cells(result: Hit | ListedPassage | Group) -> dict[str, object]:
    """Returns the values by column."""
    if isinstance(result, Group):
        return {"value": result.value, "count": result.count}
    metadata = dict(result.metadata or {})
    document: object = metadata.pop("document", None)
    if (location := PASSAGE_ID_PATTERN.fullmatch(result.id)) and int(
        location[2]
    ) < MAX_DOCUMENT_PASSAGE_COUNT:
        document = location[1]
    cells = {"id": result.id, "document": document, "clause": result.clause, "page": result.page}
    cells |= (
        {"score": result.score, "text": result.text} if isinstance(result, Hit) else {"text": result.text}
    )
    return cells | {
        f"metadata.{field}" if field in cells else field: value for field, value in metadata.items()
    }


def write_csv(results: Iterable[Hit | ListedPassage | Group], path: str | os.PathLike[str]) -> None:
    """Takes the hits of a search, or the result of list_passages or count_groups."""
    rows = [list_cells(result) for result in results]
    columns = list(dict.fromkeys(column for row in rows for column in row))
    with open(path, "w", encoding="utf-8-sig", newline="") as file:
        file.write(",".join(map(format_cell, columns)) + "\r\n")
        file.writelines(",".join(format_cell(row.get(column)) for column in columns) + "\r\n" for row in rows)
