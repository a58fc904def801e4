"""Text outside the body changes no clause number, and a run's position neither splits nor joins words."""

import pytest
from support.docx import make_paragraph, make_run, write_docx

pytestmark = pytest.mark.xdist_group("word_stories")

NUMBERING = (
    '<w:abstractNum w:abstractNumId="0"><w:name w:val="Terms"/><w:lvl w:ilvl="0"><w:start w:val="1"/>'
    '<w:numFmt w:val="decimal"/><w:lvlText w:val="%1."/></w:lvl></w:abstractNum>'
    '<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
)
LIST_FIELD = r'<w:fldSimple w:instr="LISTNUM Terms \l 1"/>'


def make_item(*contents):
    return make_paragraph(*contents, properties='<w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr>')


def make_field_character(kind):
    return f'<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>'


@pytest.mark.parametrize(
    "anchor",
    [
        '<w:r><w:commentReference w:id="2"/></w:r>',
        '<w:r><w:footnoteReference w:id="2"/></w:r>',
        f"<w:r><w:pict><w:txbxContent>{make_item('Yearly')}</w:txbxContent></w:pict></w:r>",
        f'<w:fldSimple w:instr="TOC"><w:fldSimple w:instr="HYPERLINK">{LIST_FIELD}</w:fldSimple></w:fldSimple>',
        f"{make_field_character('begin')}<w:r><w:instrText>TC </w:instrText></w:r>{LIST_FIELD}"
        + make_field_character("end"),
    ],
    ids=["comment", "footnote", "text_box", "contents", "contents_entry"],
)
def test_number_outside_the_body_does_not_advance_its_list(load_file, tmp_path, anchor):
    notes = {
        f"{name}s": f'<w:{name} w:id="2">{make_item("Yearly", LIST_FIELD)}</w:{name}>'
        for name in ("comment", "footnote")
    }
    body = make_item("The fee is due.", anchor) + make_item("Interest accrues.")
    write_docx(path := tmp_path / "loan.docx", body, numbering=NUMBERING, **notes)
    assert load_file(path).has_phrase("2. Interest accrues")


def test_drop_cap_is_a_part_of_its_word(load_file, tmp_path):
    body = make_paragraph("T", properties='<w:framePr w:dropCap="drop"/>') + make_paragraph("his Lease ends.")
    write_docx(path := tmp_path / "lease.docx", body)
    assert load_file(path).texts == ["This Lease ends."]


@pytest.mark.parametrize(
    ("runs", "expected_text"),
    [
        ([("$500", 0), ("1", 8), ("2", 8), ("a month", 0)], "$500 12 a month"),
        ([("$5", 8), ("00", 8), (" a mon", 8), ("th", 0)], "$500 a month"),
        ([("$5", 0), ("00", 1), (" a mon", 0), ("th", 8)], "$500 a month"),
    ],
)
def test_only_a_raised_number_is_a_word_of_its_own(load_file, tmp_path, runs, expected_text):
    contents = [make_run(text, f'<w:position w:val="{position}"/>') for text, position in runs]
    write_docx(path := tmp_path / "lease.docx", make_paragraph(*contents))
    assert load_file(path).texts == [expected_text]
