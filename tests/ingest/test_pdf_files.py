"""A PDF is stored in reading order, so that a phrase count finds its sentences and no others."""

import os
import textwrap
import zlib

import pytest
from support.pdf import make_page, make_scan, write_pdf

pytestmark = pytest.mark.xdist_group("pdf_files")

FILLER = "The supplier shall keep complete records of each delivery that it makes under this agreement."
SENTENCE_START = "The buyer may terminate this agreement by written notice at any time after a change of"


@pytest.fixture
def load_pages(load_file, tmp_path):
    def load(pages):
        write_pdf(tmp_path / "contract.PDF", pages)
        return load_file(tmp_path / "contract.PDF")

    return load


def make_sentence(name, event_count):
    events = ", ".join(f"a change of control of company {index}" for index in range(event_count))
    return f"The {name} may terminate this agreement after {events}."


def wrap_paragraphs(paragraphs):
    return [line for paragraph in paragraphs for line in [*textwrap.wrap(paragraph, 44), ""]]


def make_full_page(name, last_lines, first_lines=()):
    """Its text ends an inch above the bottom."""
    filler_count = 45 - len(first_lines) - len(last_lines)
    return make_page(
        [
            *first_lines,
            *(FILLER.replace("each", f"{name} {index}") for index in range(filler_count)),
            *last_lines,
        ]
    )


def make_table_pages(rows, page_line_count, header=None):
    """Draws cell by cell, as word processors do."""
    pages = {}
    first_index = 0
    for row in rows:
        cells = [wrap_paragraphs(cell.splitlines()) for cell in row]
        for x, cell in zip((72, 340), cells, strict=True):
            for index, line in enumerate(cell, first_index):
                first_texts = [(72, 720, header[0]), (340, 720, header[1])] if header else []
                pages.setdefault(index // page_line_count, first_texts).append(
                    (x, 700 - 14 * (index % page_line_count), line)
                )
        first_index += max(map(len, cells))
    return list(pages.values())


@pytest.mark.parametrize("is_drawn_across", [False, True])
def test_phrases_are_found_in_full_pages_with_two_columns(load_pages, is_drawn_across):
    clauses = [f"1.{index} {make_sentence('Buyer', 5 + index * 7 % 11)}" for index in range(1, 22)]
    lines = wrap_paragraphs(clauses)
    pages = [
        [
            *make_page(lines[start : start + 44]),
            *make_page(lines[start + 44 : start + 88], x=340),
            (72, 40, "Confidential"),
        ]
        for start in range(0, len(lines), 88)
    ]
    document = load_pages(
        [sorted(page, key=lambda text: -text[1]) if is_drawn_across else page for page in pages]
    )
    assert document.list_missed(clauses) == []
    if not is_drawn_across:
        assert document.texts == [*clauses, "Confidential"]
        assert document.list_values("clause") == [*(clause.split()[0] for clause in clauses), None]


@pytest.mark.parametrize("header", [None, ("Original wording", "Amended wording")])
@pytest.mark.parametrize("page_line_count", [13, 29, 44])
def test_table_cells_stay_whole_and_in_their_rows_across_pages(load_pages, page_line_count, header):
    rows = [
        (make_sentence(f"Buyer{index}", 2 + index % 5), make_sentence(f"Seller{index}", 6 - index % 4))
        for index in range(14)
    ]
    document = load_pages(make_table_pages(rows, page_line_count, header))
    assert [row for row in rows if not document.has_phrase(*row)] == []


def test_phrase_is_found_in_a_table_row_that_exceeds_a_passage_and_a_page(load_pages):
    rows = [(make_sentence("Buyer", 30), make_sentence("Seller", 30))]
    assert load_pages(make_table_pages(rows, page_line_count=10)).list_missed(rows[0]) == []


def test_row_stays_whole_if_its_page_ends_with_a_sentence(load_pages):
    rows = [
        (f"{term} Event", "means a sale of all or most of the assets.") for term in ["Exit", "Call", "Sale"]
    ]
    rows.append(("Drag Event", "means a sale of the shares.\nIt also includes a merger."))
    document = load_pages(make_table_pages(rows, page_line_count=8))
    assert document.has_phrase("drag event means a sale of the shares it also includes a merger")


