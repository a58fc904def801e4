"""Text that the PDF reader reorders or splits."""

import pytest
from support.pdf import ARABIC_GLYPHS, make_page, write_pdf, write_right_to_left_pdf

pytestmark = pytest.mark.xdist_group("reader_bugs")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1050: a ligature with only a glyph name is reversed"
)
def test_arabic_ligature_within_a_word_interrupts_no_phrase(shared_cluster, tmp_path):
    write_right_to_left_pdf(path := tmp_path / "arabic.pdf", "ââãá âàä", ARABIC_GLYPHS)
    if shared_cluster.run_command("load", "--documents", path, check=False).returncode != 0:
        pytest.fail("the file is not loaded")
    assert shared_cluster.client.count_passages({"document": str(path)}, contains=["سلام الأمم"]) > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 606: the end of a line ends the word")
def test_word_that_a_narrow_column_breaks_without_a_hyphen_is_found(shared_cluster, tmp_path):
    write_pdf(path := tmp_path / "narrow.pdf", [make_page(["It owes no", "indemnifica", "tion to us."])])
    shared_cluster.run_command("load", "--documents", path)
    assert shared_cluster.client.count_passages({"document": str(path)}, contains=["indemnification"]) > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1138: the number follows the page's direction"
)
def test_english_lines_of_an_arabic_page_keep_their_numbers(shared_cluster, tmp_path):
    write_right_to_left_pdf(path := tmp_path / "ar.pdf", "âã " * 20, ARABIC_GLYPHS)
    lines = ["The tenant shall pay the sum of", "15,000 dirhams by the first day", "of 2024."]
    write_pdf(english_path := tmp_path / "en.pdf", [make_page(lines, y=650)])
    operators = english_path.read_text().split(">>stream\n")[1].split("endstream")[0]
    path.write_text(path.read_text().replace("endstream", operators + "endstream"))
    if shared_cluster.run_command("load", "--documents", path, check=False).returncode != 0:
        pytest.fail("the file is not loaded")
    assert shared_cluster.client.count_passages({"document": str(path)}, contains=[" ".join(lines)]) > 0
