"""Writes minimal Word files from WordprocessingML."""

import zipfile

NAMESPACES = (
    'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main" '
    'xmlns:mc="http://schemas.openxmlformats.org/markup-compatibility/2006"'
)
ROOT_NAMES = {"header": "w:hdr", "footer": "w:ftr"}


def make_run(text, properties=""):
    return f'<w:r><w:rPr>{properties}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'


def make_paragraph(*contents, properties=""):
    """Each content is XML, or the text of a run."""
    runs = "".join(content if content.startswith("<") else make_run(content) for content in contents)
    return f"<w:p><w:pPr>{properties}</w:pPr>{runs}</w:p>"


def make_table(rows):
    """Each cell is XML, or the text of a paragraph."""
    cells = [[cell if cell.startswith("<") else make_paragraph(cell) for cell in row] for row in rows]
    return (
        "<w:tbl>"
        + "".join(f"<w:tr><w:tc>{'</w:tc><w:tc>'.join(row)}</w:tc></w:tr>" for row in cells)
        + "</w:tbl>"
    )


def format_relationships(targets_by_type):
    elements = "".join(
        f'<Relationship Id="{name}" Target="{target}" '
        f'Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/{name}"/>'
        for name, target in targets_by_type.items()
    )
    return f'<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">{elements}</Relationships>'


def write_docx(path, body, page_count=0, **parts):
    """parts has the content of the root element of "styles", "numbering", "footnotes", "header" and so on."""
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr(
            "word/document.xml", f"<w:document {NAMESPACES}><w:body>{body}</w:body></w:document>"
        )
        archive.writestr(
            "_rels/.rels",
            format_relationships({"officeDocument": "word/document.xml", "extended-properties": "/app.xml"}),
        )
        archive.writestr("app.xml", f"<Properties><Pages>{page_count}</Pages></Properties>")
        archive.writestr(
            "word/_rels/document.xml.rels", format_relationships({name: f"{name}.xml" for name in parts})
        )
        for name, content in parts.items():
            root = ROOT_NAMES.get(name, f"w:{name}")
            archive.writestr(f"word/{name}.xml", f"<{root} {NAMESPACES}>{content}</{root}>")
