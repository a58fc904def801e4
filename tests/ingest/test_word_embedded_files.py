"""The files within a Word file are read, and a load fails if the file shows text that is not stored."""

import struct
import zipfile

import pytest
from support.docx import make_paragraph, write_docx
from support.pdf import write_pdf

pytestmark = pytest.mark.xdist_group("word_embedded_files")

SENTENCE = "The tenant may not sublet."
WORD_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"
IMPORT = '<w:altChunk r:id="aFChunk"/>'
END_OF_CHAIN, FREE = 0xFFFFFFFE, 0xFFFFFFFF


def write_container(path, body, media_type="", **parts):
    """parts has the name and the bytes of a part for each type of relationship, which is also its ID."""
    write_docx(path, body)
    with zipfile.ZipFile(path) as archive:
        contents = {name: archive.read(name) for name in archive.namelist()}
    relationships = "".join(
        f'<Relationship Id="{key}" Type="/{key}" Target="{name}"/>' for key, (name, _) in parts.items()
    )
    contents["word/_rels/document.xml.rels"] = f"<Relationships>{relationships}</Relationships>"
    contents["[Content_Types].xml"] = f'<Types><Default Extension="dat" ContentType="{media_type}"/></Types>'
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in (
            contents | {f"word/{name}": content for name, content in parts.values()}
        ).items():
            archive.writestr(name, content)
    return path


def make_object(aspect="Content"):
    picture = '<v:shape><v:imagedata r:id="image"/></v:shape>'
    source = f'<o:OLEObject DrawAspect="{aspect}" r:id="oleObject"/>'
    return make_paragraph("See ", f"<w:r><w:object>{picture}{source}</w:object></w:r>", "the exhibit.")


def make_compound_file(stream_name, content):
    """Returns a header, one sector each for the allocation table and the directory, and the stream (MS-CFB)."""
    content = content.ljust(4096, b"\n")
    header = b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1" + struct.pack(
        "<16x5H10x9I", 0x3E, 3, 0xFFFE, 9, 6, 1, 1, 0, 4096, END_OF_CHAIN, 0, END_OF_CHAIN, 0, 0
    )
    table = struct.pack("<10I", 0xFFFFFFFD, END_OF_CHAIN, *range(3, 10), END_OF_CHAIN)
    entries = [("Root Entry", 5, 1, END_OF_CHAIN, 0), (stream_name, 2, FREE, 2, len(content))]
    directory = b"".join(
        struct.pack("<64sHBB3I36xIQ", name.encode("utf-16le"), 2 * len(name) + 2, kind, 1, FREE, FREE, *rest)
        for name, kind, *rest in entries
    )
    return header.ljust(512, b"\xff") + table.ljust(512, b"\xff") + directory.ljust(512, b"\0") + content


def make_packaged_file(name, content):
    path = name.encode() + b"\0"
    stream = (
        b"\2\0"
        + path
        + path
        + struct.pack("<HHI", 0, 3, len(path))
        + path
        + struct.pack("<I", len(content))
        + content
    )
    return make_compound_file("\1Ole10Native", struct.pack("<I", len(stream)) + stream)


def make_metafile(*texts, options=0):
    """Each of texts is x, y and a text, whose characters are 10 units wide."""
    records = struct.pack("<II80x", 1, 88)
    for x, y, text in texts:
        data = struct.pack(f"<{len(text)}i", *[10] * len(text)) + text.encode("utf-16le").ljust(
            4 * len(text), b"\0"
        )
        records += (
            struct.pack(
                "<II28x2i3I16xI", 84, 76 + len(data), x, y, len(text), 76 + 4 * len(text), options, 76
            )
            + data
        )
    return records


@pytest.fixture
def path(tmp_path):
    return tmp_path / "contract.docx"


@pytest.fixture
def exhibits(tmp_path):
    write_docx(tmp_path / "exhibit.docx", make_paragraph(SENTENCE))
    write_pdf(tmp_path / "exhibit.pdf", [[(72, 600, SENTENCE)]])
    pdf = (tmp_path / "exhibit.pdf").read_bytes()
    return {
        WORD_TYPE: (tmp_path / "exhibit.docx").read_bytes(),
        "text/html": b"<title>Import</title><p>The tenant <b>may not</b> sublet.</p>",
        "message/rfc822": f"Subject: Import\nContent-Type: text/html\n\n<p>{SENTENCE}</p>".encode(),
        "text/plain": SENTENCE.encode(),
        "acrobat": make_compound_file("CONTENTS", pdf),
        "packager": make_packaged_file("C:\\Exhibit.PDF", pdf),
    }