def test_phrase_ends_with_a_cell_without_punctuation(load_pages):
    rows = [
        (
            "Conditions precedent to the drawing of the loan",
            "Audited accounts of Acme Holdings (U.K.) Limited and its agent",
        ),
        ("Conditions precedent to the drawing of the loan", "Rent is payable"),
    ]
    document = load_pages(make_table_pages(rows, page_line_count=44))
    assert document.list_missed(rows[0]) == []
    assert not any(
        map(document.has_phrase, ["loan conditions", "loan audited", "agent conditions", "agent rent"])
    )


def test_table_with_single_lines_is_cut_only_between_rows(load_pages):
    names = [first + second for first in "BCDFGHKLMNPRST" for second in "aeiouy"]
    rows = [(f"Team {name}", "Maintenance of the production line", f"Site {name}") for name in names]
    texts = [
        (x, 700 - 14 * (index % 42), cell)
        for index, row in enumerate(rows)
        for x, cell in zip((72, 200, 450), row, strict=True)
    ]
    document = load_pages([texts[:126], texts[126:]])
    assert len(document.texts) > 1
    assert [row for row in rows if not any("\t".join(row) in text for text in document.texts)] == []


@pytest.mark.parametrize(
    ("footer", "header"),
    [
        (["7"], []),
        (["Confidential"], []),
        (["3. Master Agreement"], []),
        (["7"], ["ACME LEASE"]),
        (["www.acme.example", "Page 3 of 12"], []),
        (["Page 3 of 12", "Copyright 2020 Acme. All rights reserved."], []),
    ],
)
@pytest.mark.parametrize("rest", ["control of the buyer.", "Control of the buyer."])
def test_phrase_continues_around_a_margin_that_only_one_page_has(load_pages, footer, header, rest):
    document = load_pages(
        [
            make_full_page("early", [SENTENCE_START]) + make_page(footer, y=48),
            make_page(header, y=750) + make_full_page("late", [], [rest]),
        ]
    )
    assert document.has_phrase(f"{SENTENCE_START} {rest}")
    assert [line for line in footer + header if line not in document.texts[-1]] == []


def test_running_margins_are_stored_once_and_passages_have_their_pages(load_pages):
    pages = [
        [
            (72, 750, "Acme Lease"),
            (280, 40, f"- {number} -"),
            *make_full_page(name, [f"{number}. {SENTENCE_START}"], [f"control of the {name} owner."]),
        ]
        for number, name in enumerate(["first", "second", "third"], 1)
    ]
    document = load_pages(pages)
    assert (
        document.list_missed(
            ["change of control of the second owner", "change of control of the third owner"]
        )
        == []
    )
    assert [text for text in document.texts if "Acme" in text or "- 2 -" in text] == ["Acme Lease"]
    numbered = [passage for passage in document.passages if passage["text"].startswith(("1. ", "2. ", "3. "))]
    assert [(passage["page"], passage["clause"]) for passage in numbered] == [(1, "1"), (2, "2"), (3, "3")]


def test_headings_that_count_the_pages_are_no_margins(load_pages):
    pages = [
        make_page([f"Schedule {number}", "", f"The {name} fees are fixed."])
        for number, name in enumerate(["license", "support", "hosting"], 1)
    ]
    assert load_pages(pages).list_values("clause") == ["Schedule 1", "Schedule 2", "Schedule 3"]


def test_footnote_and_its_mark_interrupt_no_sentence(load_pages):
    body = [
        (72, 120, "It ends on the 1"),
        (147.1, 124, "st", 8),
        (156, 120, "Change of Control"),
        (245, 124, "1", 8),
        (252, 120, "of the Buyer, unless the parties have agreed in"),
    ]
    footnote = [(72, 93, "1", 6), (77, 90, "As defined in the articles of association of the", 9)]
    second_page = [(72, 700, "writing that it continues."), (72, 90, "parent company.", 9)]
    document = load_pages([body + footnote, second_page])
    assert document.texts == [
        "It ends on the 1st Change of Control of the Buyer, unless the parties have agreed in writing that it continues.",
        "1 As defined in the articles of association of the parent company.",
    ]
    assert not document.has_phrase("continues 1 as defined")


def test_word_that_a_hyphen_divides_at_a_footer_is_found(load_pages):
    pages = [make_full_page("early", [f"{SENTENCE_START} con-"]), make_page(["trol of a non-", "resident."])]
    document = load_pages([[*page, (72, 40, "Confidential")] for page in pages])
    assert document.has_phrase("change of control of a non-resident")


