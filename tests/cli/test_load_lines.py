"""`load` stores a line as its file has it."""

import json

import pytest

pytestmark = pytest.mark.xdist_group("load_lines")


def load_lines(workspace, lines, *flags):
    workspace.write_file("lines.jsonl", "\n".join(map(json.dumps, lines)))
    return workspace.run_command("load", "lines.jsonl", *flags, check=False)


@pytest.mark.parametrize("flags", [[], ["--ignore-field=vector"], ["--ignore-field=highlights"]], ids=str)
@pytest.mark.parametrize("kind", ["grouped", "highlighted"])
def test_returned_passage_loads_as_it_is(workspace, kind, flags):
    line = {
        "id": "lease",
        "passages": [{"text": "The tenant pays rent.", "page": 3}],
        "metadata": {"matter": "m1"},
    }
    workspace.admin.send_request("POST", "/v1/documents", line).expect_json()
    expected = workspace.admin.get_passage("lease#0")
    if kind == "grouped":
        lines = workspace.admin.search("rent", collapse="matter", hits_per_group=2)["hits"]
    else:
        lines = [json.loads(workspace.run_command("list", "--contains=rent", "--highlight").stdout)]
    assert load_lines(workspace, lines, *flags).returncode == 0
    passage = workspace.admin.get_passage("lease#0")
    assert (passage.get("page"), passage["metadata"]) == (3, expected["metadata"])


def test_ignored_field_changes_no_other_member(workspace):
    lines = [
        {"id": "lease", "passages": ["The lease ends.", "Yours sincerely"], "vector": [1]},
        {"id": "lease", "delete": True, "metadata_hash": "0" * 14},
    ]
    assert "is outdated" in load_lines(workspace, lines, "--documents", "--ignore-field=vector").stderr
    assert workspace.admin.count_passages() == 2


def test_default_date_order_leaves_a_declared_keyword(workspace, request):
    workspace.run_command("schema", "set", "matter", "--type=keyword")
    request.addfinalizer(lambda: workspace.run_command("schema", "remove", "matter"))
    workspace.write_file("bid.txt", "The terms.")
    workspace.load_files("bid.txt", "--date-order=dmy", matter="03-11-2024", signed="01/03/2024")
    assert workspace.list_documents() == {"bid.txt": {"matter": "03-11-2024", "signed": "2024-03-01"}}
    workspace.run_command(
        "update", "--filter=matter=03-11-2024", "--set=matter=04-11-2024", "--date-order=dmy"
    )
    assert workspace.list_documents()["bid.txt"]["matter"] == "04-11-2024"
