"""A revocation stops the running backup or prune of its key."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.repositories import ACCESS_KEY_ID, SECRET_ACCESS_KEY, Repository
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("revoked_backup")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(shards=1)
    cluster.client.put_passage("lease", "The rent is due.")
    return cluster


@pytest.fixture(scope="module")
def root_secret(cluster):
    return create_admin_key(cluster.client, "root")


@contextlib.contextmanager
def revoke_during_request(cluster, root_secret, repository, name, run_request, should_hold):
    """Revoke a new key while run_request(repository, secret) waits for an S3 request that should_hold selects.

    Yield the result of run_request, and the list of the S3 writes that begin after the revocation.
    """
    admin = connect(cluster, root_secret)
    is_held, is_revoked, later_writes = threading.Event(), threading.Event(), []

    def hold_request(data):
        request_line = data.partition(b"\r\n")[0]
        if is_revoked.is_set() and request_line.startswith((b"PUT ", b"DELETE ")):
            later_writes.append(request_line)
        elif should_hold(request_line):
            is_held.set()
            is_revoked.wait(60)

    address = repository.variables["AWS_ENDPOINT_URL"].removeprefix("http://")
    with TcpProxy(address) as proxy, ThreadPoolExecutor(1) as executor:
        proxy.on_request = hold_request
        variables = repository.variables | {"AWS_ENDPOINT_URL": f"http://{proxy.address}"}
        future = executor.submit(
            run_request, Repository(repository.url, variables), create_admin_key(admin, name)
        )
        assert is_held.wait(60)
        admin.send_request("DELETE", f"/v1/keys/{name}").expect_json()
        is_revoked.set()
        yield future.result(), later_writes


def test_revoked_backup_stores_no_index_and_no_manifest(cluster, root_secret, s3_repository):
    def run_backup(repository, secret):
        return repository.run_command(cluster, "backup", "--api-key", secret, check=False)

    def is_pack_upload(request_line):
        return request_line.startswith(b"PUT ") and b"/data/" in request_line

    def has_upload_ended():
        return any(
            "revoked during the backup" in cluster.read_log(name) for name in cluster.list_names("node")
        )

    with revoke_during_request(cluster, root_secret, s3_repository, "copier", run_backup, is_pack_upload) as (
        result,
        writes,
    ):
        assert result.returncode != 0 and "revoked" in result.stderr
        wait_until(has_upload_ended, "the node has ended its upload")
        assert writes == []
    assert [backup["state"] for backup in s3_repository.list_backups()] == ["unfinished"]


def test_revoked_prune_deletes_nothing_more(cluster, root_secret, s3_repository):
    for _ in range(3):
        s3_repository.create_backup(cluster, "--api-key", root_secret)

    def run_prune(repository, secret):
        location = {"url": repository.url, "endpoint": repository.variables["AWS_ENDPOINT_URL"]}
        location |= {"access_key_id": ACCESS_KEY_ID, "secret_access_key": SECRET_ACCESS_KEY}
        body = {"repository": location, "keep_last": 1}
        return connect(cluster, secret).send_request("POST", "/v1/backups/prune", body)

    def is_deletion(request_line):
        return request_line.startswith(b"DELETE ")

    with revoke_during_request(cluster, root_secret, s3_repository, "pruner", run_prune, is_deletion) as (
        response,
        writes,
    ):
        assert "revoked" in response.expect_error(401)
        assert writes == []
    assert len(s3_repository.list_backups()) == 2