def test_justified_lines_and_labels_are_no_cells(load_pages):
    lines = [
        (72, 700, "1.1"),
        (108, 700, "The supplier bears the cost of"),
        (108, 686, "all"),
        (205, 686, "inspections"),
        (108, 672, "Customer may ever ask for."),
    ]
    assert load_pages([lines]).has_phrase("1.1 the supplier bears the cost of all inspections customer may")


def test_watermark_and_edge_legend_interrupt_no_sentence(load_pages):
    stamps = [
        (200, 300, "DRAFT", 60, ".7 .7 -.7 .7"),
        (30, 300, "Envelope number 4711", 8, "0 1 -1 0"),
        (150, 200, "COPY", 90),
    ]
    document = load_pages(
        [
            make_full_page("early", [SENTENCE_START]) + stamps,
            stamps[:1] + make_full_page("late", [], ["control."]) + stamps[1:],
        ]
    )
    assert document.list_missed(["change of control", "envelope number 4711", "draft", "copy"]) == []


def test_heading_label_and_superscript_that_are_drawn_last_take_their_places(load_pages):
    body = [(100, 672, "It ends on the 1"), (184, 672, "day of the month after a change of")]
    drawn_last = [(72, 700, "Termination"), (72, 672, "8.1"), (175.1, 676, "st", 8)]
    document = load_pages([body + drawn_last, make_page(["control."], x=100)])
    assert document.texts == [
        "Termination\n\n8.1 It ends on the 1st day of the month after a change of control."
    ]


def test_text_below_a_large_heading_at_the_end_of_a_page_is_no_footnote(load_pages):
    first_page = [(72, 130, "5. Termination of this Agreement", 16), (72, 100, f"5.1 {SENTENCE_START}")]
    assert load_pages([first_page, make_page(["control."])]).texts == [
        f"5. Termination of this Agreement\n\n5.1 {SENTENCE_START} control."
    ]


def test_rotated_text_is_read_in_order(load_pages):
    lines = textwrap.wrap(make_sentence("Buyer", 6), 60)
    page = [(72 + 14 * index, 100, line, 12, "0 1 -1 0") for index, line in enumerate(lines)]
    assert load_pages([page]).texts == [" ".join(lines)]


@pytest.mark.parametrize("convert_case", [str, str.upper])
def test_double_spaced_sentence_stays_whole(load_pages, convert_case):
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
    document = load_pages([make_page(map(convert_case, all_lines), line_height=27.6)])
    assert document.list_values("clause") == ["12.3", "12.4", "Schedule B"]
    assert document.texts[0].split() == convert_case(" ".join(lines)).split()


@pytest.mark.parametrize(
    ("before", "after"), [("a change of", "control"), ("a Change of", "Control"), ("Section", "8.2 Sales")]
)
def test_sentence_in_a_cell_continues_on_the_next_page(load_pages, before, after):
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
    assert load_pages(pages).list_missed([f"{before} {after}", "affiliate means"]) == []


@pytest.mark.parametrize("line_height", [14, 27.6])
@pytest.mark.parametrize(
    ("end", "last_line"),
    [
        ("SET FORTH ON", "EXHIBIT C TO THIS AGREEMENT."),
        ("SET FORTH ON", "SECTION 4.2 HEREOF."),
        ("SET FORTH ON", "SCHEDULE 1."),
        ("SET FORTH ON", "ARTICLE 5. The fees are fixed."),
        ("UNDER SECTION", "8.2 AND ITS BREACH OF CONFIDENTIALITY."),
        ("IN SECTIONS 7.1 AND", "8.2 AND ITS BREACH OF CONFIDENTIALITY."),
    ],
)
def test_uppercase_clause_stays_whole_at_a_reference(load_pages, end, last_line, line_height):
    lines = [
        "9.1 THE SUPPLIER DISCLAIMS ALL WARRANTIES, WHETHER EXPRESS",
        "OR IMPLIED, INCLUDING THOSE OF MERCHANTABILITY AND OF FITNESS",
        "FOR A PARTICULAR PURPOSE, AND ITS TOTAL LIABILITY FOR ALL CLAIMS",
        f"OF THE CUSTOMER SHALL NOT EXCEED THE AMOUNTS {end}",
        last_line,
    ]
    document = load_pages([make_page([*lines, "9.2 NO WARRANTY IS GIVEN."], line_height)])
    assert document.list_values("clause") == ["9.1", "9.2"]
    assert document.texts[0].split() == " ".join(lines).split()


