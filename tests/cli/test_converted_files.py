"""Phrases are found in PDF and Word files that the walk-through's own commands have converted."""

import re
import subprocess
import textwrap
from pathlib import Path

import pytest
from support.pdf import write_pdf

WALKTHROUGH_PATH = Path(__file__).parents[2] / "docs/walkthrough.md"


@pytest.fixture
def input_directory(tmp_path):
    (tmp_path / "room").mkdir()
    return tmp_path / "room"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1, etcd_members=1)


def convert_and_load(cluster, input_directory, command_prefix="find room"):
    commands = re.search(rf"```sh\n({command_prefix}.*?)```", WALKTHROUGH_PATH.read_text(), re.DOTALL)[1]
    subprocess.run(["sh", "-ec", commands], cwd=input_directory.parent, check=True)
    cluster.run_command("load", "--documents", "room", cwd=input_directory.parent)


def count_phrase(cluster, phrase):
    return int(cluster.run_command("count", "--contains", phrase).stdout)


def write_docx(path, html):
    subprocess.run(["pandoc", "-f", "html", "-t", "docx", "-o", path], input=html, text=True, check=True)


def make_page(lines, line_height=14, x=72):
    return [(x, 700 - line_height * index, line) for index, line in enumerate(lines)]


def test_every_original_gets_its_own_text_file(cluster, input_directory):
    names = ["supply.pdf", "supply.docx", "OLD LEASE.PDF", "OLD LEASE.DOCX"]
    for name in names:
        if name.lower().endswith(".pdf"):
            write_pdf(input_directory / name, [make_page([f"The text of {name}."])])
        else:
            write_docx(input_directory / name, f"The text of {name}.")
    convert_and_load(cluster, input_directory)
    assert [name for name in names if count_phrase(cluster, name) != 1] == []


@pytest.mark.parametrize("second_paragraph", ["", "<p>It excludes a merger.</p>"])
def test_sentences_of_a_word_table_stay_whole(cluster, input_directory, second_paragraph):
    sentences = [f"Event {index} is a sale of the assets or a change of control." for index in range(60)]
    rows = "".join(
        f"<tr><td>Mandatory Prepayment Event</td><td><p>{' '.join(cell)}</p>{second_paragraph}</td></tr>"
        for cell in (sentences[:2], sentences[2:5], sentences[5:])
    )
    write_docx(input_directory / "loan.docx", f"<table><col width=25%><col width=75%>{rows}</table>")
    convert_and_load(cluster, input_directory)
    assert [sentence for sentence in sentences if count_phrase(cluster, sentence) != 1] == []
    assert not any("-" * 100 in passage["text"] for passage in cluster.client.list_passages())


def test_word_ordinals_and_footnotes_interrupt_no_phrase(cluster, input_directory):
    markdown = "On the 1^st^ day of a *Material Adverse^[As defined below.] Effect*, it pays 2^n^ of lot[7]."
    subprocess.run(["pandoc", "-o", input_directory / "loan.docx"], input=markdown, text=True, check=True)
    convert_and_load(cluster, input_directory)
    phrases = ["1st day", "material adverse effect", "as defined below", "2 n of lot 7"]
    assert [phrase for phrase in phrases if count_phrase(cluster, phrase) != 1] == []


def test_other_superscripts_are_not_joined_to_their_words(cluster, input_directory):
    markdown = "Glumetza^TM^, B12^tm^ and Eurocinema^SM^ revert on the 2^ND^ Change of Control^ii^."
    subprocess.run(["pandoc", "-o", input_directory / "marks.docx"], input=markdown, text=True, check=True)
    convert_and_load(cluster, input_directory)
    phrases = ["Glumetza", "B12", "Eurocinema", "2nd change of control"]
    assert [phrase for phrase in phrases if count_phrase(cluster, phrase) != 1] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pdftotext joins the mark to the word")
def test_phrase_is_found_before_a_footnote_mark_in_a_pdf(cluster, input_directory):
    (input_directory / "loan.pdf.txt").write_text(
        "It ends on a Change of Control1 of the Buyer.\n\n1 As defined.\n\f"
    )
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, "change of control") == 1


