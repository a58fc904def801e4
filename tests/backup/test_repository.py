"""Backups that the nodes add to a repository: their contents, increments, retention and verification."""

import json
import random
import re

import driftless
import pytest
from support.audit_log import read_audit_lines
from support.binary import run_driftless
from support.corpus import make_queries
from support.documents import make_clauses, make_document, write_documents
from support.keys import connect, create_admin_key
from support.oracle import list_hits
from support.repositories import SECRET_ACCESS_KEY, DirectoryRepository, Repository, read_contents

pytestmark = pytest.mark.xdist_group("repository")

AWKWARD_PASSAGES = [
    {"id": 'a "quoted"\n/id\u2028', "text": '\ufeff"line"\r\nbreak \\ \x00 \U0001f600', "metadata": {}},
    {"id": "007", "text": "typed metadata", "metadata": {"n": 1.5, "big": 2**62, "list": [1, "a", None]}},
    {"id": "x" * 512, "text": "word " * 13_000, "metadata": {"empty": ""}},
    {"id": "filed", "text": "a plain passage that names a document", "metadata": {"document": "lease-1"}},
    {"id": "paged", "text": "a passage with a layout", "page": 7, "clause": "8.1(a)"},
]


@pytest.fixture(scope="module")
def source(start_module_cluster, sample_passages):
    cluster = start_module_cluster()
    cluster.client.declare_field("signed", "date")
    cluster.client.load_passages(sample_passages + AWKWARD_PASSAGES)
    write_documents(
        cluster,
        *(make_document(f"lease-{index}", make_clauses(40), client=f"c{index % 3}") for index in range(30)),
    )
    # These passages get versions far from those of their documents.
    for index in range(0, 30, 4):
        cluster.client.put_passage(
            f"lease-{index}#7", "edited", {"client": f"c{index % 3}", "document": f"lease-{index}"}
        )
    return cluster


def restore_contents(repository, start_cluster, *flags):
    target = start_cluster(shards=3, nodes=1, replicas=1)
    repository.run_command(target, "restore", *flags)
    return read_contents(target)


@pytest.mark.smoke
def test_restore_into_another_shard_count_gives_the_same_answers(
    source, repository, start_cluster, sample_passages
):
    backup = repository.create_backup(source)
    expected = read_contents(source)
    assert (backup["state"], backup["passage_count"]) == ("complete", len(expected))
    assert f"{len(expected)} passages" in repository.run_command(source, "backups", "verify").stdout
    assert f"{len(expected)} passages" in repository.run_command(None, "restore", "--verify-only").stdout

    target = start_cluster(shards=7, model=None)
    repository.run_command(target, "restore")
    assert read_contents(target) == expected
    assert [
        field["field"] for field in target.client.send_request("GET", "/v1/schema").expect_json()["fields"]
    ] == ["signed"]
    for query in make_queries(sample_passages, 10, seed=1):
        assert list_hits(target.client.search(query, k=20)) == list_hits(source.client.search(query, k=20))
    assert "not empty" in repository.run_command(target, "restore", check=False).stderr


def test_each_backup_restores_its_own_state_until_it_is_pruned(source, repository, start_cluster):
    states = []
    for revision in range(3):
        write_documents(
            source, make_document("lease-1", make_clauses(30 + revision, f"Party{revision}"), client="c1")
        )
        source.client.put_passage(f"note-{revision}", "a note")
        source.client.delete_passage(f"note-{revision - 1}")
        states.append((repository.create_backup(source), read_contents(source)))
    ids = [backup["backup"] for backup, _ in states]
    assert states[1][0]["uploaded_bytes"] < states[0][0]["uploaded_bytes"] / 10
    assert restore_contents(repository, start_cluster, "--backup", ids[0]) == states[0][1]

    assert "--keep-last" in repository.run_command(None, "backups", "prune", check=False).stderr
    repository.run_command(None, "backups", "prune", "--keep-days", 1)
    assert [backup["backup"] for backup in repository.list_backups()] == ids
    assert (
        f"removed the backup {ids[0]}"
        in repository.run_command(None, "backups", "prune", "--keep-last", 2).stdout
    )
    assert [backup["backup"] for backup in repository.list_backups()] == ids[1:]
    assert (
        "no backup"
        in repository.run_command(None, "restore", "--verify-only", "--backup", ids[0], check=False).stderr
    )
    repository.run_command(source, "backups", "verify", "--backup", ids[1])
    assert restore_contents(repository, start_cluster) == states[2][1]


