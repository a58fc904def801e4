"""A Word file is stored as Word shows it, with the numbers that Word computes."""

import struct
import subprocess
import zipfile

import pytest
from support.docx import make_paragraph, make_run, make_table, write_docx

pytestmark = pytest.mark.xdist_group("word_files")

CLAUSE = "Each party shall perform its duties in good faith, at its own cost and without undue delay."
RECORDED_BREAK = "<w:r><w:lastRenderedPageBreak/></w:r>"


@pytest.fixture
def load_body(load_file, tmp_path):
    def load(*paragraphs, **parts):
        write_docx(tmp_path / "contract.DOCX", "".join(paragraphs), **parts)
        return load_file(tmp_path / "contract.DOCX")

    return load


def make_definition(definition_id, *levels):
    """Each level is a format, a pattern, and further XML."""
    elements = "".join(
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/><w:lvlText w:val="{pattern}"/>{"".join(rest)}</w:lvl>'
        for index, (number_format, pattern, *rest) in enumerate(levels)
    )
    return f'<w:abstractNum w:abstractNumId="{definition_id}">{elements}</w:abstractNum>'


def make_list(list_id, definition_id, overrides=""):
    return f'<w:num w:numId="{list_id}"><w:abstractNumId w:val="{definition_id}"/>{overrides}</w:num>'


def make_item(level, *contents, list_id=1, properties=""):
    numbering = f'<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="{list_id}"/></w:numPr>'
    return make_paragraph(*contents, properties=numbering + properties)


def test_nested_list_has_its_clause_numbers_and_keeps_its_heading(load_body):
    numbering = make_definition(
        0, ("decimal", "%1."), ("decimal", "%2."), ("lowerLetter", "(%3)")
    ) + make_list(1, 0)
    section = [
        make_item(1, CLAUSE),
        make_item(2, "at once; or"),
        make_item(2, "later."),
        make_item(1, CLAUSE),
    ]
    document = load_body(
        make_item(0, "Services"), *section, make_item(0, "Payment"), *section, numbering=numbering
    )
    assert document.list_values("clause") == ["1.1", "1.2", "2.1", "2.2"]
    assert document.texts[2] == f"2. Payment\n\n1. {CLAUSE}\n\n(a) at once; or\n\n(b) later."


def make_list_field(arguments=""):
    return f'<w:fldSimple w:instr="LISTNUM {arguments}"/>'


def test_listnum_fields_have_their_numbers(load_body):
    field = make_list_field()
    levels = [("decimal", "%1."), ("lowerLetter", "(%2)"), ("lowerRoman", "(%3)")]
    numbering = make_definition(0, *levels).replace(
        "<w:lvl ", '<w:name w:val="Terms"/><w:lvl ', 1
    ) + make_list(1, 0)
    paragraphs = [
        make_paragraph(field, field, "one ", field, " two ", field, " three"),
        make_item(0, "It pays ", field, " rent, ", field, " tax, and ", make_list_field(r"\l 3"), " fees"),
        make_item(1, "costs"),
        make_paragraph(make_list_field(r"LegalDefault \l 2 \s 4"), "legal"),
        make_paragraph(make_list_field("OutlineDefault"), "outline"),
        make_paragraph(make_list_field(r"&quot;Terms&quot; \l 1"), "named"),
    ]
    assert " ".join(" ".join(load_body(*paragraphs, numbering=numbering).texts).split()) == (
        "1) a) one i) two ii) three 1. It pays (a) rent, (b) tax, and (i) fees (c) costs 1.4. legal I. outline 2. named"
    )