def test_phrase_is_found_in_a_pdf_with_two_columns(cluster, input_directory):
    left = ["The Customer may terminate on a change of", "control of the Supplier."]
    right = ["The fees are payable within thirty", "days after the invoice."]
    write_pdf(input_directory / "terms.pdf", [make_page(left) + make_page(right, x=340)])
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, "change of control") == 1


def make_sentence(name, event_count):
    events = ", ".join(f"a change of control of company {index}" for index in range(event_count))
    return f"The {name} may terminate this agreement after {events}."


def wrap_clauses(clauses):
    return [line for clause in clauses for line in [*textwrap.wrap(clause, 44), ""]]


def write_clauses_in_columns(path):
    clauses = [f"1.{index} {make_sentence('Buyer', 5 + index * 7 % 11)}" for index in range(1, 22)]
    lines = wrap_clauses(clauses)
    pages = [
        [
            *make_page(lines[start : start + 44]),
            *make_page(lines[start + 44 : start + 88], x=340),
            (72, 40, "Confidential"),
        ]
        for start in range(0, len(lines), 88)
    ]
    write_pdf(path, pages)
    return clauses


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pdftotext -layout interleaves the columns")
def test_phrases_are_found_in_full_pdf_pages_with_two_columns(cluster, input_directory):
    clauses = write_clauses_in_columns(input_directory / "terms.pdf")
    convert_and_load(cluster, input_directory)
    assert [clause for clause in clauses if count_phrase(cluster, clause) != 1] == []


def test_phrases_are_found_in_pdf_columns_after_the_raw_conversion(cluster, input_directory):
    clauses = write_clauses_in_columns(input_directory / "terms.pdf")
    convert_and_load(cluster, input_directory)
    convert_and_load(cluster, input_directory, command_prefix="pdftotext -raw")
    assert [clause for clause in clauses if count_phrase(cluster, clause) != 1] == []


def load_table(cluster, input_directory, rows, page_line_count):
    left, right = [], []
    for row in rows:
        cells = [wrap_clauses(cell.splitlines()) for cell in row]
        for column, cell in zip((left, right), cells, strict=True):
            column.extend(cell + [""] * (max(map(len, cells)) - len(cell)))
    pages = [
        make_page(left[start : start + page_line_count])
        + make_page(right[start : start + page_line_count], x=340)
        for start in range(0, len(left), page_line_count)
    ]
    write_pdf(input_directory / "table.pdf", pages)
    convert_and_load(cluster, input_directory)


def test_pdf_table_keeps_its_rows_and_matches_phrases_within_its_cells(cluster, input_directory):
    rows = [
        (make_sentence(f"Buyer{index}", 2 + index % 3), make_sentence(f"Seller{index}", 3))
        for index in range(7)
    ]
    load_table(cluster, input_directory, rows, page_line_count=46)
    for row in rows:
        assert cluster.client.count_passages(contains=list(row)) == 1


def test_pdf_table_with_several_paragraphs_in_a_cell_keeps_its_rows(cluster, input_directory):
    def make_cell(name, event_counts):
        return "\n".join(make_sentence(name, event_count) for event_count in event_counts)

    names = [(f"Buyer{index}", f"Seller{index}") for index in range(8)]
    rows = [(make_cell(buyer, [1, 4, 4]), make_cell(seller, [4, 4, 1])) for buyer, seller in names]
    row_line_count = max(len(wrap_clauses(cell.splitlines())) for cell in rows[0])
    load_table(cluster, input_directory, rows, page_line_count=2 * row_line_count)
    stored_text = cluster.run_command("document", "room/table.pdf.txt", "--text").stdout
    assert stored_text.split() == (input_directory / "table.pdf.txt").read_text().split()
    assert [row for row in names if cluster.client.count_passages(contains=list(row)) == 0] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the passage is cut between the lines of a row")
def test_phrase_is_found_in_a_table_row_that_exceeds_a_passage(cluster, input_directory):
    row = (make_sentence("Buyer", 30), make_sentence("Seller", 30))
    load_table(cluster, input_directory, [row], page_line_count=46)
    assert count_phrase(cluster, row[0]) == 1