@pytest.mark.parametrize("media_type", [WORD_TYPE, "text/html", "message/rfc822", "text/plain"])
def test_imported_file_is_read_at_its_position(load_file, path, exhibits, media_type):
    body = make_paragraph("It begins.") + IMPORT + make_paragraph("It ends.")
    write_container(path, body, media_type, aFChunk=("chunk.dat", exhibits[media_type]))
    assert load_file(path).texts == [f"It begins.\n\n{SENTENCE}\n\nIt ends."]


@pytest.mark.parametrize(
    ("name", "kind"), [("a.docx", WORD_TYPE), ("a.bin", "acrobat"), ("a.bin", "packager")]
)
def test_file_of_an_object_is_a_note(load_file, path, exhibits, name, kind):
    write_container(path, make_object("Icon"), oleObject=(name, exhibits[kind]))
    assert load_file(path).texts == ["See the exhibit.", SENTENCE]


def test_object_of_another_type_has_the_text_of_its_picture(load_file, path):
    picture = make_metafile((0, 0, "Month"), (50, 0, "ly rent"), (200, 0, "$1,200"), (0, 20, "Deposit"))
    write_container(path, make_object(), oleObject=("a.xlsx", b"PK"), image=("a.emf", picture))
    assert load_file(path).texts == ["See the exhibit.", "Monthly rent\t$1,200\nDeposit"]


def test_picture_with_glyph_indexes_is_named(cluster, path):
    body = make_paragraph(SENTENCE, '<w:r><w:pict><v:imagedata r:id="image"/></w:pict></w:r>')
    write_container(path, body, image=("a.emf", make_metafile((0, 0, "5HQW"), options=0x10)))
    assert "word/a.emf is read only in part" in cluster.run_command("load", "--documents", path).stderr


@pytest.mark.parametrize(
    ("body", "parts", "expected_cause"),
    [
        (IMPORT, {"aFChunk": ("a.rtf", b"{\\rtf1 Rent}")}, "an imported file is not read"),
        (make_object("Icon"), {"oleObject": ("a.docx", b"PK")}, "a.docx: the file is damaged"),
        (make_object(), {"oleObject": ("a.bin", b""), "image": ("a.png", b"")}, "its picture has no text"),
    ],
    ids=["import", "damaged", "picture"],
)
def test_unreadable_content_fails_the_load_and_the_rest_is_stored(
    cluster, read_document, path, body, parts, expected_cause
):
    write_container(path, make_paragraph(SENTENCE) + body, **parts)
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.returncode == 1 and expected_cause in result.stderr
    assert read_document(path).has_phrase("may not sublet")


def test_embedded_files_share_the_limits(cluster, path):
    write_docx(path, make_paragraph(SENTENCE))
    for _ in range(4):
        write_container(
            path, make_paragraph("Part") + IMPORT * 40, WORD_TYPE, aFChunk=("a.dat", path.read_bytes())
        )
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.returncode == 1 and "the limit is 1000 embedded files" in result.stderr


@pytest.mark.parametrize(
    ("part_type", "has_warning"), [("image/png", False), ("text/css", False), ("application/pdf", True)]
)
def test_web_archive_loses_no_part_silently(cluster, read_document, path, part_type, has_warning):
    archive = (
        "MIME-Version: 1.0\nContent-Type: multipart/related; boundary=b\n\n"
        f'--b\nContent-Type: text/html; name="page.htm"\n\n<p>{SENTENCE}</p>\n'
        f"--b\nContent-Type: {part_type}\n\ndata\n--b--\n"
    )
    write_container(
        path, make_paragraph("It begins.") + IMPORT, "message/rfc822", aFChunk=("chunk.dat", archive)
    )
    diagnostics = cluster.run_command("load", "--documents", path).stderr
    assert read_document(path).texts == [f"It begins.\n\n{SENTENCE}"]
    assert ("are not read" in diagnostics) == has_warning


@pytest.mark.parametrize("charset", ["windows-1252", "utf-16"])
def test_imported_html_is_read_in_its_charset(load_file, path, charset):
    html = f'<meta http-equiv=Content-Type content="text/html; charset={charset}"><p>Müller pays €5.</p>'
    write_container(path, IMPORT, "text/html", aFChunk=("chunk.dat", html.encode(charset)))
    assert load_file(path).texts == ["Müller pays €5."]


def test_incomplete_document_is_not_counted_as_rejected(cluster, path):
    write_container(path, make_paragraph(SENTENCE) + IMPORT)
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.stdout.startswith("1 documents submitted, 1 acknowledged, 0 rejected")
    assert result.returncode == 1 and "its text is incomplete" in result.stderr
