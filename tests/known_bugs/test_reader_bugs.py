"""Text that the PDF reader loses or reorders."""

import pytest
from support.pdf import write_pdf

pytestmark = pytest.mark.xdist_group("reader_bugs")


def load_file(cluster, path):
    """Return the diagnostics."""
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.returncode == 0 or path.name in result.stderr, result.stderr
    return result.stderr


def has_phrase(cluster, path, phrase):
    return cluster.client.count_passages({"document": str(path)}, contains=[phrase]) > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 606: a value at the end of a line leaves it"
)
def test_pdf_form_value_at_the_end_of_a_line_stays_in_its_sentence(shared_cluster, tmp_path):
    page = [
        (72, 700, "The tenant takes the premises for a term of"),
        (72, 686, "months from the start date, and may renew it once."),
        (72, 672, "The rent is due on the first day of each month."),
        (283, 700, "twelve"),
    ]
    write_pdf(path := tmp_path / "form.pdf", [page])
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "term of twelve months")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 615: a file with missing text loads with 0"
)
def test_pdf_with_a_page_without_text_fails_its_load(shared_cluster, tmp_path):
    write_pdf(path := tmp_path / "signed.pdf", [[(72, 500, "The rent is due.")], [(72, 400, "It ends.")], []])
    assert shared_cluster.run_command("load", "--documents", path, check=False).returncode == 1
