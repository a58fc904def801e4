"""Each word of a PDF is stored in its text or in a margin. Only repeats and the pages' own numbers are dropped."""

import itertools
import random
import re
import zlib

import pytest
from support.pdf import ARABIC_GLYPHS, make_page, write_pdf, write_right_to_left_pdf

pytestmark = pytest.mark.xdist_group("pdf_words")

TOPICS = ["timber", "gravel", "cement"]


@pytest.fixture
def load_pages(load_file, tmp_path):
    def load(pages):
        write_pdf(tmp_path / "contract.pdf", pages)
        return load_file(tmp_path / "contract.pdf")

    return load


def make_body(topic, y=650):
    lines = [
        f"The supplier shall deliver the {topic} to the site of the buyer and shall bear the",
        f"cost of carriage until the {topic} is unloaded. Title passes on payment in full.",
    ]
    return make_page(lines, y=y)


@pytest.mark.parametrize(
    ("y", "rows"),
    [
        (750, ["Order 44710", "Order 58823", "Order 61207"]),
        (750, ["Order 7001", "Order 7002", "Order 7003"]),
        (750, ["Lease of Unit 1", "Lease of Unit 2", "Lease of Unit 3"]),
        (700, ["Order 7001", "Order 7002", "Order 7003"]),
        (60, ["Total $4,100 page 1", "Total $9,750 page 2", "Total $2,300 page 3"]),
        (60, ["450", "120", "730"]),
        (60, ["Principal USD 1,000,000", "Principal USD 2,000,000", "Principal USD 3,000,000"]),
        (60, ["Rate 1.5%", "Rate 2.5%", "Rate 3.5%"]),
        (560, ["For Falcon 1 Limited", "For Falcon 2 Limited", "For Falcon 3 Limited"]),
        (560, ["251", "252", "253"]),
        (60, [f"Account {'9' * 20}{digit}" for digit in "582"]),
    ],
)
def test_edge_rows_that_differ_in_numbers_are_all_stored(load_pages, y, rows):
    pages = [[(72, y, row), *make_body(topic)] for row, topic in zip(rows, TOPICS, strict=True)]
    assert load_pages(pages).list_missed(rows) == []


def test_rows_that_differ_in_their_page_number_are_stored_once(load_pages):
    pages = [
        [(72, 750, f"Lease 2024, page {number} of 3"), *make_body(topic), (300, 40, roman)]
        for number, topic, roman in zip((1, 2, 3), TOPICS, ("iii", "iv", "v"), strict=True)
    ]
    assert load_pages(pages).texts[-1] == "Lease 2024, page 1 of 3"


def test_raised_text_is_stored_unless_it_marks_a_footnote(load_pages):
    fraction = [(72, 700, "Holders of 66"), (139.4, 704, "2", 8), (143.4, 700, "/3% may end it under")]
    footer = [(72, 40, "Master Services Agreement between the parties", 10), (266, 43, "Work product", 8)]
    document = load_pages([fraction + make_body("timber") + footer, make_body("gravel") + footer])
    assert document.list_missed(["66 2/3% may", "work product"]) == []


def test_first_row_of_a_later_table_is_no_repeated_header(load_pages):
    def make_order(topic):
        rows = [("Governing law", "England and Wales"), ("Goods", topic), ("Carrier", f"{topic} haulage")]
        cells = [(x, 700 - 24 * index, row[x > 72]) for index, row in enumerate(rows) for x in (72, 320)]
        return cells + make_body(topic, y=550)

    pages = [make_order("timber"), make_body("sand"), make_body("clay"), make_order("gravel")]
    assert "".join(load_pages(pages).texts).count("England and Wales") == 2


def generate_page(generator, words):
    page = []
    for y in sorted(generator.sample(range(30, 770, 14), generator.randint(8, 30)), reverse=True):
        x = generator.choice([40, 72, 110])
        while x < 400:
            size = generator.choice([12, 12, 12, 9])
            page.append((x, y, f"{next(words)} {next(words)}", size))
            x += 7 * size
            if generator.random() < 0.2:
                page.append((x, y + 4, next(words), 7))
                x += 26
            x += generator.choice([3, 3, 60, 400])
    return page


def test_each_word_of_random_layouts_is_stored(load_pages):
    generator = random.Random(1)
    words = (f"{generator.choice(['', 'a', 'N'])}{number}" for number in itertools.count(1000))
    pages = [generate_page(generator, words) for _ in range(150)]
    expected_words = {word for page in pages for text in page for word in text[2].split()}
    assert expected_words - set(re.findall(r"\w+", " ".join(load_pages(pages).texts))) == set()


