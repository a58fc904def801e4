"""The words that a model was fitted on reach no walled key, and leave the cluster with the model."""

import socket

import pytest
from support.binary import run_driftless
from support.client import Client
from support.corpus import generate_passages
from support.erasure import assert_erasure_awaits
from support.format2_model import FORMAT2_RARE_WORD
from support.recovery import restore_etcd_snapshot, save_etcd_snapshot
from support.waiting import wait_until

SECRET_WORD = FORMAT2_RARE_WORD
MODEL_NOTE = "still holds readable words"


@pytest.fixture(scope="module")
def passages():
    secret_passages = [
        {
            "id": f"secret-{index}",
            "text": f"{SECRET_WORD} {passage['text']}",
            "metadata": {"client": "secret"},
        }
        for index, passage in enumerate(generate_passages(50, seed=3))
    ]
    return generate_passages(500, seed=4) + secret_passages


@pytest.fixture
def drifted_cluster(start_cluster, passages, format2_model_path):
    """A cluster with an incident whose example quotes SECRET_WORD."""
    cluster = start_cluster(shards=1, model=format2_model_path)
    cluster.client.load_passages(passages)
    cluster.client.inject_fault(kind="rare_token", shard=0, replica=0, tokens=[SECRET_WORD])
    wait_until(lambda: list_examples(cluster.client), "the drift is explained")
    cluster.wait_until_verified()
    assert all(example["text"] for example in list_examples(cluster.client))
    return cluster


def list_incidents(client):
    return client.send_request("GET", "/v1/incidents").expect_json()["incidents"]


def list_examples(client):
    explanations = filter(None, (incident["explanation"] for incident in list_incidents(client)))
    return [example for explanation in explanations for example in explanation["examples"]]


def find_files(cluster, text):
    cluster.stop_all()
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    return [path for path in paths if text.encode() in path.read_bytes()]


def test_walled_key_gets_no_explanation(drifted_cluster):
    def create_key(client, **fields):
        secret = client.send_request("POST", "/v1/keys", fields).expect_json()["secret"]
        return Client(drifted_cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})

    admin = create_key(drifted_cluster.client, name="root", role="admin")
    walled = create_key(admin, name="walled", role="read", deny={"client": "secret"})
    assert list_examples(admin)
    assert {(incident["detail"], incident["explanation"]) for incident in list_incidents(walled)} == {
        (None, None)
    }


def test_erasure_leaves_no_word_with_a_format_3_model(start_cluster, fit_model, passages):
    cluster = start_cluster(shards=1, model=fit_model("unreadable", passages))
    cluster.client.load_passages(passages)
    cluster.client.send_request("POST", "/v1/delete", {"filter": {"client": "secret"}}).expect_json()
    assert MODEL_NOTE not in cluster.run_command("erase", "--wait").stdout
    assert find_files(cluster, SECRET_WORD) == []


def test_retired_model_leaves_every_process(drifted_cluster, format2_model_path, tmp_path):
    cluster = drifted_cluster
    example_text = list_examples(cluster.client)[0]["text"][:60]
    cluster.client.send_request("POST", "/v1/delete", {"filter": {"client": "secret"}}).expect_json()
    assert MODEL_NOTE in cluster.run_command("erase", "--wait").stdout
    assert {path.suffix for path in find_files(cluster, example_text)} == {".model"}
    assert len(find_files(cluster, SECRET_WORD)) > len(cluster.list_names("node", "gateway", "controller"))

    cluster.start_all()
    cluster.kill_processes("gateway-1")
    run_driftless("model", "create", "--output", tmp_path / "new.model")
    cluster.run_command("space", "upgrade", "--model", tmp_path / "new.model", "--wait")
    cluster.start_processes("gateway-1")
    cluster.wait_for_full_answers()
    assert MODEL_NOTE not in cluster.run_command("erase", "--wait").stdout
    assert {example["text"] for example in list_examples(cluster.client)} == {""}
    assert find_files(cluster, SECRET_WORD) == []

    # The command that created the cluster still resumes it, and does not bring the model back.
    run_driftless("cluster", "up", "--directory", cluster.directory, "--model", format2_model_path)
    assert not cluster.client.search("termination")["partial"]
    assert find_files(cluster, SECRET_WORD) == []


