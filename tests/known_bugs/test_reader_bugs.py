"""Text that the PDF reader loses or reorders."""

import pytest
from support.pdf import make_page, write_pdf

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 941: a heading's number counts as a page number"
)
def test_pdf_headings_that_are_numbered_like_their_pages_are_stored(shared_cluster, tmp_path):
    """mark_page_numbers takes any number of an edge row that counts the pages for the page's own."""
    pages = [
        [
            (72, 750, f"Lease of Unit {number}"),
            *make_page([f"The tenant stores {goods}.", f"All {goods} is insured."]),
        ]
        for number, goods in enumerate(["timber", "gravel", "cement", "steel"], 1)
    ]
    write_pdf(path := tmp_path / "units.pdf", pages)
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "Lease of Unit 3")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 944: groups of letters count as expanded words"
)
def test_pdf_groups_of_single_letters_stay_apart(shared_cluster, tmp_path):
    """measure_letter_gap takes a row of single letters with two widths of gaps for expanded text."""
    write_pdf(
        path := tmp_path / "classes.pdf", [make_page(["The share classes are these.", "A B C   D E F"])]
    )
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "A B C")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 944: a rendered XFA form is refused")
def test_pdf_form_with_rendered_pages_is_read(shared_cluster, tmp_path):
    """convert_to_word_boxes refuses a file by its catalog's NeedsRendering, whatever its pages have."""
    write_pdf(path := tmp_path / "rendered.pdf", [make_page(["The tenant may not sublet the premises."])])
    path.write_text(path.read_text().replace("/Type/Catalog", "/Type/Catalog/NeedsRendering true"))
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "may not sublet")
