#!/usr/bin/env python3
"""Loads each directory's PDF and Word files into a running cluster, and prints how many of their sentences a phrase count finds.

The sentences come from another source than the reader under test: NAME.json with a list of paragraphs, or
else pandoc's reading of NAME.docx, or else the tags of the PDF, which the reader does not use.
"""

import argparse
import http.client
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

MIN_WORD_COUNT = 8
MAX_SENTENCE_BYTES = 1000
INLINE_TAGS = {"Span", "Link", "Reference", "Em", "Strong", "Code", "Quote", "NonStruct", "Object", "Annot"}


def join_inlines(node: Any) -> str:
    if isinstance(node, list):
        return "".join(map(join_inlines, node))
    if not isinstance(node, dict) or node["t"] in ("Note", "Image"):
        return ""
    if node["t"] in ("Superscript", "Math", "Code"):
        return "\0"  # How it joins its neighbors is a convention.
    return str(node["c"]) if node["t"] == "Str" else join_inlines(node["c"]) if "c" in node else " "


def find_paragraphs(node: Any) -> Iterator[str]:
    if isinstance(node, dict) and node.get("t") in ("Para", "Plain", "Header"):
        yield join_inlines(node["c"])
    for child in node.values() if isinstance(node, dict) else node if isinstance(node, list) else []:
        yield from find_paragraphs(child)


def read_tagged_paragraphs(path: Path) -> list[str]:
    lines = (
        subprocess.run(["pdfinfo", "-struct-text", path], capture_output=True)
        .stdout.decode(errors="replace")
        .splitlines()
    )
    if b"Chrome/" in subprocess.run(["pdfinfo", path], capture_output=True).stdout:
        return []  # Its tags join the last word of each line to the next one.
    pieces = []
    for line in map(str.strip, lines):
        if line.startswith('"'):
            pieces.append(line[1:-1])
        elif re.match(r"[A-Za-z]", line) and re.split(r"\W", line)[0] not in INLINE_TAGS:
            pieces.append("\n")
    return "".join(pieces).split("\n")


def read_sentences(path: Path) -> list[str]:
    if path.with_suffix(".json").exists():
        paragraphs = json.loads(path.with_suffix(".json").read_text())
    elif path.with_suffix(".docx").exists():
        paragraphs = find_paragraphs(
            json.loads(subprocess.check_output(["pandoc", "-t", "json", path.with_suffix(".docx")]))["blocks"]
        )
    else:
        paragraphs = read_tagged_paragraphs(path)
    sentences = [
        sentence
        for paragraph in paragraphs
        for sentence in re.split(r"(?<=[.!?])\s+(?=\W?[^\Wa-zа-я\d])|\0", paragraph)
    ]
    return sorted(
        {
            sentence
            for sentence in sentences
            if len(re.findall(r"\w\w+", sentence)) >= MIN_WORD_COUNT
            and len(sentence.encode()) <= MAX_SENTENCE_BYTES
        }
    )


def is_found(connection: http.client.HTTPConnection, document_id: str, sentence: str) -> bool:
    # Without these symbols and its capitals, a sentence holds nothing that resembles an operator.
    phrase = re.sub(r"[!?*/&\"]", " ", sentence).lower()
    connection.request(
        "POST", "/v1/count", json.dumps({"contains": [phrase], "filter": {"document": document_id}})
    )
    response = connection.getresponse()
    body = json.load(response)
    if response.status != 200:
        raise RuntimeError(f"count failed for {phrase!r}: {body}")
    return bool(body["count"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="driftless")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("--extension", choices=["pdf", "docx"], default="pdf")
    parser.add_argument("--print-missed", action="store_true")
    parser.add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    for directory in arguments.directories:
        paths = sorted(directory.resolve().glob(f"*.{arguments.extension}"))
        sentences_by_path = {path: sentences for path in paths if (sentences := read_sentences(path))}
        # A refused file counts with all its sentences as missed.
        subprocess.run(
            [
                arguments.binary,
                "load",
                "--url",
                f"http://127.0.0.1:{arguments.port}",
                "--documents",
                *sentences_by_path,
            ],
            check=False,
            stdout=sys.stderr,
        )
        connection = http.client.HTTPConnection("127.0.0.1", arguments.port)
        missed = [
            (path.name, sentence)
            for path, sentences in sentences_by_path.items()
            for sentence in sentences
            if not is_found(connection, str(path), sentence)
        ]
        summary = {
            "directory": str(directory),
            "file_count": len(sentences_by_path),
            "sentence_count": sum(map(len, sentences_by_path.values())),
            "missed_count": len(missed),
        }
        print(
            json.dumps(summary | ({"missed": missed} if arguments.print_missed else {}), ensure_ascii=False),
            flush=True,
        )


if __name__ == "__main__":
    main()