def test_numbers_come_from_inherited_styles(load_body):
    levels = [
        ("upperRoman", "ARTICLE %1", '<w:pStyle w:val="A"/>'),
        ("decimalZero", "Section %1.%2", '<w:pStyle w:val="S"/><w:isLgl/>'),
    ]
    styles = (
        '<w:style w:styleId="A"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr><w:outlineLvl w:val="0"/></w:pPr></w:style>'
        '<w:style w:styleId="S"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>'
        '<w:style w:styleId="Child"><w:basedOn w:val="S"/></w:style><w:style w:styleId="Loop"><w:basedOn w:val="Loop"/></w:style>'
    )
    article, section = '<w:pStyle w:val="A"/>', '<w:pStyle w:val="Child"/>'
    document = load_body(
        make_paragraph(properties=f"{article}<w:sectPr/>"),  # Word numbers no bare section break.
        *[make_paragraph("Fees", properties=article), make_paragraph(CLAUSE, properties=section)] * 2,
        make_item(0, "It has no number.", list_id=0, properties=section),
        make_paragraph(CLAUSE, properties=section),
        numbering=make_definition(0, *levels) + make_list(1, 0),
        styles=styles,
    )
    assert document.list_values("clause") == ["1.01", "2.01", "2.02"]
    assert document.texts[1] == f"ARTICLE II Fees\n\nSection 2.01 {CLAUSE}\n\nIt has no number."


def test_lists_of_one_definition_continue_unless_they_restart(load_body):
    restart = '<w:lvlOverride w:ilvl="0"><w:startOverride w:val="7"/></w:lvlOverride>'
    numbering = (
        make_definition(0, ("decimal", "%1.")) + make_list(1, 0) + make_list(2, 0) + make_list(3, 0, restart)
    )
    document = load_body(
        *(make_item(0, CLAUSE, list_id=list_id) for list_id in (1, 2, 3, 3)), numbering=numbering
    )
    assert document.list_values("clause") == ["1", "2", "7", "8"]


def test_tracked_changes_are_accepted(load_body):
    deleted_mark = "<w:rPr><w:del/></w:rPr>"
    document = load_body(
        make_item(0, "<w:del><w:r><w:delText>It is void.</w:delText></w:r></w:del>", properties=deleted_mark),
        make_item(0, "Notice takes ", f"<w:moveFrom>{make_run('ten')}</w:moveFrom>", properties=deleted_mark),
        make_item(0, f"<w:ins>{make_run('thirty')}</w:ins>", make_run(" secret", "<w:vanish/>"), " days."),
        make_table([["Old fee"]]).replace("<w:tr>", "<w:tr><w:trPr><w:del/></w:trPr>"),
        make_item(0, CLAUSE),
        numbering=make_definition(0, ("decimal", "%1.")) + make_list(1, 0),
    )
    assert document.texts == ["1. Notice takes thirty days.", f"2. {CLAUSE}"]


def make_field(instruction, result):
    begin, separate, end = (
        f'<w:r><w:fldChar w:fldCharType="{name}"/></w:r>' for name in ("begin", "separate", "end")
    )
    return f"{begin}<w:r><w:instrText>{instruction}</w:instrText></w:r>{separate}{make_run(result)}{end}"


def test_notes_text_boxes_and_margins_interrupt_no_sentence(load_body):
    box = f"<w:txbxContent>{make_paragraph('Drafting note')}</w:txbxContent>"
    document = load_body(
        make_paragraph(
            "1. A Material Adverse",
            '<w:r><w:footnoteReference w:id="2"/></w:r>',
            f"<w:r><mc:AlternateContent><mc:Choice>{box}</mc:Choice><mc:Fallback>{box}</mc:Fallback></mc:AlternateContent></w:r>",
            " Effect under clause ",
            make_field("REF _Ref1 \\r", "4.2"),
            " ends it.",
        ),
        make_paragraph(f"2. {CLAUSE}"),
        footnotes=f'<w:footnote w:id="2">{make_paragraph("As defined below.")}</w:footnote>',
        footer=make_paragraph("Acme Lease ", make_field(" PAGE ", "12")),
    )
    assert document.texts == [
        "1. A Material Adverse Effect under clause 4.2 ends it.",
        "As defined below.\n\nDrafting note",
        f"2. {CLAUSE}",
        "Acme Lease",
    ]
    assert document.list_values("clause") == ["1", "1", "2", None]
    assert not any(map(document.has_phrase, ["ends it as defined", "below drafting", "delay acme"]))


