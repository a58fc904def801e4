"""An unquoted null means no value in every flag that takes FIELD=VALUE."""

import pytest

pytestmark = pytest.mark.xdist_group("null_values")


@pytest.fixture
def room(workspace):
    for name, value in (("empty", "null"), ("word", '"null"'), ("set", "done")):
        workspace.write_file(name + ".txt", f"The contract {name}.")
        workspace.load_files(name + ".txt", client="acme", review=value)
    workspace.write_document("absent", "The last contract.", client="acme")
    return workspace


def list_matches(room, *arguments, api_key=None):
    output = room.run_command("count", "--group-by", "document", *arguments, api_key=api_key).stdout
    return {line.split("\t")[1] for line in output.splitlines()}


def test_filter_tells_no_value_from_the_word_null(room):
    for flags in ([], ["--any-spelling"], ["--skip-unreadable"]):
        assert list_matches(room, "--filter=review=null", *flags) == {"empty.txt", "absent"}
        assert list_matches(room, "--filter=review!=null", *flags) == {"word.txt", "set.txt"}
        assert list_matches(room, '--filter=review="null"', *flags) == {"word.txt"}
    assert list_matches(room, "--filter=review!=null", "--filter=review!=done") == {"word.txt"}


def test_delete_keeps_the_documents_without_a_value(room):
    assert "only negative" in room.run_command("delete", "--filter=review=null", check=False).stderr
    room.run_command("delete", "--filter=client=acme", "--filter=review!=null")
    assert room.list_documents().keys() == {"empty.txt", "absent"}


def test_update_sets_no_value(room):
    room.run_command("update", "--filter=document=set.txt", "--set=review=null")
    assert room.list_documents()["set.txt"]["review"] is None


def test_key_that_allows_only_values_hides_the_documents_without_one(room):
    secret = room.run_command("key", "create", "reviewed", "--role=read", "--allow=review!=null").stdout
    assert list_matches(room, api_key=secret.strip()) == {"word.txt", "set.txt"}


def test_null_is_refused_where_it_has_no_meaning(room):
    for arguments in (
        ["count", "--filter=review=null", "--filter=review=done"],
        ["count", "--filter=review=done", "--filter=review=null"],
        ["count", "--filter=review=null", "--filter=review!=null"],
        ["count", "--filter=review>null"],
        ["key", "create", "unreviewed", "--role=read", "--deny=review=null"],
        ["wall", "set", "unreviewed", "--any-spelling=review=null", "--deny=key:ann"],
    ):
        result = room.run_command(*arguments, check=False)
        assert result.returncode == 1 and "null means no value" in result.stderr
