"""Each backup that has succeeded can be restored, and each command that an error advises completes its restore."""

import hashlib
import queue
import re
import shlex
import signal
import subprocess

import pytest
from support.binary import BINARY, run_driftless
from support.client import encode_json_lines
from support.http_proxy import run_http_proxy
from support.keys import connect, create_admin_key
from support.oidc import Provider
from support.repositories import read_contents
from support.waiting import wait_until
from support.walls import create_key, put_wall


@pytest.fixture(params=["export", "repository"])
def location(request, tmp_path):
    """The arguments of `backup` and `restore` that name a backup."""
    return [tmp_path / "export"] if request.param == "export" else ["--repository", tmp_path / "repository"]


def load_clauses(cluster, count=20):
    cluster.client.load_passages(
        [
            {
                "id": f"p{index}",
                "text": f"Clause {index}.",
                "metadata": {"fee": index, "client": f"c{index % 2}"},
            }
            for index in range(count)
        ]
    )


def get_advised_flags(message):
    return re.search(r"(?:again with|add) (--[a-z-]+(?: --[a-z-]+)*)", message)[1].split()


def run_until_request(cluster, path_prefix, *arguments, before_kill=lambda path: None, after_path_prefix=""):
    """Kill a command at its first request for path_prefix that follows one for after_path_prefix.

    The cluster never gets that request. Return the command's error output.
    """
    started = queue.Queue()
    paths = []

    def select_url(path):
        paths.append(path)
        if not path.startswith(path_prefix) or not any(each.startswith(after_path_prefix) for each in paths):
            return cluster.urls[0]
        before_kill(path)
        started.get().kill()
        return None

    with (
        run_http_proxy(select_url) as url,
        subprocess.Popen([BINARY, *arguments, "--url", url], stderr=subprocess.PIPE, text=True) as process,
    ):
        started.put(process)
        output = process.stderr.read()
    assert process.returncode == -signal.SIGKILL, output
    return output


def list_wall_names(admin):
    return [wall["name"] for wall in admin.send_request("GET", "/v1/walls").expect_json()["walls"]]


