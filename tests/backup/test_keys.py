"""A backup holds the API keys, and a restore installs them before any passage."""

import hashlib
import itertools
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.binary import run_driftless
from support.client import Client, encode_json_lines
from support.format1_model import write_format1_model
from support.http_proxy import run_http_proxy
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("backup_keys")


def connect(cluster, secret):
    return Client(cluster.urls[1], headers={"Authorization": f"Bearer {secret}"})


def make_key(name, role="read", **fields):
    """The secret is the name."""
    secret_hash = hashlib.sha256(name.encode()).hexdigest()
    return {"name": name, "role": role, "revoked": False, "secret_sha256": secret_hash} | fields


def import_keys(client, keys):
    return client.send_request("POST", "/v1/import/keys", encode_json_lines(keys))


def list_keys(cluster):
    return connect(cluster, "root").send_request("GET", "/v1/keys").expect_json()["keys"]


@pytest.fixture(scope="module")
def source(start_module_cluster, sample_passages, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.client.put_passage("hidden", "merger terms", {"client": "acme"})
    cluster.client.put_passage("visible", "merger terms")
    cluster.client.load_passages(sample_passages)
    keys = [
        make_key("root", "admin"),
        make_key("ann", deny={"client": "acme"}),
        make_key("former", revoked=True),
    ]
    import_keys(cluster.client, keys).expect_json()
    for start in (0, 100):
        keys = [make_key(f"lawyer-{start + index}") for index in range(100)]
        import_keys(connect(cluster, "root"), keys).expect_json()
    directory = tmp_path_factory.mktemp("backup")
    cluster.run_command("backup", directory, "--api-key", "root")
    return SimpleNamespace(cluster=cluster, directory=directory)


@pytest.mark.parametrize("flags", [(), ("--api-key", "root")], ids=str)
def test_restore_never_opens_the_passages(source, start_cluster, flags):
    target = start_cluster(shards=2)
    with ThreadPoolExecutor() as executor:
        restore = executor.submit(target.run_command, "restore", source.directory, "--revive-keys", *flags)
        while not restore.done():
            target.get_client(1).send_request("GET", "/v1/passages/hidden").expect_error(401, 404, 503)
    assert "203 API keys restored" in restore.result().stdout
    assert connect(target, "ann").get_passage("visible") and not connect(target, "ann").get_passage("hidden")
    connect(target, "former").send_request("GET", "/v1/passages/visible").expect_error(401)
    source_keys, target_keys = list_keys(source.cluster), list_keys(target)
    assert all(key in target_keys for key in source_keys)
    assert [key["revoked"] for key in target_keys if key not in source_keys] == ([] if flags else [True])


@pytest.mark.parametrize("has_tls", [False, True])
def test_restore_revives_no_key_unless_it_is_told_to(source, start_cluster, has_tls):
    target = start_cluster(shards=1, tls=has_tls)
    result = target.run_command("restore", source.directory, "--tls-directory", target.directory / "tls")
    assert "202 API keys are not restored" in result.stderr
    admin_secret = re.search(r"has the secret (\S+)", result.stdout)[1]

    def list_accepted_secrets():
        flags = ["--ca-file", target.directory / "tls/ca.crt"]
        secrets = [admin_secret, "root", "ann", "lawyer-1", "former", ""]
        return [
            each
            for each in secrets
            if target.run_command("count", *flags, "--api-key", each, check=False).returncode == 0
        ]

    assert list_accepted_secrets() == [admin_secret]
    flags = [
        "--merge",
        "--revive-keys",
        "--ca-file",
        target.directory / "tls/ca.crt",
        "--api-key",
        admin_secret,
    ]
    assert (
        "no such key"
        in target.run_command("restore", source.directory, *flags, "--revoke-key", "an", check=False).stderr
    )
    target.run_command("restore", source.directory, *flags, "--revoke-key", "ann")
    assert list_accepted_secrets() == [admin_secret, "root", "lawyer-1"]


def test_restore_keeps_the_admin_key_that_it_is_given(source, start_cluster):
    target = start_cluster(shards=1)
    assert "has the secret" not in target.run_command("restore", source.directory, "--api-key", "root").stdout
    assert {key["name"]: key["revoked"] for key in list_keys(target)} == {"root": False, "former": True}


def test_revocation_in_a_later_backup_of_the_repository_holds(start_cluster, directory_repository):
    cluster, target = start_cluster(shards=1), start_cluster(shards=1)
    import_keys(cluster.client, [make_key("root", "admin"), make_key("ann"), make_key("bob")]).expect_json()
    backup_id = directory_repository.create_backup(cluster, "--api-key", "root")["backup"]
    cluster.run_command("key", "revoke", "ann", "--api-key", "root")
    directory_repository.create_backup(cluster, "--api-key", "root")
    directory_repository.run_command(
        target, "restore", "--backup", backup_id, "--revive-keys", "--api-key", "root"
    )
    assert {key["name"] for key in list_keys(target) if not key["revoked"]} == {"root", "bob"}


def test_restore_undoes_no_key_or_revocation_of_the_target(source, start_cluster):
    target = start_cluster()
    keys = [
        make_key("new secret", "admin") | {"name": "root"},
        make_key("ann", revoked=True),
        make_key("former"),
    ]
    import_keys(target.client, keys).expect_json()
    result = target.run_command("restore", source.directory, "--revive-keys", "--api-key", "new secret")
    assert "root is not restored" in result.stderr
    for secret, status in {"root": 401, "ann": 401, "former": 401, "lawyer-7": 200}.items():
        assert connect(target, secret).send_request("GET", "/v1/passages/visible").status == status


@pytest.mark.parametrize(
    ("keys", "status", "expected_text"),
    [
        ([make_key("a", secret_sha256="00")], 400, "secret_sha256"),
        ([make_key("a"), make_key("a")], 400, "repeated"),
        ([make_key("a", denny={"client": "acme"})], 400, "denny"),
        ([make_key("former") | {"name": "again"}], 409, "same secret"),
        ([make_key("root", revoked=True)], 409, "no admin key"),
        ([make_key(str(index)) for index in range(101)], 413, "100"),
    ],
)
def test_bad_import_is_refused(source, keys, status, expected_text):
    assert expected_text in import_keys(connect(source.cluster, "root"), keys).expect_error(status)


def make_largest_definition():
    definition = {
        "name": "ann",
        "role": "read",
        "deny": {"client": [f"client-{index:020}" for index in range(8700)]},
    }
    text = json.dumps(definition, separators=(",", ":"))
    return text.replace('"]', "x" * ((256 << 10) - len(text)) + '"]').encode()


def test_key_at_the_size_limit_is_restored(start_cluster, tmp_path):
    cluster, target = start_cluster(shards=1), start_cluster(shards=1)
    cluster.client.declare_field("client")
    import_keys(cluster.client, [make_key("root", "admin")]).expect_json()
    key = connect(cluster, "root").send_request("POST", "/v1/keys", make_largest_definition()).expect_json()
    cluster.run_command("backup", tmp_path, "--api-key", "root")
    target.run_command("restore", tmp_path, "--revive-keys")
    assert connect(target, key["secret"]).count_passages() == 0


def copy_backup_with_keys(source_directory, directory, keys, **manifest_fields):
    shutil.copytree(source_directory, directory)
    content = encode_json_lines(keys)
    (directory / "api-keys.ndjson").write_bytes(content)
    manifest = json.loads((directory / "manifest.json").read_text()) | manifest_fields
    manifest["keys"] |= {"size_bytes": len(content), "sha256": hashlib.sha256(content).hexdigest()}
    del manifest["sha256"]
    manifest["sha256"] = hashlib.sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    (directory / "manifest.json").write_text(json.dumps(manifest))
    return directory


def test_restore_skips_only_an_invalid_key_and_only_on_request(source, start_cluster, tmp_path):
    # Release 41f7d39 had no limit on the number of denied fields.
    wall = {f"field{index}": "x" for index in range(70)} | {"client": "acme"}
    keys = [
        make_key("root", "admin"),
        make_key("wide", deny=wall),
        make_key("invalid", denny={"client": "a"}),
    ]
    directory = copy_backup_with_keys(source.directory, tmp_path / "backup", keys)
    target = start_cluster(shards=1)
    for flags in (["--verify-only"], []):
        result = target.run_command("restore", directory, "--revive-keys", *flags, check=False)
        assert result.returncode == 1 and "1 API keys cannot be restored" in result.stderr
    assert target.client.count_passages() == 0
    target.run_command("restore", directory, "--revive-keys", "--skip-invalid")
    assert connect(target, "wide").get_passage("visible") and not connect(target, "wide").get_passage(
        "hidden"
    )


def test_revoked_key_with_a_wall_that_only_its_release_accepts_is_restored(source, start_cluster, tmp_path):
    keys = [make_key("root", "admin"), make_key("former", revoked=True, deny={"client": []})]
    target = start_cluster(shards=1)
    target.run_command(
        "restore", copy_backup_with_keys(source.directory, tmp_path / "backup", keys), "--revive-keys"
    )
    assert [key["revoked"] for key in list_keys(target) if key["name"] == "former"] == [True]


@pytest.mark.parametrize("flags", [("--written-by", "0.1.2"), ()], ids=str)
def test_legacy_backup_with_an_old_model_keeps_a_wall_only_if_its_release_is_known(
    start_cluster, tmp_path, flags
):
    model = write_format1_model(tmp_path / "model")
    cluster, target = start_cluster(shards=1, model=model), start_cluster(shards=1, model=model)
    cluster.client.put_passage("lease", "Rent.", {"signed": "1st March 2024"})
    cluster.run_command("backup", tmp_path / "new")
    keys = [make_key("root", "admin"), make_key("ann", allow={"signed": {"gte": "2020-01-01"}})]
    directory = copy_backup_with_keys(tmp_path / "new", tmp_path / "old", keys, format_version=2)
    messages = target.run_command("restore", directory, "--revive-keys", *flags).stderr
    if flags:
        assert messages == "" and connect(target, "ann").get_passage("lease")
    else:
        assert "--written-by" in messages and "ann is disabled" in messages and "1st March 2024" in messages
        assert "March" not in connect(target, "ann").send_request("GET", "/v1/passages/lease").expect_error(
            401
        )
    # A resumed restore keeps the outcome.
    target.run_command(
        "restore", directory, "--revive-keys", "--merge", "--api-key", "root", "--written-by", "183e2a3"
    )
    assert connect(target, "ann").send_request("GET", "/v1/passages/lease").status == (200 if flags else 401)


def test_imported_legacy_key_with_an_invalid_wall_is_disabled(start_cluster):
    cluster = start_cluster(shards=1)
    import_keys(cluster.client, [make_key("root", "admin")]).expect_json()
    admin = connect(cluster, "root")
    allow = {"signed": {"gte": "2024-03-01 14:00-15:00"}}
    import_keys(admin, [make_key("current", allow=allow, value_rules=5)]).expect_error(400)
    import_keys(admin, [make_key("legacy", allow=allow, value_rules=3)]).expect_json()
    reason = wait_until(lambda: list_keys(cluster)[0].get("disabled_reason"), "the key is disabled")
    assert '"signed" is invalid' in reason
    assert reason in cluster.run_command("key", "list", "--api-key", "root").stdout
    connect(cluster, "legacy").send_request("POST", "/v1/count", {}).expect_error(401)


def test_legacy_key_sees_no_passage_that_now_counts_as_an_attachment(start_cluster):
    cluster = start_cluster(shards=1)
    metadata = {"document": "mail.eml/bid.pdf", "document_attachment": "bid.pdf"}
    cluster.client.put_passage("bid", "The offer is 40 million.", metadata)
    cluster.client.put_passage("note", "Lunch is at noon.", {"document": "note.eml"})
    import_keys(cluster.client, [make_key("root", "admin")]).expect_json()
    keys = [make_key(name, allow={"document": f"{name}.eml"}, value_rules=4) for name in ("mail", "note")]
    import_keys(connect(cluster, "root"), keys).expect_json()
    wait_until(lambda: not any("converting" in key for key in list_keys(cluster)), "the walls are converted")
    assert "disabled" in connect(cluster, "mail").send_request("GET", "/v1/passages/bid").expect_error(401)
    assert connect(cluster, "note").get_passage("note")


def test_restore_ignores_the_value_rules_of_a_known_revoked_key(source, start_cluster, tmp_path):
    # A key that an earlier release revoked has no value rules in its cluster, but has them in a backup.
    former = make_key("former", revoked=True, allow={"client": "acme"}, value_rules=2)
    keys = [make_key("root", "admin"), former | {"value_rules": 3}]
    directory = copy_backup_with_keys(source.directory, tmp_path / "backup", keys)
    target = start_cluster(shards=1)
    import_keys(target.client, [keys[0], former]).expect_json()
    import_keys(connect(target, "root"), keys).expect_json()
    target.run_command("restore", directory, "--revive-keys", "--api-key", "root")
    assert connect(target, "root").get_passage("visible")
    connect(target, "former").send_request("GET", "/v1/passages/hidden").expect_error(401)


def test_restore_survives_a_lost_reply_to_its_first_import(source, start_cluster):
    target = start_cluster(shards=1)
    paths = []

    def should_lose_reply(path):
        paths.append(path)
        return path == "/v1/import/keys" and paths.count(path) == 1

    with run_http_proxy(lambda _: target.urls[0], should_lose_reply) as url:
        result = run_driftless("restore", source.directory, "--revive-keys", "--url", url)
    assert "203 API keys restored" in result.stdout and connect(target, "ann").get_passage("visible")
    source_keys = list_keys(source.cluster)
    assert [key["revoked"] for key in list_keys(target) if key not in source_keys] == [True]


@pytest.mark.parametrize("path_prefix", ["/v1/cluster", "/v1/keys/"])
def test_restore_survives_lost_replies_around_its_temporary_key(source, start_cluster, path_prefix):
    target = start_cluster(shards=1)
    losses = itertools.cycle([True, False])
    with run_http_proxy(
        lambda _: target.urls[0], lambda path: path.startswith(path_prefix) and next(losses)
    ) as url:
        run_driftless("restore", source.directory, "--revive-keys", "--url", url)
    assert connect(target, "ann").get_passage("visible")
    source_keys = list_keys(source.cluster)
    assert [key["revoked"] for key in list_keys(target) if key not in source_keys] == [True]


def test_restore_of_conflicting_keys_leaves_the_cluster_open(source, start_cluster):
    target = start_cluster(shards=1)
    import_keys(target.client, [make_key("root", "admin") | {"name": "renamed"}]).expect_json()
    result = target.run_command(
        "restore", source.directory, "--revive-keys", "--api-key", "root", check=False
    )
    assert result.returncode == 1 and "have the same secret" in result.stderr
    assert connect(target, "root").count_passages() == 0


@pytest.mark.parametrize(
    ("has_tls", "key_flags"), [(True, ["--api-key", "root"]), (False, ["--api-key", "root"]), (False, [])]
)
def test_restore_accepts_a_tls_directory_with_any_url_and_key(source, start_cluster, has_tls, key_flags):
    target = start_cluster(tls=has_tls)
    target.run_command(
        "restore", source.directory, "--revive-keys", "--tls-directory", target.directory / "tls", *key_flags
    )
    flags = ["--api-key", "ann", "--ca-file", target.directory / "tls/ca.crt", "--contains", "merger terms"]
    assert [json.loads(line)["id"] for line in target.run_command("list", *flags).stdout.splitlines()] == [
        "visible"
    ]


def test_restore_that_would_revoke_its_own_key_leaves_the_cluster_open(source, start_cluster):
    target = start_cluster(shards=1)
    import_keys(target.client, [make_key("former", "admin")]).expect_json()
    result = target.run_command(
        "restore", source.directory, "--revive-keys", "--api-key", "former", check=False
    )
    assert result.returncode == 1 and "revokes the API key former" in result.stderr
    assert connect(target, "former").count_passages() == 0
