"""Text that the PDF and e-mail readers lose, invent or garble."""

from email.message import EmailMessage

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


def make_email(body, subtype="plain"):
    message = EmailMessage()
    message["From"], message["Subject"] = "ann@example.com", "Contract"
    message.set_content(body, subtype=subtype)
    return message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 605: repeated pages count as margins")
def test_pdf_with_two_copies_of_a_letter_is_loaded(shared_cluster, tmp_path):
    letter = [
        (72, 700, "NOTICE OF RENT REVIEW"),
        (72, 650, "The rent of the warehouse rises to 900 dollars a month."),
        (72, 600, "Yours faithfully"),
    ]
    write_pdf(path := tmp_path / "letter.pdf", [letter, letter])
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "rises to 900 dollars")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 606: staggered columns become one row")
def test_pdf_with_staggered_columns_keeps_its_words(shared_cluster, tmp_path):
    rows = [
        [
            "The tenant shall keep the premises in",
            "The landlord may enter the premises",
            "The deposit secures every obligation",
        ],
        [
            "good repair and shall return them at",
            "on two days of notice to inspect them",
            "under this lease and bears interest at",
        ],
        [
            "the end of the term in the same state.",
            "and may show them to other people.",
            "the rate that the bank pays on savings.",
        ],
    ]
    page = [
        (50 + 180 * column_index, 650 - 12 * row_index - 4 * column_index, text, 11)
        for row_index, row in enumerate(rows)
        for column_index, text in enumerate(row)
    ]
    write_pdf(path := tmp_path / "columns.pdf", [page])
    load_file(shared_cluster, path)
    words = ["tenant", "repair", "landlord", "inspect", "deposit", "interest"]
    assert [word for word in words if not has_phrase(shared_cluster, path, word)] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 608: the words of HTML blocks are fused")
def test_html_email_separates_its_blocks(shared_cluster, tmp_path):
    html = "<section>Notice of Termination</section><section>Licence ends in June</section>"
    (path := tmp_path / "notice.eml").write_bytes(bytes(make_email(html, "html")))
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "notice of termination")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 609: an attachment refuses its e-mail")
def test_email_with_an_undecodable_attachment_is_loaded(shared_cluster, tmp_path):
    message = make_email("We accept your offer of the lease.")
    table = "café;12\n".encode("cp1252")
    message.add_attachment(table, "text", "csv", filename="rents.csv", params={"charset": "utf-8"})
    (path := tmp_path / "offer.eml").write_bytes(bytes(message))
    load_file(shared_cluster, path)
    assert has_phrase(shared_cluster, path, "accept your offer")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 615: a file with missing text loads with 0"
)
def test_pdf_with_a_page_without_text_fails_its_load(shared_cluster, tmp_path):
    write_pdf(path := tmp_path / "signed.pdf", [[(72, 500, "The rent is due.")], [(72, 400, "It ends.")], []])
    assert shared_cluster.run_command("load", "--documents", path, check=False).returncode == 1