@pytest.mark.parametrize("convert_case", [str, str.upper])
def test_double_spaced_sentence_stays_whole(cluster, input_directory, convert_case):
    lines = [
        "12.3 The Customer may terminate this Agreement at once by giving",
        "notice to the Supplier, and without any liability for the fees that",
        "would otherwise have fallen due, at any time within ninety days",
        "after the date on which the Supplier has undergone a Change of",
        "Control without the prior written consent of the Customer's parent",
        "(which shall not be withheld or delayed) as is required by Section",
        "8.2 Consents and the form of request that is attached hereto under",
        "Exhibit A.",
    ]
    all_lines = [*lines, "12.4 The Supplier shall return all data.", "Schedule B", "The fees are fixed."]
    write_pdf(input_directory / "supply.pdf", [make_page(map(convert_case, all_lines), line_height=27.6)])
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, " ".join(lines)) == 1
    assert len(cluster.client.list_passages()) == 3


@pytest.mark.parametrize(
    ("before", "after"), [("a change of", "control"), ("a Change of", "Control"), ("Section", "8.2 Sales")]
)
def test_table_row_stays_whole_at_a_page_break(cluster, input_directory, before, after):
    rows_by_page = [
        [
            (700, '"Affiliate"', "means any entity that controls a party or is controlled by it;"),
            (670, '"Business Day"', "means a day on which banks are open in London;"),
            (640, '"Exit Event"', "means a listing, a sale of all or most of the assets of the"),
            (626, "", f"Company, or any other transaction that triggers {before}"),
        ],
        [
            (700, "", f"{after} of the Company or of any of its holding companies;"),
            (670, '"Group Company"', "means the Company and each of its subsidiaries."),
        ],
    ]
    pages = [
        [cell for y, term, text in rows for cell in ((72, y, term), (220, y, text))]
        + [(280, 40, f"Page {number} of 2")]
        for number, rows in enumerate(rows_by_page, 1)
    ]
    write_pdf(input_directory / "loan.pdf", pages)
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, f"{before} {after}") == 1


@pytest.mark.parametrize(
    "last_line",
    ["EXHIBIT C TO THIS AGREEMENT.", "SECTION 4.2 HEREOF.", "SCHEDULE 1.", "ARTICLE 5. The fees are fixed."],
)
def test_double_spaced_uppercase_clause_stays_whole_before_a_reference(cluster, input_directory, last_line):
    lines = [
        "9.1 THE SUPPLIER DISCLAIMS ALL WARRANTIES, WHETHER EXPRESS",
        "OR IMPLIED, INCLUDING THOSE OF MERCHANTABILITY AND OF FITNESS",
        "FOR A PARTICULAR PURPOSE, AND ITS TOTAL LIABILITY FOR ALL CLAIMS",
        "OF THE CUSTOMER SHALL NOT EXCEED THE AMOUNTS SET FORTH ON",
        last_line,
    ]
    page = make_page([*lines, "9.2 NO WARRANTY IS GIVEN."], line_height=27.6)
    write_pdf(input_directory / "supply.pdf", [page])
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, " ".join(lines)) == 1
    assert len(cluster.client.list_passages()) == 2


@pytest.mark.parametrize("reference", ["SECTION", "SECTIONS 7.1 AND"])
def test_uppercase_clause_stays_whole_at_a_reference(cluster, input_directory, reference):
    lines = [
        "9.4 NEITHER PARTY SHALL BE LIABLE TO THE OTHER FOR ANY",
        "INDIRECT OR CONSEQUENTIAL DAMAGES, EXCEPT FOR ITS",
        f"OBLIGATIONS OF INDEMNITY UNDER {reference}",
        "8.2 AND ITS BREACH OF CONFIDENTIALITY.",
    ]
    write_pdf(input_directory / "supply.pdf", [make_page([*lines, "9.5 NO WARRANTY IS GIVEN."])])
    convert_and_load(cluster, input_directory)
    assert count_phrase(cluster, " ".join(lines)) == 1
    assert len(cluster.client.list_passages()) == 2
