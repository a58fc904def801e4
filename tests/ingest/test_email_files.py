"""An e-mail and each of its attachments become documents."""

import email.policy
from email.message import EmailMessage

import pytest
from support.docx import make_paragraph, write_docx
from support.pdf import make_page, write_pdf

pytestmark = pytest.mark.xdist_group("email_files")


def make_message(body="Please find the drafts attached.", **options):
    message = EmailMessage(email.policy.SMTP)
    message["From"] = "Jürgen <juergen@acme.example>"
    message["Subject"] = "Kündigung"
    message.set_content(body, **options)
    return message


def attach_file(message, path):
    message.add_attachment(path.read_bytes(), "application", "octet-stream", filename=path.name)


@pytest.fixture
def load_message(cluster, tmp_path):
    """Returns the command's result, and the text of each document by what its ID adds to the path."""

    def load(message):
        path = tmp_path / "offer.eml"
        path.write_bytes(bytes(message))
        result = cluster.run_command("load", "--documents", path, check=False)
        texts = {}
        for passage in cluster.client.list_passages():
            if (document_id := passage["metadata"]["document"]).startswith(str(path)):
                name = document_id.removeprefix(str(path))[1:]
                texts[name] = texts.get(name, "") + passage["text"].replace("\u2063", "")
        return result, texts

    return load


def test_attachments_and_forwarded_messages_are_documents(load_message, tmp_path):
    write_pdf(tmp_path / "Mietvertrag München.pdf", [make_page(["Rent is due."])])
    write_docx(tmp_path / "nda.docx", make_paragraph("It is secret."))
    forwarded = make_message("Earlier draft.")
    attach_file(forwarded, tmp_path / "nda.docx")
    message = make_message()
    attach_file(message, tmp_path / "Mietvertrag München.pdf")
    message.add_attachment("Die Gebühr ist fällig.", charset="iso-8859-1", filename="../notes.txt")
    message.add_attachment("It is waived.", filename="../notes.txt")
    message.add_attachment(forwarded)
    message.add_attachment(b"PK", "application", "vnd.ms-excel", filename="fees.xlsx")
    result, texts = load_message(message)
    assert result.returncode == 0 and "attachment fees.xlsx: skipped" in result.stderr
    headers = "Subject: Kündigung\nFrom: Jürgen <juergen@acme.example>\n\n"
    assert texts == {
        "": f"{headers}Please find the drafts attached.",
        "Mietvertrag München.pdf": "Rent is due.",
        ".._notes.txt": "Die Gebühr ist fällig.",
        ".._notes (2).txt": "It is waived.",
        "attachment-4.eml": f"{headers}Earlier draft.",
        "attachment-4.eml/nda.docx": "It is secret.",
    }


def test_unreadable_attachment_is_refused_by_name_and_the_rest_is_loaded(load_message, tmp_path):
    write_pdf(tmp_path / "scan.pdf", [[]])
    message = make_message()
    attach_file(message, tmp_path / "scan.pdf")
    result, texts = load_message(message)
    assert result.returncode == 1 and "offer.eml, attachment scan.pdf: the file is a scan" in result.stderr
    assert list(texts) == [""]


@pytest.mark.parametrize("encoding", ["quoted-printable", "base64", "8bit"])
def test_body_is_read_once_in_its_charset(load_message, encoding):
    message = make_message("Die Gebühr beträgt 5 €.", charset="iso-8859-15", cte=encoding)
    message.add_alternative("<p>Die Gebühr beträgt <b>5 €</b>.</p>", subtype="html")
    assert load_message(message)[1][""].split("\n\n")[1:] == ["Die Gebühr beträgt 5 €."]


def test_html_body_is_read_without_its_markup(load_message):
    html = "<head><meta charset=latin1><style>p {}</style></head><p>Fees &amp; <b>Ge</b>bühren<br>are <i>due</i> <u>now</u>.<table><tr><td>Rent<td>100</table>"
    assert load_message(make_message(html, subtype="html"))[1][""].split("\n\n")[1:] == [
        "Fees & Gebühren\nare due now.",
        "Rent\t100",
    ]


def make_nested_message(depth):
    message = make_message()
    for _ in range(depth):
        outer = make_message()
        outer.add_attachment(message)
        message = outer
    return bytes(message)


def make_crowded_message():
    message = make_message()
    for _ in range(1001):
        message.add_attachment("It is due.")
    return bytes(message)


@pytest.mark.parametrize(
    ("make_content", "expected_cause"),
    [
        (lambda: make_nested_message(1)[:-60], "damaged"),
        (lambda: b"Rent is due.\n", "no e-mail"),
        (lambda: bytes(make_message(b"0", maintype="application", subtype="pkcs7-mime")), "encrypted"),
        (lambda: bytes(make_message("<div>" * 1000, subtype="html")), "limit of 256"),
        (lambda: make_nested_message(20), "16 levels"),
        (make_crowded_message, "limit of 1000"),
    ],
)
def test_unreadable_file_is_refused(load_refused_file, tmp_path, make_content, expected_cause):
    (tmp_path / "offer.eml").write_bytes(make_content())
    assert expected_cause in load_refused_file(tmp_path / "offer.eml")
