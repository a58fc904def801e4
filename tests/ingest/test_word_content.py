"""The Word reader stores the text that fields, equations, drawings and unknown elements show, and no other."""

import zipfile

import pytest
from support.docx import format_relationships, make_paragraph, make_run, make_table, write_docx

pytestmark = pytest.mark.xdist_group("word_content")

SUPERSCRIPT, SUBSCRIPT = (f'<w:vertAlign w:val="{name}"/>' for name in ("superscript", "subscript"))


def make_mark(kind, content=""):
    return f'<w:r><w:fldChar w:fldCharType="{kind}">{content}</w:fldChar></w:r>'


def make_code(instruction):
    return f'<w:r><w:instrText xml:space="preserve">{instruction}</w:instrText></w:r>'


def make_field(instruction, form_data="", result=None):
    stored = "" if result is None else make_mark("separate") + result
    begin = make_mark("begin", f"<w:ffData>{form_data}</w:ffData>")
    return begin + make_code(instruction) + stored + make_mark("end")


def make_dropdown(selection):
    return f'<w:ddList>{selection}<w:listEntry w:val="may"/><w:listEntry w:val="may not"/></w:ddList>'


def make_structure(name, **arguments):
    """Each argument is XML, or the text of a run."""
    contents = {
        key: value if value.startswith("<") else f"<m:r><m:t>{value}</m:t></m:r>"
        for key, value in arguments.items()
    }
    return f"<m:{name}>{''.join(f'<m:{key}>{value}</m:{key}>' for key, value in contents.items())}</m:{name}>"


def make_equation(*structures):
    return f"<m:oMath>{''.join(structures)}</m:oMath>"


