"""A backup holds the API keys, and a restore installs them before any passage."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from support.client import Client, encode_json_lines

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
        restore = executor.submit(target.run_command, "restore", source.directory, *flags)
        while not restore.done():
            target.get_client(1).send_request("GET", "/v1/passages/hidden").expect_error(401, 404)
    assert "203 API keys restored" in restore.result().stdout
    assert connect(target, "ann").get_passage("visible") and not connect(target, "ann").get_passage("hidden")
    connect(target, "former").send_request("GET", "/v1/passages/visible").expect_error(401)
    source_keys, target_keys = list_keys(source.cluster), list_keys(target)
    assert all(key in target_keys for key in source_keys)
    assert [key["revoked"] for key in target_keys if key not in source_keys] == ([] if flags else [True])


def test_restore_undoes_no_key_or_revocation_of_the_target(source, start_cluster):
    target = start_cluster()
    keys = [
        make_key("new secret", "admin") | {"name": "root"},
        make_key("ann", revoked=True),
        make_key("former"),
    ]
    import_keys(target.client, keys).expect_json()
    result = target.run_command("restore", source.directory, "--api-key", "new secret")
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
