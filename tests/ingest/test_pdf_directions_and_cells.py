"""Arabic ligatures, lines against a page's direction, and centered cells keep their order."""

import zlib

import pytest
from support.pdf import make_page, write_pdf, write_right_to_left_pdf

pytestmark = pytest.mark.xdist_group("pdf_directions_and_cells")

# Lam, alef, meem and seen, and a glyph without a name.
GLYPH_NAMES = "/uni0644/uni0627/uni0645/uni0633/.notdef"
UNICODE_MAP = (
    b"/CIDInit /ProcSet findresource begin 12 dict begin begincmap\n"
    b"1 beginbfchar <E4> <06440627> endbfchar endcmap end end"
)


@pytest.mark.parametrize("source", ["map", "compressed_map", "actual_text"])
def test_arabic_ligature_within_a_word_is_told_from_its_letters(load_file, tmp_path, source):
    write_right_to_left_pdf(path := tmp_path / "ar.pdf", "âàáã âäã", GLYPH_NAMES)
    content = path.read_bytes()
    if source == "actual_text":
        operators = b">Tj /Span<</ActualText <FEFF06440627> >> BDC <e4>Tj EMC <e3>Tj"
        content = content.replace(b"e4e3>Tj", operators)
    else:
        is_compressed = source == "compressed_map"
        stream = zlib.compress(UNICODE_MAP) if is_compressed else UNICODE_MAP
        entries = b"/Filter/FlateDecode" * is_compressed + b"/Length %d" % len(stream)
        content = content.replace(b"/FirstChar", b"/ToUnicode 6 0 R/FirstChar").replace(
            b"endobj\nxref", b"endobj\n6 0 obj\n<<%s>>stream\n%s\nendstream\nendobj\nxref" % (entries, stream)
        )
    # Without a valid offset of the cross-reference table, Poppler rebuilds it.
    path.write_bytes(content)
    assert load_file(path).texts == ["سلام سالم"]


def test_amount_below_a_latin_name_follows_the_direction_of_an_arabic_page(load_file, tmp_path):
    write_right_to_left_pdf(path := tmp_path / "ar.pdf", "âã " * 20, GLYPH_NAMES)
    # A right-to-left paragraph draws "5,000 AED" in this order.
    write_pdf(latin_path := tmp_path / "en.pdf", [make_page(["First Abu Dhabi Bank", "AED 5,000"], y=650)])
    operators = latin_path.read_text().split(">>stream\n")[1].split("endstream")[0]
    path.write_text(path.read_text().replace("endstream", operators + "endstream"))
    assert "5,000 AED" in " ".join(load_file(path).texts)


def test_vertically_centered_amount_is_a_cell_of_its_row(load_file, tmp_path):
    lines = [
        "The supplier shall deliver the timber to the",
        "site of the buyer, and shall bear the cost of",
        "carriage until all the timber is unloaded",
    ]
    page = [(72, 686, "Delivery"), *make_page(lines, x=200), (480, 686, "EUR 420")]
    write_pdf(path := tmp_path / "fees.pdf", [page])
    assert load_file(path).texts == [f"Delivery\t{' '.join(lines)}\tEUR 420"]


def test_rest_of_a_cell_does_not_join_the_repeated_header(load_file, tmp_path):
    lines = [
        "The supplier shall deliver the timber to the",
        "site of the buyer, and shall bear the cost of",
        "carriage until all the timber is unloaded, and",
        "shall insure it against theft, fire and water",
        "until the buyer has paid the price in full.",
    ]
    header = [(72, 700, "Goods"), (200, 700, "Duty"), (480, 700, "Fee")]
    first_row = [(72, 686, "Timber"), *make_page(lines[:2], x=200, y=686), (480, 686, "EUR 420")]
    write_pdf(
        path := tmp_path / "fees.pdf", [header + first_row, header + make_page(lines[2:], x=200, y=686)]
    )
    assert load_file(path).has_phrase(" ".join(lines))