DROPDOWN = make_field("FORMDROPDOWN", make_dropdown('<w:result w:val="1"/>'))
HALF = make_structure("f", num="1", den="2")
EXPECTED_TEXTS = {
    DROPDOWN: "may not",
    make_field("FORMDROPDOWN", make_dropdown(""), result=""): "may",
    make_field("FORMDROPDOWN", make_dropdown('<w:default w:val="1"/>')): "may not",
    f"<w:del>{DROPDOWN}</w:del>{make_run('shall')}": "shall",
    make_field("FORMCHECKBOX", "<w:checkBox><w:default w:val='0'/><w:checked/></w:checkBox>"): "☒",
    make_field(" MACROBUTTON NoMacro shall not "): "shall not",
    '<w:fldSimple w:instr="GOTOBUTTON top see above"/>': "see above",
    make_mark("begin") + make_code("MACROBUTTON M ") + make_field("SYMBOL 167") + make_mark("end"): "§",
    make_field('SYMBOL 163 \\f "Symbol"') + '<w:r><w:sym w:font="Symbol" w:char="F025"/></w:r>': "≤%",
    make_run("66") + make_field("EQ \\f(2,3)") + make_run("%"): "66 2/3%",
    make_field("AUTONUMLGL") + make_field("AUTONUMLGL \\e"): "1. 2",
    make_field('QUOTE "not"', result="<w:del><w:r><w:delText>not</w:delText></w:r></w:del>")
    + make_run("go"): "go",
    make_field("REF a", result=make_field("AUTONUM")) + make_run("see"): "see",
    make_field('XE "Index"') + make_field("REF a", result=make_run("4.2")): "4.2",
    make_mark("begin") + make_code("XE a") + f"<w:del>{make_mark('end')}</w:del>" + make_run("not"): "not",
    make_run("66") + make_equation(HALF) + make_run("%"): "66 1/2%",
    make_equation(HALF, HALF): "1/2 1/2",
    make_equation(make_structure("f", num="a+b", den=make_structure("sSup", e="10", sup="6"))): "(a+b)/ 10^6",
    make_equation(make_structure("rad", deg="3", e="8"), make_structure("sSub", e="r", sub="1")): "3 √8 r_1",
    make_equation(make_structure("future", first="1", second="2")): "1 2",
    make_run("66 ") + make_run("2", SUPERSCRIPT) + make_run("/") + make_run("3", SUBSCRIPT): "66 2/3",
    make_run("$12") + make_run("50", SUPERSCRIPT): "$12 50",
    make_run("H") + make_run("2", SUBSCRIPT) + make_run("O 10") + make_run("2", SUBSCRIPT): "H2O 10 2",
    "<w:r><x:future>not</x:future></w:r>": "not",
    f"<x:future>{make_run('not')}</x:future>": "not",
    "<w:r><mc:AlternateContent><mc:Choice><x:future/></mc:Choice><mc:Fallback><w:t>not</w:t></mc:Fallback></mc:AlternateContent></w:r>": "not",
    "<w:r><w:drawing><wp:positionH><wp:posOffset>914400</wp:posOffset></wp:positionH></w:drawing><w:t>it</w:t></w:r>": "it",
    make_mark("begin") + make_code("XE a") + make_run("not"): "not",
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "contract.docx"


def add_parts(path, parts):
    with zipfile.ZipFile(path) as archive:
        contents = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in (contents | parts).items():
            archive.writestr(name, content)


def test_sentence_has_the_text_that_word_shows(load_file, path):
    write_docx(path, "".join(make_paragraph("It ", xml, " applies.") for xml in EXPECTED_TEXTS))
    paragraphs = "\n\n".join(load_file(path).texts).split("\n\n")
    assert paragraphs == [f"It {text} applies." for text in EXPECTED_TEXTS.values()]


def test_content_whose_text_the_file_lacks_is_named(cluster, path):
    contents = [
        make_field("TITLE"),
        "<w:r><x:future/></w:r>",
        "<w:r><w:object><o:OLEObject/></w:object></w:r>",
    ]
    write_docx(path, make_paragraph("It applies.", *contents))
    diagnostics = cluster.run_command("load", "--documents", path).stderr
    assert [name for name in ("TITLE", "<future>", "embedded object") if name not in diagnostics] == []


def test_struck_text_and_comments_leave_the_sentence(load_file, path):
    struck = make_run("thir", "<w:strike/>") + make_run("ty", "<w:dstrike/>")
    body = make_paragraph("It is due in ", struck, "sixty days.", '<w:r><w:commentReference w:id="1"/></w:r>')
    write_docx(path, body, comments=f'<w:comment w:id="1">{make_paragraph("We waive this.")}</w:comment>')
    assert load_file(path).texts == ["It is due in sixty days.", "thirty\n\nWe waive this."]


def test_label_of_a_paragraph_without_text_is_stored(load_file, path):
    numbering = (
        '<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="2"/><w:numFmt w:val="decimal"/>'
        '<w:lvlText w:val="Schedule %1"/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    )
    label = make_paragraph(properties='<w:numPr><w:numId w:val="1"/></w:numPr>')
    write_docx(
        path, label + make_paragraph("Fees are due.") + make_table([[label, "Rent"]]), numbering=numbering
    )
    document = load_file(path)
    assert document.list_missed(["schedule 2 fees", "schedule 3"]) == []
    assert document.list_values("clause")[0] == "Schedule 2"


@pytest.mark.parametrize(
    ("kind", "switch", "settings", "is_visible"),
    [
        ("default", "", "", True),
        ("first", "", "", False),
        ("first", "<w:titlePg/>", "", True),
        ("even", "<w:titlePg/>", "", False),
        ("even", "", "<w:evenAndOddHeaders/>", True),
    ],
)
def test_header_with_a_watermark_is_stored_if_a_section_shows_it(
    load_file, path, kind, switch, settings, is_visible
):
    watermark = '<w:r><w:pict><v:shape><v:textpath string="Superseded draft"/></v:shape></w:pict></w:r>'
    first_section = f'<w:sectPr><w:headerReference w:type="{kind}" r:id="header"/></w:sectPr>'
    body = make_paragraph("The rent is due.", properties=first_section) + f"<w:sectPr>{switch}</w:sectPr>"
    write_docx(path, body, header=make_paragraph("Acme", watermark), settings=settings)
    assert load_file(path).texts[1:] == (["Acme\n\nSuperseded draft"] if is_visible else [])


def test_bound_values_diagrams_and_charts_are_read_from_their_parts(load_file, path):
    control = (
        '<w:sdt><w:sdtPr><w:dataBinding w:xpath="/n:deal[1]/n:party[2]" w:storeItemID="{a}"/><w:text/></w:sdtPr>'
        f"<w:sdtContent>{make_run('Ini')}{make_run('tech')}</w:sdtContent></w:sdt>"
    )
    drawings = '<w:r><w:drawing><dgm:relIds r:dm="diagramData"/><c:chart r:id="chart"/></w:drawing></w:r>'
    write_docx(path, make_paragraph("The buyer is ", control, ".", drawings))
    targets = {"customXml": "item.xml", "diagramData": "data.xml", "chart": "chart.xml"}
    parts = {
        "word/_rels/document.xml.rels": format_relationships(targets),
        "word/item.xml": "<deal><party>Acme</party><party>Globex</party></deal>",
        "word/_rels/item.xml.rels": format_relationships({"customXmlProps": "properties.xml"}),
        "word/properties.xml": '<ds:datastoreItem ds:itemID="{A}"/>',
        "word/data.xml": "<dataModel><pt><t><a:p><a:r><a:t>Holding</a:t></a:r></a:p></t></pt></dataModel>",
        "word/chart.xml": "<chartSpace><cat><f>Sheet1!A1</f><strCache><pt><v>Rent</v></pt></strCache></cat></chartSpace>",
    }
    add_parts(path, parts)
    assert load_file(path).texts == ["The buyer is Globex.", "Holding\n\nRent"]


@pytest.mark.parametrize(
    ("value", "kind", "run_properties", "expected_text"),
    [
        ("Acme Ltd ", "<w:text/>", "", "Then Acme Ltd pays."),
        ("Acme <![CDATA[Ltd ]]>", "<w:text/>", "", "Then Acme Ltd pays."),
        ("17", "<w:dropDownList/>", "", "Then Acme Ltd pays."),
        ("Acme Ltd ", "<w:text/>", "<w:vanish/>", "Then pays."),
    ],
)
def test_bound_control_has_the_text_that_it_shows(
    load_file, path, value, kind, run_properties, expected_text
):
    control = (
        f'<w:sdt><w:sdtPr><w:dataBinding w:xpath="/party[1]" w:storeItemID="{{a}}"/>{kind}</w:sdtPr>'
        f"<w:sdtContent>{make_run('Acme Ltd ', run_properties)}</w:sdtContent></w:sdt>"
    )
    write_docx(path, make_paragraph("Then ", control, "pays."))
    parts = {
        "word/_rels/document.xml.rels": format_relationships({"customXml": "item.xml"}),
        "word/item.xml": f"<party>{value}</party>",
        "word/_rels/item.xml.rels": format_relationships({"customXmlProps": "properties.xml"}),
        "word/properties.xml": '<ds:datastoreItem ds:itemID="{A}"/>',
    }
    add_parts(path, parts)
    assert load_file(path).texts == [expected_text]


def test_settings_of_a_linked_object_are_no_text(load_file, path):
    link = "<w:r><w:object><o:OLEObject><o:LockedField>false</o:LockedField></o:OLEObject></w:object></w:r>"
    write_docx(path, make_paragraph("The price ", link, " is final."))
    assert load_file(path).texts == ["The price is final."]
