"""`load --documents --manifest` reads a CSV file as spreadsheets save it."""

import gzip

import pytest
from support.pdf import write_pdf

pytestmark = pytest.mark.xdist_group("manifest")

MANIFEST = 'path,client,note\na.txt,Müller,"Net 30, ""firm"""\nsub/b.txt,acme,\n'
DOCUMENTS = {
    "export/a.txt": {"client": "Müller", "note": 'Net 30, "firm"'},
    "export/sub/b.txt": {"client": "acme", "note": None},
}


def write_export(workspace, manifest, path="export/list.csv"):
    for name in ("a.txt", "sub/b.txt"):
        workspace.write_file(f"export/{name}", f"The text of {name}.")
    (workspace.directory / path).write_bytes(manifest if isinstance(manifest, bytes) else manifest.encode())


def drop_nulls(documents):
    return {
        document_id: {field: value for field, value in metadata.items() if value is not None}
        for document_id, metadata in documents.items()
    }


SPELLINGS = {
    "plain": MANIFEST,
    "excel_utf8": "\ufeff" + MANIFEST.replace("\n", "\r\n"),
    "carriage_returns": MANIFEST.replace("\n", "\r"),
    "semicolons": "sep=;\n" + MANIFEST.replace(",", ";").replace("30;", "30,"),
    "tabs": MANIFEST.replace(",", "\t").replace("30\t", "30,"),
    "title_and_blank_rows": "Export of May,,\n,,\n" + MANIFEST.replace("\nsub", "\n,,\n\nsub").rstrip(),
    "unnamed_empty_column": MANIFEST.replace("\n", ",\n"),
    "windows_paths": MANIFEST.replace("path", " Path ").replace("/", "\\"),
    "gzip": gzip.compress(MANIFEST.encode()),
}


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_spellings_of_a_manifest_give_the_same_documents(workspace, spelling):
    write_export(workspace, SPELLINGS[spelling])
    assert workspace.load_files("--manifest", "export/list.csv").stderr == ""
    assert drop_nulls(workspace.list_documents()) == drop_nulls(DOCUMENTS)


def test_code_page_has_to_be_named(workspace):
    write_export(workspace, MANIFEST.encode("cp1252"))
    message = workspace.expect_refusal("--manifest", "export/list.csv")
    assert "line 2" in message and "--encoding windows-1252" in message
    workspace.load_files("--manifest", "export/list.csv", "--encoding", "windows-1252")
    assert workspace.list_texts("Müller") == ["The text of a.txt."]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_utf8_is_not_read_as_a_code_page(workspace, encoding):
    write_export(workspace, "client,path\nMüller,a.txt\n".encode(encoding))
    message = workspace.expect_refusal("--manifest", "export/list.csv", "--encoding", "windows-1252")
    assert "omit --encoding" in message


@pytest.mark.parametrize(
    ("manifest", "expected"),
    [
        ("file,client\na.txt,acme\n", "--path-column"),
        ("path,client\n", "no row"),
        ("path,client\r\na.txt,acme\r\n\r\nsub/b.txt\r\n", 'row 4: the row ends before the column "client"'),
        ("path,client\na.txt,Acme, Inc.\n", 'row 2: the header has no name for column 3, which holds "Inc."'),
        ('path,client\na.txt,acme\nsub/b.txt,"globex\n', "row 3: a quotation mark"),
        ("path,client\na.txt,acme\n,globex\n", 'row 3: the column "path" is empty'),
        ("path,client\na.txt,acme\n./a.txt,globex\n", "also that of row 2"),
        ("path,id\na.txt,7\nsub/b.txt,7\n", 'row 3: the ID "7" is also that of row 2'),
        ("path,title,client,note\na.txt,Supply, amended,acme,\n", "row 2: the row has 5 cells, expected 4"),
        ("path,title,client,\na.txt,NDA,acme\nsub/b.txt,Supply, amended,\n", "row 3: the row has 4 cells"),
        (
            "path,title,client\na.txt,NDA,\npath,client,title\nsub/b.txt,acme,Loan\n",
            "row 3: the row is a header",
        ),
        ("path,document_load\na.txt,7\n", "rename it"),
    ],
)
def test_invalid_manifest_loads_nothing(workspace, manifest, expected):
    write_export(workspace, manifest)
    assert expected in workspace.expect_refusal("--manifest", "export/list.csv")