def test_staggered_columns_keep_their_words(load_pages):
    rows = [
        [f"The {name} {duty} is to be kept in repair" for name in TOPICS]
        for duty in ("store", "yard", "shed")
    ]
    page = [
        (50 + 180 * column_index, 650 - 12 * row_index - 4 * column_index, text, 11)
        for row_index, row in enumerate(rows)
        for column_index, text in enumerate(row)
    ]
    assert load_pages([page]).list_missed(itertools.chain(*rows)) == []


def test_form_value_is_stored_in_its_sentence(load_pages):
    page = [(72, 700, "It has a term of"), (215, 700, "months from today."), *make_body("timber", y=686)]
    assert load_pages([[*page, (152, 701, "twenty four")]]).has_phrase("term of twenty four months")


@pytest.mark.parametrize(
    ("lines", "value"),
    [
        (
            [
                "The tenant takes the premises for a term of",
                "months from the start date, and may renew it once.",
            ],
            (283, 700),
        ),
        (
            [
                "The tenant takes the premises for a term of",
                "months from the start date, and may renew it once.",
            ],
            (287, 701),
        ),
        (["The tenant takes the premises for a term of ____________", "months."], (295, 701)),
        (
            ["The tenant takes the premises for a term of", "              months from the start date."],
            (74, 686),
        ),
    ],
    ids=["end", "distant end", "underscores", "start"],
)
def test_form_value_at_the_edge_of_a_line_stays_in_its_sentence(load_pages, lines, value):
    page = [*make_page(lines), *make_body("timber"), (*value, "twelve")]
    assert load_pages([page]).has_phrase("term of twelve months")


@pytest.mark.parametrize(("x", "is_in_sentence"), [(287, True), (305, False)])
def test_sentence_that_wraps_around_a_frame_is_found(load_pages, x, is_in_sentence):
    lines = [
        "The tenant takes the premises for a term of",
        "approximately one year, and may then renew the lease once.",
    ]
    document = load_pages([[*make_page(lines), *make_body("timber"), (x, 700, "Key date")]])
    assert document.list_missed([" ".join(lines), "key date"]) == []
    assert document.has_phrase("term of key date approximately") == is_in_sentence


def test_cell_beside_the_first_line_of_another_is_no_form_value(load_pages):
    page = [
        *make_body("timber", y=714),
        *make_page(["Number of the", "protocol"], y=686),
        (147, 686, "A5346"),
    ]
    assert load_pages([page]).has_phrase("number of the protocol")


@pytest.mark.parametrize(
    ("line", "joined"),
    [
        ("L E A S E", "LEASE"),
        ("W I T N E S S E T H:", "WITNESSETH"),
        ("This is a L E A S E of land", "is a LEASE of land"),
        ("It shall N O T apply", "shall NOT apply"),
        ("B A D C  A B", "BADC AB"),
    ],
)
def test_letters_that_may_be_expanded_match_in_both_readings(load_pages, line, joined):
    assert load_pages([[(72, 700, line)]]).list_missed([line.lower(), joined.lower()]) == []


def test_words_touch_only_if_they_are_parts_of_one(load_pages):
    bold_part = (
        "BT/F 12 Tf 72 700 Td(The sub)Tj 2 Tr( )Tj ET BT 0 Tr/F 12 Tf 109.7 700 Td(tenant pays.)Tj ET\n"
    )
    recognized_words = [(72, 600, "This"), (96, 600, "message", 13), (140.7, 600, "persists", 12.5)]
    assert (
        load_pages([[bold_part, *recognized_words]]).list_missed(["subtenant pays", "message persists"]) == []
    )


def test_two_spaces_in_a_justified_line_start_no_cell(load_pages):
    line = b"The tenant shall vacate the premises with  Notice from the landlord given".hex()
    page = [
        f"BT/F 12 Tf 2.5 Tw 72 700 Td<{line}>Tj 0 Tw ET\n",
        (72, 686, "in writing."),
        *make_body("timber"),
    ]
    assert load_pages([page]).has_phrase("premises with notice from the landlord given in writing")


def test_quotation_that_wraps_at_its_opening_mark_stays_in_its_passage(load_pages):
    lines = [
        *["Le locataire peut mettre fin au bail dans les conditions et les formes qui suivent, et"] * 3,
        "sans frais, en ouvrant la page de son compte personnel puis en cliquant sur",
        "« Interrompre » dans la liste des contrats, au moins trente jours avant la fin de la",
        "période qui est en cours.",
    ]
    assert "cliquant sur « Interrompre" in load_pages([make_page(lines)]).texts[0]


def test_number_beside_a_latin_name_in_hebrew_matches_in_both_orders(load_file, tmp_path):
    write_right_to_left_pdf(
        path := tmp_path / "he.pdf", "àá áà àà Halcyon Fund 2020 áá àá", "/afii57664/afii57665"
    )
    assert load_file(path).list_missed(["בב Halcyon Fund 2020 אא", "בב 2020 Halcyon Fund אא"]) == []