def test_superscripts_of_a_file_from_another_program_are_words_or_suffixes(load_file, tmp_path):
    markdown = "On the 1^st^ day of a *Material Adverse^[As defined below.] Effect*, Glumetza^TM^ and B12^tm^ pay 2^n^ for 9 m^2^ of lot[7] on the 2^ND^ Change of Control^ii^."
    subprocess.run(["pandoc", "-o", tmp_path / "loan.docx"], input=markdown, text=True, check=True)
    phrases = [
        "1st day",
        "material adverse effect",
        "as defined below",
        "Glumetza",
        "B12",
        "2 n for 9 m 2 of lot 7",
        "2nd change of control",
    ]
    assert load_file(tmp_path / "loan.docx").list_missed(phrases) == []


def test_phrase_is_found_within_a_cell_and_ends_with_it(load_body):
    sentences = [f"Event {index} is a sale of the assets or a change of control" for index in range(60)]
    rows = [
        ["Prepayment", "".join(map(make_paragraph, cell))]
        for cell in (sentences[:2], sentences[2:5], sentences[5:])
    ]
    document = load_body(make_paragraph("Defined terms"), make_table(rows), make_paragraph("Signed"))
    assert document.list_missed(sentences) == []
    assert not any(
        map(
            document.has_phrase,
            ["terms prepayment", "prepayment event", "control prepayment", "control signed"],
        )
    )


def test_pages_are_those_that_word_recorded(load_body):
    divided_cell = make_paragraph(CLAUSE, RECORDED_BREAK, " It goes on.")
    body = [
        make_paragraph(f"1. {CLAUSE}", '<w:r><w:br w:type="page"/></w:r>'),
        make_paragraph(RECORDED_BREAK, f"2. {CLAUSE}"),
        make_table([[divided_cell, divided_cell]]),
        make_paragraph(f"3. {CLAUSE}"),
    ]
    assert load_body(*body, page_count=3).list_values("page") == [1, 2, 3]
    assert (
        load_body(*(xml.replace(RECORDED_BREAK, "") for xml in body), page_count=3).list_values("page")
        == [None] * 3
    )


def test_page_count_of_a_template_gives_no_pages(load_body):
    body = [make_paragraph(f"{number}. {CLAUSE}") for number in range(1, 100)]
    assert set(load_body(*body, page_count=1).list_values("page")) == {None}


def understate_size(content):
    offset = content.index(b"PK\x01\x02") + 24  # The size of the first part in the archive's directory.
    return content[:offset] + struct.pack("<I", 100) + content[offset + 4 :]


def change_checksum(content):
    offset = content.index(b"PK\x01\x02") + 16
    return content[:offset] + b"1234" + content[offset + 4 :]


@pytest.mark.parametrize(
    ("change_content", "expected_cause"),
    [
        (lambda content: content[:-30], "damaged"),
        (lambda content: b"", "no Word file"),
        (understate_size, "damaged"),
        (change_checksum, "damaged"),
        (lambda content: bytes.fromhex("d0cf11e0a1b11ae1") + content, "encrypted"),
    ],
)
def test_unreadable_file_is_refused(load_refused_file, tmp_path, change_content, expected_cause):
    path = tmp_path / "lease.docx"
    write_docx(path, make_paragraph(CLAUSE))
    path.write_bytes(change_content(path.read_bytes()))
    assert expected_cause in load_refused_file(path)


@pytest.mark.parametrize(
    ("piece", "count", "end", "expected_cause"),
    [
        (" ", 130 << 20, "", "128 MiB"),
        ("<a/>", 8_000_001, "", "the limit is 8000000"),
        ("<a>", 100_000, "</a>", "limit of 256"),
        (make_paragraph("word " * 1000), 4000, "", "16 MiB"),
        ("<w:p>", 1, "", "damaged"),
        ("<w:p/>", 1, "", "no text"),
    ],
    ids=["unpacked_bytes", "tags", "depth", "text", "syntax", "blank"],
)
def test_zip_bomb_and_invalid_xml_are_refused(load_refused_file, tmp_path, piece, count, end, expected_cause):
    write_docx(tmp_path / "bomb.docx", piece * count + end * count)
    assert expected_cause in load_refused_file(tmp_path / "bomb.docx")


def test_other_archive_is_refused(load_refused_file, tmp_path):
    with zipfile.ZipFile(tmp_path / "room.docx", "w") as archive:
        archive.writestr("lease.txt", CLAUSE)
    assert "no Word file" in load_refused_file(tmp_path / "room.docx")