def test_advised_commands_finish_the_restore_and_add_the_keys(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster(shards=3)
    load_clauses(source)
    secret = create_admin_key(source.client, "root")
    reader = connect(target, create_key(connect(source, secret), "bob"))
    put_wall(connect(source, secret), "conflict", {"client": "c0"}, deny=["key:bob"])
    source.run_command("backup", *location, "--api-key", secret)
    command = ["restore", *location, "--api-key", secret]
    admin = connect(target, secret)

    # Another attempt takes over before the last step.
    paths = []

    def take_over(path):
        paths.append(path)
        if path.startswith("/v1/restore/finish"):
            begin_path = next(each for each in paths if each.startswith("/v1/restore/begin"))
            admin.send_request("POST", re.sub(r"attempt=\d+", "attempt=1", begin_path)).expect_json()
        return target.urls[0]

    with run_http_proxy(take_over) as url:
        messages = [run_driftless(*command, "--url", url, check=False).stderr.splitlines()[-1]]
    messages.append(admin.send_request("PUT", "/v1/passages/a", {"text": "Rent."}).expect_error(503))
    wait_until(
        lambda: "restore" in target.run_command("status", "--api-key", secret).stdout,
        "status names the restore",
    )
    messages.append(target.run_command("status", "--api-key", secret).stdout)
    assert [get_advised_flags(message) for message in messages] == [["--merge"]] * 3
    advice = target.run_command(*command, "--merge").stderr
    assert admin.count_passages() == 20 and list_wall_names(admin) == ["conflict"]

    # Adding the keys undoes no change of a wall.
    admin.send_request("DELETE", "/v1/walls/conflict").expect_json()
    reader.send_request("POST", "/v1/count", {}).expect_error(401)
    target.run_command(*command, *get_advised_flags(advice))
    assert reader.count_passages() == 20 and list_wall_names(admin) == []
    target.run_command(*command, "--merge", "--revoke-key", "bob")
    reader.send_request("POST", "/v1/count", {}).expect_error(401)

    admin.delete_passage("p0")
    advice = target.run_command(*command, check=False).stderr
    if location[0] == "--repository":
        assert "use --only-missing" in advice
        target.run_command(*command, "--only-missing")
    else:
        *load_arguments, pattern = shlex.split(re.search(r"run: driftless (.*?\.gz)", advice)[1])
        paths = location[0].glob(pattern.removeprefix("DIRECTORY/"))
        target.run_command(*load_arguments, *paths, "--api-key", secret)
    assert admin.count_passages() == 20


def test_earlier_backup_needs_consent_if_the_latest_is_damaged(start_small_cluster, directory_repository):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    earlier_id, latest_id = (directory_repository.create_backup(source)["backup"] for _ in range(2))
    (directory_repository.path / "manifests" / latest_id).write_bytes(b"damaged")
    result = directory_repository.run_command(target, "restore", "--backup", earlier_id, check=False)
    assert result.returncode == 1 and latest_id in result.stderr and target.client.count_passages() == 0
    directory_repository.run_command(
        target, "restore", "--backup", earlier_id, *get_advised_flags(result.stderr)
    )
    assert target.client.count_passages() == 20


def test_advised_admin_key_resumes_a_restore_whose_keys_are_installed(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    secret = create_admin_key(source.client, "root")
    source.run_command("backup", *location, "--api-key", secret)
    command = ["restore", *location, "--revive-keys"]
    run_until_request(target, "/v1/restore/finish", *command)
    assert "admin keys as --api-key" in target.run_command(*command, "--merge", check=False).stderr
    target.run_command(*command, "--merge", "--api-key", secret)
    assert connect(target, secret).count_passages() == 20


def test_advised_flag_lets_a_prune_pass_an_unfinished_backup(shared_cluster, directory_repository):
    backup_ids = []
    for index in range(3):
        shared_cluster.client.put_passage("lease", f"The rent is {index}.")
        backup_ids.append(directory_repository.create_backup(shared_cluster)["backup"])
    # The last backup has no manifest, and its start object names no base.
    (directory_repository.path / "manifests" / backup_ids[2]).unlink()
    (directory_repository.path / "started" / backup_ids[2]).write_bytes(b"")
    command = ["backups", "prune", "--keep-last", 1]
    advice = directory_repository.run_command(None, *command).stderr
    paths = set(directory_repository.path.glob("data/*"))
    assert directory_repository.run_command(None, *command, *get_advised_flags(advice)).stderr == ""
    assert set(directory_repository.path.glob("data/*")) < paths
    directory_repository.run_command(None, "restore", "--verify-only", "--backup", backup_ids[1])


def test_backup_without_keys_gets_an_admin_key_for_a_later_wall(start_small_cluster, directory_repository):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    backup_id = directory_repository.create_backup(source)["backup"]
    secret = create_admin_key(source.client, "root")
    put_wall(connect(source, secret), "conflict", {"client": "c0"}, deny=["group:sales"])
    directory_repository.create_backup(source, "--api-key", secret)
    output = directory_repository.run_command(target, "restore", "--backup", backup_id).stdout
    admin = connect(target, re.search(r"has the secret (\S+)", output)[1])
    assert admin.count_passages() == 20 and list_wall_names(admin) == ["conflict"]


def test_administrator_restores_with_a_token(start_small_cluster, tmp_path):
    source = start_small_cluster()
    load_clauses(source)
    source.run_command("backup", tmp_path / "export")
    (tmp_path / "provider").mkdir()
    with Provider(tmp_path / "provider") as provider:
        target = start_small_cluster(
            gateway_argument=[*provider.gateway_arguments, "--oidc-admin-group=operators"]
        )
        token = provider.sign_token(groups=["operators"])
        target.run_command("restore", tmp_path / "export", "--api-key", token)
        assert connect(target, token).count_passages() == 20


def test_wall_against_the_restoring_key_stops_no_attempt(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    secret = create_admin_key(source.client, "root")
    denied_secret = create_key(connect(source, secret), "dana", "admin")
    put_wall(connect(source, secret), "conflict", {"client": "c0"}, deny=["key:dana"])
    source.run_command("backup", *location, "--api-key", secret)
    command = ["restore", *location, "--api-key", denied_secret, "--revive-keys"]
    assert "rejected" not in run_until_request(target, "/v1/restore/finish", *command)
    target.run_command(*command, "--merge")
    assert [connect(target, each).count_passages() for each in (secret, denied_secret)] == [20, 10]


def test_key_with_an_empty_deny_list_of_release_0_1_0_is_restored(start_small_cluster, location):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    secret = create_admin_key(source.client, "root")
    key = {"name": "ann", "role": "read", "deny": {"client": ["c0"], "matter": []}, "revoked": False}
    key |= {"secret_sha256": hashlib.sha256(b"ann").hexdigest(), "value_rules": 1}
    connect(source, secret).send_request("POST", "/v1/import/keys", encode_json_lines([key])).expect_json()
    source.run_command("backup", *location, "--api-key", secret)
    target.run_command("restore", *location, "--revive-keys", "--api-key", secret)
    assert connect(target, "ann").count_passages() == 10


def test_declaration_that_was_removed_and_repeated_during_the_backup_is_left_out(
    start_small_cluster, tmp_path
):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.declare_field("fee", "number")
    source.client.declare_field("client")
    load_clauses(source)
    steps = []

    def change_schema(path):
        if path.startswith("/v1/export/passages") and not steps:
            source.run_command("schema", "remove", "fee")
            steps.append(source.client.put_passage("new", "A new clause.", {"fee": "to be agreed"}))
        elif path.startswith("/v1/schema") and steps:
            source.client.delete_passage("new")
            source.client.declare_field("fee", "number")
        return source.urls[0]

    with run_http_proxy(change_schema) as url:
        run_driftless("backup", tmp_path / "export", "--url", url)
    assert "the field fee" in run_until_request(target, "/v1/restore/finish", "restore", tmp_path / "export")
    target.run_command("restore", tmp_path / "export", "--merge")
    assert target.client.count_passages() == 21
    fields = target.client.send_request("GET", "/v1/schema").expect_json()["fields"]
    assert [declaration["field"] for declaration in fields] == ["client"]


def test_filter_is_checked_before_the_target_closes(start_small_cluster, directory_repository):
    source, target = start_small_cluster(), start_small_cluster()
    load_clauses(source)
    source.client.put_passage("open", "Notice.", {"fee": "60 days"})
    directory_repository.create_backup(source)
    for expression, expected_text in (("clinet=c0", "clinet"), ("fee>=10", "skip_unreadable")):
        result = directory_repository.run_command(target, "restore", "--filter", expression, check=False)
        assert result.returncode == 1 and expected_text in result.stderr
        assert target.client.count_passages() == 0

    directory_repository.run_command(target, "restore", "--filter", "fee>=10", "--skip-unreadable")
    assert target.client.count_passages() == 10


def test_restore_with_another_model_waits_for_a_split(start_small_cluster, tmp_path):
    source, target = start_small_cluster(), start_small_cluster(shards=2)
    load_clauses(source)
    run_driftless("model", "create", "--seed", 5, "--output", tmp_path / "model")
    source.run_command("space", "upgrade", "--model", tmp_path / "model", "--wait")
    source.run_command("backup", tmp_path / "export")
    target.client.send_request("POST", "/v1/restore/begin?backup=1&attempt=1").expect_json()
    target.run_command("shards", "split", "--to", 4)
    target.client.send_request("POST", "/v1/restore/cancel?attempt=2").expect_error(412)
    requests = []

    def open_target(path):
        """Keeps the split from finishing until the command begins."""
        if path.startswith("/v1/restore/begin") and not requests:
            requests.append(target.client.send_request("POST", "/v1/restore/cancel?attempt=1").expect_json())
        return target.urls[0]

    with run_http_proxy(open_target) as url:
        run_driftless("restore", tmp_path / "export", "--url", url)
    assert read_contents(target) == read_contents(source)


@pytest.mark.long
def test_restore_into_hundreds_of_shards_resumes_after_each_step(start_small_cluster, location, tmp_path):
    source, target = start_small_cluster(), start_small_cluster(shards=300, nodes=2)
    source.client.declare_field("fee", "number")
    load_clauses(source, 1000)
    run_driftless("model", "create", "--seed", 5, "--output", tmp_path / "model")
    source.run_command("space", "upgrade", "--model", tmp_path / "model", "--wait")
    expected = read_contents(source)
    secret = create_admin_key(source.client, "root")
    put_wall(connect(source, secret), "conflict", {"client": "c0"}, deny=["group:sales"])
    source.run_command("backup", *location, "--api-key", secret)
    command = ["restore", *location, "--api-key", secret]
    write_path = "/v1/backups/restore" if location[0] == "--repository" else "/v1/bulk"
    for path_prefix in ("/v1/restore/begin", "/v1/cluster", "/v1/space"):
        run_until_request(target, path_prefix, *command)
    run_until_request(target, "/v1/cluster", *command, after_path_prefix="/v1/space")  # Awaits the model.
    for path_prefix in ("/v1/schema/fee", "/v1/import/keys", write_path):
        run_until_request(target, path_prefix, *command)
    run_until_request(target, "/v1/import/keys", *command, after_path_prefix=write_path)  # The walls.

    # The last step opens the first shard, and cannot reach those of the other node.
    response = connect(target, secret).send_request("GET", "/v1/cluster")
    other_node = (
        "node-1" if response.expect_json()["shards"][0]["replicas"][0]["node"] == "node-0" else "node-0"
    )

    def finish_partially(path):
        target.kill_processes(other_node)
        assert connect(target, secret).send_request("POST", path).status == 503

    run_until_request(target, "/v1/restore/finish", *command, before_kill=finish_partially)
    target.start_processes(other_node)
    assert "already finished" in target.run_command(*command).stdout
    assert list_wall_names(connect(target, secret)) == ["conflict"]
    passages = connect(target, secret).list_passages()
    assert {passage["id"]: passage["text"] for passage in passages} == {
        passage_id: passage["text"] for passage_id, passage in expected.items()
    }
