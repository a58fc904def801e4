"""A flag, an option or a query parameter has the meaning that it spells, or changes nothing."""

import json
import os

import pytest
from support.binary import run_driftless
from support.corpus import write_passages
from support.documents import make_document, write_documents
from support.secured import SecuredCluster

pytestmark = pytest.mark.xdist_group("arguments")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def stored_passages(cluster):
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent.", "matter": 7} for index in range(20)])
    return list(cluster.client.list_passages())


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("update --filter matter=7 --set client=globex --remove --dry-run", "--remove needs a value"),
        ("update --filter matter=7 --set client=globex --remove --dryrun", "--remove needs a value"),
        ("update --filter matter=7 --set client=globex --remove matter=7", 'has the field "matter=7"'),
        ("delete --filter matter=7 --api-key --dry-run", "--api-key needs a value"),
        ("restore . --api-key --verify-only", "--api-key needs a value"),
        ("cluster up --node-argument --tls", "--node-argument needs a value"),
        ("nodes remove node-9 --lost=", "--lost has an empty value"),
        ("nodes remove node-9 --lost false", "--lost=false"),
        ("nodes remove node-9 --lost False", "--lost=False"),
        ("nodes remove node-9 --lost 0", "--lost=0"),
        ("load --documents --amend no lease.txt", "--amend=no"),
        ("list --limit 0x10", "decimal integer"),
        ("drift explain --shard=", "decimal integer"),
    ],
)
def test_ambiguous_argument_is_refused(cluster, stored_passages, arguments, cause):
    result = cluster.run_command(*arguments.split(), check=False)
    assert result.returncode != 0 and cause in result.stderr
    assert list(cluster.client.list_passages()) == stored_passages


def test_option_without_a_value_issues_no_member_certificate(tmp_path):
    arguments = ["--authority", "authority", "--output", "tls", "--host", "--metrics-only"]
    assert run_driftless("certificates", "create", *arguments, cwd=tmp_path, check=False).returncode != 0
    assert list(tmp_path.iterdir()) == []


def test_attached_value_may_look_like_an_option_or_a_list(cluster):
    cluster.client.put_passage("fields", "Terms.", {"matter": 8, "--note": 1, "[matter]": 2})
    cluster.run_command("update", "--filter", "matter=8", "--remove=--note", "--remove=[matter]")
    assert cluster.client.get_passage("fields")["metadata"] == {"matter": 8}


@pytest.mark.usefixtures("stored_passages")
def test_integer_with_leading_zeros_is_decimal(cluster):
    assert len(json.loads(cluster.run_command("search", "rent", "--json", "--k", "010").stdout)["hits"]) == 10
    assert len(cluster.run_command("list", "--limit=019").stdout.splitlines()) == 19


def test_lost_flag_with_the_value_false_declares_no_loss(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.kill_processes("node-2")
    cluster.wait_for_state(lambda state: not all(node["alive"] for node in state["nodes"]), "node-2 is dead")
    for flags in ("--lost=false", "--lost no", "--lost never"):
        result = cluster.run_command("nodes", "remove", "node-2", *flags.split(), check=False)
        assert result.returncode != 0 and result.stdout == ""
    assert not any(node.get("lost") for node in cluster.client.get_cluster_state()["nodes"])


def test_benchmark_reads_the_url_variable(tmp_path, sample_passages):
    # Checked first, because a run that ignored the variable would write to the default URL.
    assert "DRIFTLESS_URL" in run_driftless("bench", "run", "--help").stdout
    path = write_passages(tmp_path / "sources.jsonl", sample_passages)
    environment = os.environ | {"DRIFTLESS_URL": "invalid-url"}
    result = run_driftless("bench", "run", path, "--count", 100, env=environment, check=False)
    assert result.returncode != 0 and "invalid-url" in result.stderr


def test_any_spelling_does_not_apply_to_a_document_id(cluster):
    ids = ["room/a-b.txt", "room/a/b.txt", "room/AB.txt"]
    write_documents(cluster, *(make_document(each, ["Terms."], client="ACME") for each in ids))
    cluster.run_command(
        "delete", "--filter", "client=acme", "--filter", f"document={ids[0]}", "--any-spelling"
    )
    assert [each for each in ids if cluster.client.get_passage(f"{each}#0")] == ids[1:]


@pytest.mark.parametrize(
    ("field", "line"),
    [
        ("delete", {"id": "ignored", "delete": True}),
        ("metadata", {"id": "ignored", "metadata": {"client": "acme"}}),
        ("metadata", {"id": "ignored", "metadata": {"client": "acme"}, "version": 3, "shard": 0}),
        ("version", {"id": "ignored", "metadata": {}, "version": 3, "distance": 1, "score": 1}),
        ("id", {"id": "other", "_id": "ignored"}),
    ],
    ids=str,
)
def test_ignored_field_has_no_effect(cluster, field, line):
    cluster.client.put_passage("ignored", "Old text.")
    cluster.run_command("load", "-", "--ignore-field", field, input=json.dumps(line | {"text": "New text."}))
    passage = cluster.client.get_passage("ignored")
    assert (passage["text"], passage["metadata"]) == ("New text.", {})


@pytest.mark.parametrize(
    ("method", "target", "body"),
    [
        ("POST", "/v1/delete?dry_run=true", {"filter": {"matter": 7}}),
        ("POST", "/v1/update?dry_run=true", {"filter": {"matter": 7}, "set": {"state": "closed"}}),
        ("POST", "/v1/bulk?dry_run=true", {"id": "p1", "delete": True}),
        ("POST", "/v1/documents?client=acme", {"id": "new", "text": "Terms."}),
        ("POST", "/v1/search?k=3", {"query": "rent"}),
        ("POST", "/v1/erasures?dry_run=true", None),
        ("PUT", "/v1/passages/p1?draft", {"text": "Draft."}),
        ("DELETE", "/v1/passages/p1?draft", None),
        ("DELETE", "/v1/passages/p1?", None),
        ("GET", "/v1/passages/p1?draft", None),
    ],
)
def test_route_without_parameters_refuses_a_query_string(cluster, stored_passages, method, target, body):
    assert "takes no query parameters" in cluster.client.send_request(method, target, body).expect_error(400)
    assert list(cluster.client.list_passages()) == stored_passages


def test_tls_directory_replaces_the_exported_key_and_authority(start_cluster, tmp_path):
    secured = SecuredCluster(start_cluster(shards=1, tls=True))
    secured.admin.put_passage("hidden", "Rent.", {"client": "acme"})
    run_driftless(
        "certificates", "create", "--authority=authority", "--output=tls", "--host=other", cwd=tmp_path
    )
    for variable, value in (
        ("DRIFTLESS_API_KEY", secured.create_key("ann", deny={"client": "acme"})),
        ("DRIFTLESS_CA_FILE", str(tmp_path / "tls/ca.crt")),
    ):
        environment = os.environ | {variable: value}
        result = secured.cluster.run_command(
            "count", "--tls-directory", secured.tls_directory, env=environment
        )
        assert result.stdout == "1\n"


def test_update_removes_a_field_whose_name_has_an_equals_sign(cluster):
    cluster.client.put_passage("formula", "Rent.", {"kind": "formula", "a=b": 1})
    cluster.run_command("update", "--filter", "kind=formula", "--remove", "a=b")
    assert cluster.client.get_passage("formula")["metadata"] == {"kind": "formula"}