def test_gateway_with_unreachable_rpc_address_does_not_delay_an_erasure(start_cluster):
    cluster = start_cluster(shards=1, gateways=2)
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))  # It refuses connections, since it does not listen.
        address = f"127.0.0.1:{unused.getsockname()[1]}"
        cluster.kill_processes("gateway-1")
        cluster.update_process(
            "gateway-1", argv=[*cluster.get_process("gateway-1")["argv"], "--advertise", address]
        )
        cluster.start_processes("gateway-1")
        expected = {"name": "gateway-1", "address": address, "alive": True, "zone": None}
        wait_until(
            lambda: any(
                expected.items() <= each.items() for each in cluster.client.get_cluster_state()["gateways"]
            ),
            "the gateway is listed",
        )
        assert "Erased" in cluster.run_command("erase", "--wait").stdout


def test_incidents_leave_no_passage_in_etcd(drifted_cluster, passages):
    cluster = drifted_cluster
    cluster.client.inject_fault(kind="weights", shard=0, replica=1, magnitude=0.5, stored_fraction=1)
    wait_until(
        lambda: any(incident["damaged_vector_count"] > 50 for incident in list_incidents(cluster.client)),
        "an incident reports the damaged vectors",
    )
    cluster.stop_all()
    paths = [path for path in cluster.get_data_directory("etcd-0").rglob("*") if path.is_file()]
    content = b"".join(path.read_bytes() for path in paths)
    assert b'"examples"' in content
    assert [
        value for value in (SECRET_WORD, "secret-", passages[0]["text"][:40]) if value.encode() in content
    ] == []


@pytest.fixture
def cluster_with_outdated_gateway(start_cluster, format2_model_path, tmp_path):
    """gateway-1 is paused, and has missed an upgrade."""
    cluster = start_cluster(shards=1, gateways=2, model=format2_model_path)
    cluster.pause_processes("gateway-1")
    run_driftless("model", "create", "--output", tmp_path / "new.model")
    cluster.run_command("space", "upgrade", "--model", tmp_path / "new.model", "--wait")
    yield cluster
    cluster.resume_processes("gateway-1")


def test_erasure_awaits_a_gateway_that_has_missed_the_upgrade(cluster_with_outdated_gateway):
    cluster = cluster_with_outdated_gateway
    assert_erasure_awaits(cluster, "gateway-1")
    cluster.resume_processes("gateway-1")
    cluster.run_command("erase", "--wait")
    paths = list(cluster.get_data_directory("gateway-1").glob("models/*"))
    assert paths and [path for path in paths if SECRET_WORD.encode() in path.read_bytes()] == []


def restart_other_processes(cluster, stopped_name, while_stopped=lambda: None):
    names = [name for name in cluster.list_names() if name != stopped_name]
    cluster.kill_processes(*names)
    while_stopped()
    cluster.start_processes(*names)
    cluster.wait_for_state(lambda state: state["active_controller"], "a controller is active")
    wait_until(cluster.can_write_all_shards, "the shard accepts writes")


def test_erasure_awaits_a_gateway_that_the_controller_has_forgotten(cluster_with_outdated_gateway):
    cluster = cluster_with_outdated_gateway
    restart_other_processes(cluster, "gateway-1")
    assert_erasure_awaits(cluster, "gateway-1")


def test_erasure_awaits_a_stopped_controller_until_it_is_removed(start_cluster, format2_model_path):
    cluster = start_cluster(shards=1, gateways=2, controllers=2)
    cluster.run_command("space", "upgrade", "--model", format2_model_path, "--wait")
    assert "still running" in cluster.client.send_request("DELETE", "/v1/nodes/gateway-1").expect_error(409)
    cluster.kill_processes("controller-1")
    restart_other_processes(cluster, "controller-1")
    assert_erasure_awaits(cluster, "controller-1")

    # The view on the disk of gateway-1 still lists the removed controller.
    cluster.kill_processes("gateway-1")
    cluster.run_command("nodes", "remove", "controller-1")
    cluster.start_processes("gateway-1")
    cluster.wait_for_full_answers()
    cluster.run_command("erase", "--wait", timeout_s=120)


def test_erasure_awaits_a_gateway_that_joined_after_the_etcd_snapshot(
    start_cluster, format2_model_path, tmp_path
):
    cluster = start_cluster(shards=1, gateways=1, controllers=1, etcd_members=1)
    cluster.options["gateways"] = 2
    save_etcd_snapshot(cluster, tmp_path / "snapshot")  # Starts gateway-1 afterwards.
    cluster.kill_processes("gateway-1")
    cluster.run_command("space", "upgrade", "--model", format2_model_path, "--wait")
    restart_other_processes(
        cluster, "gateway-1", lambda: restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    )
    assert_erasure_awaits(cluster, "gateway-1")
