#!/usr/bin/env python3
"""Prints passages with Chromium as PDF files with columns and with tables, for measure_sentences.py.

Each NAME.pdf gets a NAME.json with its paragraphs. The layouts are drawn at random from the seed. Install
fonts for all scripts of the passages, such as fonts-liberation, fonts-crosextra-carlito and fonts-wqy-microhei.
"""

import argparse
import gzip
import html
import json
import os
import random
import subprocess
import tempfile
from pathlib import Path

PARAGRAPH_COUNT = 180
FILE_COUNT = 10  # Of each kind.


def make_style(generator: random.Random) -> str:
    font = generator.choice(["Liberation Serif", "Liberation Sans", "DejaVu Sans", "Carlito"])
    return (
        f"@page {{size: {generator.choice(['A4', 'letter'])}; margin: {generator.randint(14, 28)}mm;"
        "@top-left {content: 'Supply Agreement'; font-size: 8pt}"
        "@bottom-center {content: 'Page ' counter(page) ' of ' counter(pages); font-size: 8pt}}"
        f"body {{font: {generator.randint(8, 10)}pt/{generator.choice([1.1, 1.25, 1.5])} '{font}';"
        f"text-align: {generator.choice(['left', 'justify'])}; overflow-wrap: anywhere}}"
        f"p {{margin: 0 0 {generator.choice([0, 4, 8])}pt}}"
    )


def make_columns(generator: random.Random, paragraphs: list[str]) -> str:
    style = f"columns: {generator.choice([2, 2, 3])}; column-gap: {generator.randint(4, 12)}mm"
    return f'<h1>General Terms</h1><div style="{style}">{"".join(paragraphs)}</div>'


def make_table(generator: random.Random, paragraphs: list[str]) -> str:
    widths = generator.choice([[50, 50], [50, 50], [35, 65], [33, 33, 34]])
    cell_style = (
        f"padding: {generator.randint(3, 8)}pt; vertical-align: {generator.choice(['top', 'top', 'middle'])}"
    )
    header = "".join(
        f'<th style="width: {width}%">Version {index}</th>' for index, width in enumerate(widths)
    )
    rows = []
    while paragraphs:
        cells = []
        for _ in widths:
            count = generator.choice([1, 1, 1, 2])
            cells.append(f'<td style="{cell_style}">{"".join(paragraphs[:count])}</td>')
            paragraphs = paragraphs[count:]
        rows.append(f"<tr>{''.join(cells)}</tr>")
    head = f"<thead><tr>{header}</tr></thead>" if generator.random() < 0.5 else f"<tr>{header}</tr>"
    return f'<table border="1" style="table-layout: fixed; width: 100%; border-collapse: collapse">{head}{"".join(rows)}</table>'


def print_pdf(page: str, output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        source_path = Path(directory, "page.html")
        source_path.write_text(page)
        flags = [
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-pdf-header-footer",
        ]
        flags += ["--no-sandbox"] if os.geteuid() == 0 else []
        subprocess.run(
            [
                "chromium",
                *flags,
                f"--user-data-dir={directory}",
                f"--print-to-pdf={output_path}",
                source_path,
            ],
            check=True,
            capture_output=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("passage_paths", type=Path, nargs="+", help="gzipped JSON Lines")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    corpora = [
        [json.loads(line)["text"] for line in gzip.decompress(path.read_bytes()).splitlines()]
        for path in arguments.passage_paths
    ]
    for kind, make_body in (("columns", make_columns), ("tables", make_table)):
        (arguments.output_directory / kind).mkdir(parents=True, exist_ok=True)
        for index in range(FILE_COUNT):
            texts = corpora[index % len(corpora)]
            start = generator.randrange(len(texts) - PARAGRAPH_COUNT)
            texts = texts[start : start + PARAGRAPH_COUNT]
            body = make_body(generator, [f"<p>{html.escape(text)}</p>" for text in texts])
            path = arguments.output_directory / kind / f"{index}.pdf"
            print_pdf(
                f'<!doctype html><meta charset="utf-8"><style>{make_style(generator)}</style>{body}', path
            )
            path.with_suffix(".json").write_text(json.dumps(texts))


if __name__ == "__main__":
    main()
