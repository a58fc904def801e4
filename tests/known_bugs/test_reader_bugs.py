"""Text that the PDF reader reorders."""

import pytest
from support.pdf import ARABIC_GLYPHS, write_right_to_left_pdf

pytestmark = pytest.mark.xdist_group("reader_bugs")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1050: a ligature within a word is reversed"
)
def test_arabic_ligature_within_a_word_interrupts_no_phrase(shared_cluster, tmp_path):
    write_right_to_left_pdf(path := tmp_path / "arabic.pdf", "ââãá âàä", ARABIC_GLYPHS)
    if shared_cluster.run_command("load", "--documents", path, check=False).returncode != 0:
        pytest.fail("the file is not loaded")
    assert shared_cluster.client.count_passages({"document": str(path)}, contains=["سلام الأمم"]) > 0
