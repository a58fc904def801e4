"""A damaged part that the body does not need refuses no Word file."""

import zipfile

import pytest
from support.docx import make_paragraph, write_docx

pytestmark = pytest.mark.xdist_group("word_optional_parts")

SECTION = '<w:sectPr><w:headerReference w:type="even" r:id="header"/></w:sectPr>'


@pytest.mark.parametrize(
    ("part_name", "may_have_text"),
    [
        ("word/settings.xml", False),
        ("word/_rels/settings.xml.rels", False),
        ("word/_rels/styles.xml.rels", False),
        ("app.xml", False),
        ("word/comments.xml", True),
        ("word/chart.xml", True),
        ("word/diagramData.xml", True),
        ("word/_rels/header.xml.rels", True),
    ],
)
def test_damaged_optional_part_is_named_only_if_it_may_have_text(
    cluster, read_document, tmp_path, part_name, may_have_text
):
    path = tmp_path / "lease.docx"
    parts = dict.fromkeys(["styles", "comments", "chart", "diagramData"], "")
    body = make_paragraph("The rent is due.") + SECTION
    write_docx(path, body, header=make_paragraph("Acme"), settings="<w:evenAndOddHeaders/>", **parts)
    with zipfile.ZipFile(path) as archive:
        contents = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in (contents | {part_name: "<unclosed>"}).items():
            archive.writestr(name, content)
    result = cluster.run_command("load", "--documents", path, check=False)
    assert read_document(path).texts == ["The rent is due.", "Acme"]
    assert result.returncode == int(may_have_text)
    assert (f"its text is incomplete: its part {part_name} is damaged" in result.stderr) == may_have_text