def test_restore_with_a_filter_writes_only_the_matches(source, directory_repository, start_cluster):
    directory_repository.create_backup(source)
    expected = {
        key: each for key, each in read_contents(source).items() if each["metadata"].get("client") == "c2"
    }
    assert len(expected) == 400
    assert restore_contents(directory_repository, start_cluster, "--filter", "client=c2") == expected


@pytest.mark.parametrize("passages_per_document", [1, 5])
def test_scattered_changes_upload_at_most_two_percent(
    start_cluster, directory_repository, passages_per_document
):
    cluster = start_cluster(nodes=1, replicas=1)
    generator = random.Random(1)
    words = [f"w{generator.getrandbits(24):x}" for _ in range(2000)]

    def write_passages(indexes):
        ids = [
            f"d{index}" + f"#{number}" * (passages_per_document > 1)
            for index in indexes
            for number in range(passages_per_document)
        ]
        cluster.client.load_passages(
            [{"id": each, "text": " ".join(generator.choices(words, k=30))} for each in ids], 10000
        )

    def count_packed_bytes():
        """The model is left out, because it is large beside so few passages."""
        model = cluster.client.send_request("GET", "/v1/export/model").body
        return sum(
            len(content) for content in directory_repository.read_objects().values() if content != model
        )

    write_passages(range(20000))
    directory_repository.create_backup(cluster)
    full_bytes = count_packed_bytes()
    write_passages(generator.sample(range(20000), 30))
    backup = directory_repository.create_backup(cluster)
    added_bytes = count_packed_bytes() - full_bytes
    assert added_bytes <= 0.02 * full_bytes
    assert backup["uploaded_bytes"] == pytest.approx(added_bytes, rel=0.1)
    assert directory_repository.create_backup(cluster, "--full")["uploaded_bytes"] > 0.99 * full_bytes


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_verification_names_each_damaged_object(source, directory_repository, damage):
    directory_repository.create_backup(source)
    for name, content in directory_repository.read_objects().items():
        if name.startswith(("started/", "driftless-", "manifests/template")):
            continue
        path, middle = directory_repository.path / name, len(content) // 2
        path.write_bytes(
            content[:middle] + (bytes([content[middle] ^ 1]) + content[middle + 1 :]) * (damage == "flip")
        )
        if damage == "delete":
            path.unlink()
        expected = "no complete backup" if damage == "delete" and name.startswith("manifests/") else name
        for cluster, *arguments in [(source, "backups", "verify"), (None, "restore", "--verify-only")]:
            result = directory_repository.run_command(cluster, *arguments, check=False)
            assert result.returncode == 1 and expected in result.stderr
        path.write_bytes(content)


def test_next_backup_replaces_missing_and_truncated_objects(source, directory_repository, start_cluster):
    directory_repository.create_backup(source)
    first, *others = sorted((directory_repository.path / "data").iterdir())
    first.unlink()
    for path in others:
        path.write_bytes(path.read_bytes()[:-1])
    directory_repository.create_backup(source)
    assert restore_contents(directory_repository, start_cluster) == read_contents(source)


def test_api_reaches_no_directory_without_its_token(source, directory_repository, tmp_path):
    directory_repository.create_backup(source)
    location, objects = directory_repository.format_location(), directory_repository.read_objects()
    (tmp_path / "other").mkdir()
    messages = set()
    for url, token in [
        (location["url"], ""),
        (location["url"], "0" * 32),
        (tmp_path / "other", location["token"]),
        (tmp_path / "absent", ""),
    ]:
        for action in ("create", "list", "verify"):
            response = source.client.send_request(
                "POST", f"/v1/backups/{action}", {"repository": {"url": str(url), "token": token}}
            )
            messages.add(response.expect_json(400)["error"]["message"].replace(str(url), ""))
    assert len(messages) == 1
    for action in ("create", "verify"):
        body = {"repository": location, "backup": "../driftless-repository.json"}
        source.client.send_request("POST", f"/v1/backups/{action}", body).expect_error(404)
    assert directory_repository.read_objects() == objects
    assert list((tmp_path / "other").iterdir()) == [] and not (tmp_path / "absent").exists()
    assert all(
        path.stat().st_mode & 0o077 == 0
        for path in [directory_repository.path, *directory_repository.path.rglob("*")]
    )


