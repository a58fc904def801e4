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
