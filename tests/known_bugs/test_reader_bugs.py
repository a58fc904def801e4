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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 936: a number precedes its Latin name")
def test_pdf_number_stays_at_the_end_of_a_latin_name_in_hebrew(shared_cluster, tmp_path):
    """In right-to-left text, "Fund 2020" and "2020 Fund" are drawn alike.

    reorder_opposite_runs reads the number first, which is right for "100 USD" and for "clause 12 Acme".
    """
    write_pdf(path := tmp_path / "hebrew.pdf", [[(72, 700, "àá áà àà Halcyon Fund 2020 áá àá")]])
    font = (
        f"/Encoding<</Differences[224/afii57664/afii57665]>>/FirstChar 32/LastChar 225/Widths[{'500 ' * 194}]"
    )
    path.write_text(path.read_text().replace("/Encoding/WinAnsiEncoding", font))
    load_file(shared_cluster, path)
    if not has_phrase(shared_cluster, path, "בא בב"):
        pytest.fail("the Hebrew words are not in reading order")
    assert has_phrase(shared_cluster, path, "Halcyon Fund 2020")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 602: a mark after a number interrupts")
def test_mark_of_a_typed_note_after_a_number_interrupts_no_phrase(shared_cluster, tmp_path):
    """Without a note that starts with the raised number, the mark cannot be told from an exponent."""
    path = tmp_path / "note.eml"
    path.write_text(
        "Subject: Term\nContent-Type: text/html\n\n<p>It ends on day 30<sup>4</sup> at the latest.</p><p>4. Or later.</p>"
    )
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "day 30 at the latest")