def test_bad_repositories_get_clear_errors(source, s3_repository, tmp_path):
    (tmp_path / "notes.txt").write_text("another program's file")
    variables = s3_repository.variables
    for repository, expected in [
        (DirectoryRepository(tmp_path), "neither empty nor a backup repository"),
        (Repository("gs://bucket", {}), "expected a directory or s3://"),
        (Repository("s3://backups/a/../b", variables), "expected s3://BUCKET/PREFIX"),
        (Repository("s3://absent-bucket", variables), "NoSuchBucket"),
        (
            Repository(s3_repository.url, variables | {"AWS_SECRET_ACCESS_KEY": "wrong"}),
            "SignatureDoesNotMatch",
        ),
        (Repository(s3_repository.url, variables | {"AWS_SECRET_ACCESS_KEY": ""}), "needs AWS_ACCESS_KEY_ID"),
    ]:
        assert expected in repository.run_command(source, "backup", check=False).stderr
    assert "not a backup repository" in s3_repository.run_command(None, "backups", "list", check=False).stderr
    assert run_driftless("backup", check=False).returncode != 0


def test_logs_get_no_credentials_and_no_passage_ids(start_cluster, s3_repository, sample_passages):
    cluster = start_cluster(shards=2, nodes=1, replicas=1)
    cluster.client.load_passages(sample_passages)
    secret = create_admin_key(cluster.client, "root")
    s3_repository.create_backup(cluster, "--api-key", secret)
    s3_repository.run_command(cluster, "backups", "verify", "--api-key", secret)
    admin = connect(cluster, secret)
    for body in (
        f'{{"repository": {{"secret_access_key": "{SECRET_ACCESS_KEY}"'.encode(),
        {"repository": [SECRET_ACCESS_KEY]},
    ):
        admin.send_request("POST", "/v1/backups/list", body).expect_error(400)
    walled = admin.send_request("POST", "/v1/keys", {"name": "walled", "role": "write"}).expect_json()[
        "secret"
    ]
    connect(cluster, walled).send_request("POST", "/v1/backups/list", {}).expect_error(403)

    lines = [line for line in read_audit_lines(cluster, "root") if "/v1/backups" in json.dumps(line)]
    assert any(line.get("repository") == s3_repository.url for line in lines)
    assert len(json.dumps(lines)) < 4000
    assert SECRET_ACCESS_KEY not in json.dumps(lines) + "".join(map(cluster.read_log, cluster.list_names()))


def test_python_client_creates_verifies_restores_and_prunes(source, repository, monkeypatch):
    for name in ("AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN", "AWS_CA_BUNDLE"):
        monkeypatch.delenv(name, raising=False)
    for name, value in repository.variables.items():
        monkeypatch.setenv(name, value)
    expected = read_contents(source)
    with driftless.Client(source.urls) as client:
        first, second = client.create_backup(repository.url), client.create_backup(repository.url)
        assert re.fullmatch(r"\d{4}-.*Z", second.start_time) and second.uploaded_bytes < first.uploaded_bytes
        assert client.list_backups(repository.url) == [first, second]
        assert client.verify_backup(repository.url, first.backup) == len(expected)
        assert client.delete_passages({"client": "c0"}) == 400
        assert client.restore_missing_passages(repository.url, {"client": "c0"}) == driftless.RestoreResult(
            400, 400, 0, 0, 0
        )
        assert client.prune_backups(repository.url, keep_last=1) == [first.backup]
    assert read_contents(source) == expected


def test_s3_repository_with_several_pages_of_objects_is_pruned(start_cluster, s3_repository):
    cluster = start_cluster(shards=110, nodes=1, replicas=1)
    cluster.client.load_passages([{"id": str(index), "text": f"clause {index}"} for index in range(1500)])
    for _ in range(10):
        s3_repository.create_backup(cluster, "--full")
    output = s3_repository.run_command(None, "backups", "prune", "--keep-last", 1).stdout
    # Each has a manifest and a model, and for each shard an index and a pack.
    assert f"{9 * (2 + 2 * 110)} objects deleted" in output
    assert "1500 passages" in s3_repository.run_command(cluster, "backups", "verify").stdout


@pytest.mark.long
def test_document_beyond_the_size_of_a_block_is_restored_whole(start_cluster, directory_repository):
    source, target = (start_cluster(shards=1, nodes=1, replicas=1) for _ in range(2))
    metadata = {"note": "x" * 16000}
    source.client.load_passages(
        [{"id": f"large#{index}", "text": "a", "metadata": metadata} for index in range(12000)]
    )
    for _ in range(2):
        directory_repository.create_backup(source)
    result = directory_repository.run_command(target, "restore", "--only-missing", check=False)
    assert "12000 passages are not restored" in result.stderr and target.client.count_passages() == 0
    directory_repository.run_command(target, "restore")
    assert target.client.count_passages({"document": "large"}) == 12000