@pytest.mark.parametrize("stamp", [[], [(400, 30, "ACME-000123")]])
def test_scan_is_refused(load_refused_file, tmp_path, stamp):
    write_pdf(tmp_path / "scan.pdf", [make_page(["Cover letter"]), stamp, stamp])
    assert "scan without text on 2 of its 3 pages" in load_refused_file(tmp_path / "scan.pdf")


@pytest.mark.parametrize("blank_page_count", [0, 9])
def test_scanned_page_fails_the_load_and_the_other_pages_are_stored(
    cluster, read_document, tmp_path, blank_page_count
):
    footer = (72, 100, "Envelope 7F3A91C2")
    pages = [
        [(72, 600, f"The {topic} is delivered."), footer]
        for topic in ["oak", "ash", "elm", "fir", "yew", "box", "bay", "fig", "gum", "teak", "pine"]
    ]
    pages[2:2] = [[make_scan(1), footer], *[[make_scan(0), footer]] * blank_page_count]
    write_pdf(path := tmp_path / "signed.pdf", pages)
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.returncode == 1 and "signed.pdf" in result.stderr and "are not read: 3;" in result.stderr
    assert read_document(path).list_missed(["oak is delivered", "pine is delivered"]) == []


@pytest.mark.parametrize(
    "page", [[], [make_scan(0)], ["72 700 468 1 re 60 72 1 648 re f\n"]], ids=["empty", "scan", "rules"]
)
def test_blank_page_is_no_error(cluster, tmp_path, page):
    write_pdf(path := tmp_path / "signed.pdf", [make_page([FILLER]), make_page([SENTENCE_START]), page])
    assert "signed.pdf" not in cluster.run_command("load", "--documents", path).stderr


@pytest.mark.parametrize(
    ("picture", "exit_code"),
    [(make_scan(20), 1), (make_scan(3), 0), (make_scan(0) + "72 200 400 400 re f\n", 0)],
    ids=["scan", "logo", "photograph"],
)
def test_scan_below_a_typed_heading_fails_the_load(cluster, tmp_path, picture, exit_code):
    write_pdf(
        path := tmp_path / "exhibit.pdf", [make_page([FILLER]), [picture, (72, 680, "Deed of the seller")]]
    )
    result = cluster.run_command("load", "--documents", path, check=False)
    assert (result.returncode, "are not read: 2;" in result.stderr) == (exit_code, exit_code == 1)


def damage_stream(content):
    compressed = zlib.compress(b"BT/F 12 Tf 72 700 Td(Rent is due.)Tj ET")
    return content.replace(b">>stream\n", b"/Filter/FlateDecode>>stream\n" + compressed[:2] + b"\xff", 1)


def flip_compressed_bit(content):
    """The stream still decodes, to another amount."""
    compressed = zlib.compress(b"BT/F 12 Tf 72 700 Td(Rent is 500.)Tj ET", level=0).replace(b"500", b"700")
    return content.replace(b">>stream\n", b"/Filter/FlateDecode>>stream\n" + compressed, 1)


def add_password(content):
    dictionary = f"/Encrypt<</Filter/Standard/V 1/R 2/P -4/O<{'1' * 64}>/U<{'2' * 64}>>>/ID[<00><00>]"
    return content.replace(b"/Root", f"{dictionary}/Root".encode())


@pytest.mark.parametrize(
    ("change_content", "expected_cause"),
    [
        (lambda content: content[: len(content) * 2 // 3], "damaged"),
        (lambda content: b"", "damaged"),
        (lambda content: b"%PDF-1.4\n%%EOF\n", "damaged"),
        (damage_stream, "damaged"),
        (flip_compressed_bit, "damaged"),
        (lambda content: content.replace(b">>stream", b"/Filter/FlateDecOde>>stream", 1), "damaged"),
        (add_password, "encrypted"),
    ],
)
def test_unreadable_file_is_refused(load_refused_file, tmp_path, change_content, expected_cause):
    path = tmp_path / "lease.pdf"
    write_pdf(path, [make_page([f"{name} {FILLER}"]) for name in "ABC"])
    path.write_bytes(change_content(path.read_bytes()))
    assert f"the file is {expected_cause}" in load_refused_file(path)


def test_files_beyond_the_limits_are_refused(load_refused_file, tmp_path):
    write_pdf(tmp_path / "long.pdf", [[]] * 10001)
    assert "limit of 10000" in load_refused_file(tmp_path / "long.pdf")
    os.truncate(tmp_path / "long.pdf", 1 << 30)
    assert "256 MiB" in load_refused_file(tmp_path / "long.pdf")
