"""Highlights and CSV, through the commands and the Python client."""

import codecs
import csv
import io
import json
import subprocess

import pytest
from driftless import Client, write_csv
from support.binary import BINARY
from support.client import encode_json_lines
from support.csv_cells import CELLS

pytestmark = pytest.mark.xdist_group("result_formats")

TIMEOUT_MS = 30_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    passages = [
        {"text": "😀 Société sells it AS-IS.", "page": 3, "clause": "8.10"},
        {"text": "The seller indemnifies the buyer.", "page": 4, "clause": "9(a)"},
    ]
    line = {"id": "sale #1", "passages": passages, "metadata": {"kind": "sale", "text": "scanned"}}
    cluster.client.send_request("POST", "/v1/documents", encode_json_lines([line])).expect_json()
    cluster.client.load_passages(
        [
            {"id": f"cell{index:02}", "text": "Note.", "metadata": {"kind": "cell", "=value": value}}
            for index, (value, _) in enumerate(CELLS)
        ]
    )
    cluster.client.put_passage("long", "é" * 20_000, {"kind": "long"})
    cluster.client.declare_field("kind")
    return cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.urls) as client:
        yield client


def export_csv(cluster, *arguments):
    command = [BINARY, *arguments, "--format", "csv", "--url", cluster.urls[0]]
    return subprocess.run(command, capture_output=True, check=True, timeout=60).stdout


def parse_csv(content):
    assert content.startswith(codecs.BOM_UTF8) and content.endswith(b"\r\n")
    rows = list(csv.reader(io.StringIO(content.decode("utf-8-sig"), newline="")))
    assert {len(row) for row in rows} == {len(rows[0])}
    return [dict(zip(rows[0], row, strict=True)) for row in rows[1:]]


def list_highlighted_words(passage):
    return [passage.text[highlight.start : highlight.end] for highlight in passage.highlights]


def test_row_names_its_contract_clause_and_page(cluster):
    assert parse_csv(export_csv(cluster, "list", "--contains", "as is")) == [
        {
            "id": "sale #1#0",
            "document": "sale #1",
            "clause": "'8.10",
            "page": "3",
            "text": "😀 Société sells it AS-IS.",
            "kind": "sale",
            "metadata.text": "scanned",
        }
    ]


def test_cells_stay_text(cluster):
    rows = parse_csv(export_csv(cluster, "list"))
    assert [row["'=value"] for row in rows if row["kind"] == "cell"] == [cell for _, cell in CELLS]
    assert [row["text"] for row in rows if row["kind"] == "long"] == ["é" * 16_000 + "..."]


def test_calc_shows_each_cell_as_it_is(cluster, tmp_path):
    """The import detects special numbers, as Excel does. The export writes what Calc shows."""
    exported_path = tmp_path / "cells.csv"
    exported_path.write_bytes(export_csv(cluster, "list", "--filter", "kind=cell"))
    command = ["soffice", f"-env:UserInstallation={(tmp_path / 'profile').as_uri()}", "--headless"]
    command += ["--infilter=CSV:44,34,76,1,,1033,false,true", "--convert-to"]
    command += ["csv:Text - txt - csv (StarCalc):44,34,76,1,,1033,false,true,true"]
    subprocess.run([*command, "--outdir", tmp_path / "saved", exported_path], check=True, timeout=120)
    with open(tmp_path / "saved/cells.csv", encoding="utf-8-sig", newline="") as saved_file:
        shown_cells = [row["'=value"] for row in csv.DictReader(saved_file)]
    # Calc writes a boolean in capitals, and keeps one kind of line break.
    assert shown_cells == [
        "TRUE" if row["'=value"] == "true" else row["'=value"].replace("\r\n", "\n")
        for row in parse_csv(exported_path.read_bytes())
    ]


def test_count_has_a_row_for_each_group(cluster):
    assert parse_csv(export_csv(cluster, "count", "--filter", "kind=sale")) == [{"count": "2"}]
    assert parse_csv(export_csv(cluster, "count", "--group-by", "kind")) == [
        {"kind": kind, "count": str(count)}
        for kind, count in (("cell", len(CELLS)), ("sale", 2), ("long", 1))
    ]


def test_python_writes_the_same_file_as_the_command(cluster, client, tmp_path):
    path = tmp_path / "results.csv"
    write_csv(client.list_passages(sort="kind", descending=True), path)
    assert path.read_bytes() == export_csv(cluster, "list", "--sort", "kind", "--descending")
    write_csv(client.search("seller", k=100, timeout_ms=TIMEOUT_MS).hits, path)
    rows = [
        parse_csv(content)
        for content in (path.read_bytes(), export_csv(cluster, "search", "seller", "--k", "100"))
    ]
    assert len(rows[0]) == len(CELLS) + 3
    assert all(
        left | {"score": float(left["score"])} == right | {"score": float(right["score"])}
        for left, right in zip(*rows, strict=True)
    )
    write_csv(client.count_groups("kind"), path)
    assert parse_csv(path.read_bytes())[1] == {"value": "sale", "count": "2"}


def test_list_highlights_the_required_terms(cluster, client):
    conditions = {"match": 'societe AND "as is" AND indemnif! AND NOT rent', "scope": "document"}
    passages = client.list_passages(**conditions, highlight=True)
    assert list(map(list_highlighted_words, passages)) == [["Société", "AS-IS"], ["indemnifies"]]
    assert [passage.highlights for passage in client.list_passages(**conditions)] == [None, None]
    line = cluster.run_command("list", "--contains", "sells", "--highlight").stdout
    assert json.loads(line)["highlights"] == [{"start": 10, "end": 15}]


def test_search_highlights_its_terms_or_else_its_query(cluster, client):
    def search_words(query, **fields):
        return list_highlighted_words(
            client.search(query, k=1, highlight=True, timeout_ms=TIMEOUT_MS, **fields).hits[0]
        )

    assert search_words("the seller and the buyer") == ["seller", "buyer"]
    assert search_words("the seller", match="indemnif! /5 buyer") == ["indemnifies", "buyer"]
    assert cluster.client.search("buyer", k=1, highlight=True, fields=["id"])["hits"] == [
        {"id": "sale #1#1", "highlights": [{"start": 27, "end": 32}]}
    ]
    output = cluster.run_command("search", "sale", "--match", "societe AND is", "--highlight").stdout
    assert "clause 8.10, page 3" in output
    assert "😀 [[Société]] sells it AS-[[IS]]." in output
    assert "highlight" in cluster.client.send_request(
        "POST", "/v1/search", {"query": "a", "highlight": 1}
    ).expect_error(400)


def test_playbook_has_a_row_for_each_hit_of_each_query(cluster, tmp_path):
    searches = [
        {"query": "indemnity", "contains": "buyer"},
        {"query": "warranty", "filter": {"kind": "sale"}},
    ]
    path = tmp_path / "playbook.jsonl"
    path.write_text("".join(json.dumps(search) + "\n" for search in searches))
    rows = parse_csv(export_csv(cluster, "searches", path))
    assert sorted((row["query"], row["document"], row["page"]) for row in rows) == [
        ("indemnity", "sale #1", "4"),
        ("warranty", "sale #1", "3"),
        ("warranty", "sale #1", "4"),
    ]