def test_arabic_ligature_of_lam_and_alef_is_in_reading_order(load_file, tmp_path):
    write_right_to_left_pdf(path := tmp_path / "ar.pdf", "âàä ââãá à", ARABIC_GLYPHS)
    document = load_file(path)
    assert document.texts[0].startswith("لا الأمم ") and document.has_phrase("سلام")


def test_form_without_the_font_of_its_check_boxes_is_read(load_pages):
    assert load_pages([[*make_body("timber"), "BT/ZaDb 12 Tf ET\n"]]).has_phrase("deliver the timber")


def test_attached_files_of_a_pdf_are_named(cluster, tmp_path):
    write_pdf(path := tmp_path / "cover.pdf", [make_body("timber")])
    path.write_text(
        path.read_text().replace("/Type/Catalog", "/Type/Catalog/Names<</EmbeddedFiles<</Names[]>>>>")
    )
    assert "attached files are not read" in cluster.run_command("load", "--documents", path).stderr


def test_expanded_text_has_its_words(load_file, tmp_path):
    write_pdf(path := tmp_path / "lease.pdf", [[(72, 700, "LEASE AGREEMENT")]])
    path.write_bytes(path.read_bytes().replace(b"BT/F", b"BT 3 Tc/F").replace(b"/Length ", b"/Unused "))
    assert load_file(path).texts[0] == "LEASE AGREEMENT"


def test_two_copies_of_a_letter_are_no_scan(load_pages):
    letter = [
        (72, 700, "NOTICE"),
        (72, 650, "The rent of the warehouse rises to 900 dollars a month."),
        (72, 600, "Yours faithfully"),
    ]
    assert "".join(load_pages([letter, letter]).texts).count("rises to 900 dollars") == 2


def test_single_stamped_page_is_a_scan(load_refused_file, tmp_path):
    write_pdf(path := tmp_path / "scan.pdf", [[(20, 772, "Envelope ID: 7F3A91C2-5D10-4E6B", 8)]])
    assert "scan" in load_refused_file(path)


@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize(
    ("entries", "expected_cause"),
    [(b"/Collection 9 0 R/Names<</EmbeddedFiles<<>>>>", "portfolio"), (b"/NeedsRendering true", "XFA form")],
)
def test_file_whose_pages_are_a_placeholder_is_refused(
    load_refused_file, tmp_path, entries, expected_cause, is_compressed
):
    write_pdf(
        path := tmp_path / "cover.pdf", [make_page(["Please wait, or upgrade to the latest Adobe Reader."])]
    )
    content = b"<<" + entries + b">>"
    if is_compressed:
        stream = zlib.compress(b"98 0 " + content)
        dictionary = b"<</Type/ObjStm/N 1/First 5/Filter/FlateDecode/Length %d>>" % len(stream)
        content = dictionary + b"stream\n" + stream + b"\nendstream"
    path.write_bytes(path.read_bytes().replace(b"xref\n0", b"99 0 obj\n" + content + b"\nendobj\nxref\n0"))
    assert expected_cause in load_refused_file(path)


def test_dynamic_form_with_stored_pages_is_read(cluster, read_document, tmp_path):
    write_pdf(path := tmp_path / "form.pdf", [make_body("timber")])
    path.write_text(path.read_text().replace("/Type/Catalog", "/Type/Catalog/NeedsRendering true"))
    assert "only its stored pages" in cluster.run_command("load", "--documents", path).stderr
    assert read_document(path).has_phrase("deliver the timber")


@pytest.mark.parametrize("row", ["A B C   D E F", "A B C D E   F G H I J", "Y N N Y  N Y", "M T W T F  S S"])
def test_groups_of_single_letters_stay_apart(load_pages, row):
    assert load_pages([[(72, 700, row)]]).texts == [" ".join(row.split())]


def test_mark_of_an_endnote_moves_into_the_margins(load_pages):
    page = [(72, 700, "It ends on the day"), (158.7, 704, "17", 8), (170, 700, "after a change of control.")]
    assert load_pages([page]).texts == ["It ends on the day after a change of control.", "17"]


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [("ââ åá ââ", "مم ال مم"), ("ââãá åá à ââ", "مم لا ال الأمم"), ("ââãá åáæ àæ", "ولا وال الأمم")],
)
def test_arabic_word_of_alef_and_lam_is_no_negation(load_file, tmp_path, line, expected_text):
    write_right_to_left_pdf(path := tmp_path / "ar.pdf", line, ARABIC_GLYPHS + "/uni0644/uni0648")
    assert load_file(path).texts[0] == expected_text