def test_options_select_the_columns(workspace):
    write_export(workspace, "DocNum,File,Size,party,party\n007,a.txt,5,acme,globex\n")
    flags = ["--id-column", "docnum", "--path-column", "File", "--ignore-field", "Size"]
    workspace.load_files("--manifest", "export/list.csv", *flags, office="paris")
    assert workspace.list_documents() == {"007": {"party": ["acme", "globex"], "office": "paris"}}
    assert "also a column" in workspace.expect_refusal("--manifest", "export/list.csv", *flags, Party="x")


def test_empty_cell_names_a_wall_field_and_a_missing_column_does_not(workspace):
    write_export(workspace, MANIFEST)
    workspace.load_files("--manifest", "export/list.csv")
    workspace.create_key("read", Note="secret")
    workspace.load_files("--manifest", "export/list.csv")
    write_export(workspace, "path,client\na.txt,acme\n")
    assert "lacks Note" in workspace.expect_refusal("--manifest", "export/list.csv")


def test_only_its_own_manifest_gives_an_id_another_file(workspace):
    write_export(workspace, "id,path,client\nlease,a.txt,acme\n")
    workspace.load_files("--manifest", "export/list.csv")
    write_export(workspace, "id,path,client\nlease,sub/b.txt,acme\n", "export/other.csv")
    assert "--amend" in workspace.expect_refusal("--manifest", "export/other.csv")
    write_export(workspace, "id,path,client\nlease,sub/b.txt,acme\n")
    workspace.load_files("--manifest", "export/list.csv")
    assert workspace.list_texts("acme") == ["The text of sub/b.txt."]


def test_arguments_select_rows_and_need_them(workspace):
    write_export(workspace, MANIFEST, "list.csv")
    workspace.write_file("export/unlisted.txt", "Has no row.")
    assert (
        "export/unlisted.txt, which has no row"
        in workspace.load_files("export", "--manifest", "list.csv").stderr
    )
    assert workspace.list_documents().keys() == DOCUMENTS.keys()
    write_export(workspace, MANIFEST)
    workspace.load_files("--manifest", "export/list.csv")
    result = workspace.load_files("export/sub", "--manifest", "export/list.csv", "--sync")
    assert "1 documents unchanged, 0 deleted" in result.stdout
    assert "has no row" in workspace.expect_refusal("export/unlisted.txt", "--manifest", "export/list.csv")


def test_export_with_american_dates_and_amounts_needs_no_conversion(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_pdf(tmp_path / "lease.pdf", [[(72, 700, "The tenant shall pay the rent monthly.")]])
    (tmp_path / "note.eml").write_text("Subject: Renewal\n\nThe lease is renewed.\n")
    rows = [
        "\ufeffDocNum,Path,Signed,Edited,Amount",
        'D-1,lease.pdf,3/1/2024,03/01/2024 01:05:00 PM,"$6,220,000.00"',
        "D-2,note.eml,1/3/2024,03/01/2024 09:05:00 AM,",
    ]
    cluster.client.declare_field("Signed", "date", "mdy")
    cluster.client.declare_field("Edited", "date", "mdy")
    cluster.client.declare_field("Amount", "number")

    def sync_rows(row_count):
        (tmp_path / "loadfile.csv").write_text("\r\n".join(rows[: 1 + row_count]))
        flags = ["--manifest", tmp_path / "loadfile.csv", "--id-column", "DocNum", "--sync"]
        return cluster.run_command("load", "--documents", *flags).stdout

    assert "2 acknowledged" in sync_rows(2)
    for field, bound in (("Signed", "2024-02-01"), ("Edited", "2024-03-01T12:00:00Z"), ("Amount", 6_000_000)):
        assert [passage["id"] for passage in cluster.client.list_passages({field: {"gte": bound}})] == [
            "D-1#0"
        ]
    assert "1 documents unchanged, 1 deleted" in sync_rows(1)
