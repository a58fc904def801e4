"""What only AsyncClient does. The fixture both_clients runs the tests of the shared behavior on it."""

import asyncio
import inspect
import re
import socket
import subprocess
import sys

import pytest
from driftless import AsyncClient, Client, Passage, UnknownOutcomeError
from support.binary import REPOSITORY

pytestmark = pytest.mark.xdist_group("async_client")
SOURCE_DIRECTORY = REPOSITORY / "clients/python/src"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def test_clients_have_the_same_methods():
    def get_parameters(client_class):
        methods = inspect.getmembers(client_class, inspect.isfunction)
        return {
            name: inspect.signature(method).parameters
            for name, method in methods
            if name == "__init__" or not name.startswith("_")
        }

    assert get_parameters(AsyncClient) == get_parameters(Client)


def test_synchronous_client_imports_no_library():
    program = (
        "import sys, driftless; driftless.Client(); assert not {'aiohttp', 'asyncio'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-Bc", program], cwd=SOURCE_DIRECTORY, check=True)


def test_type_checker_sees_both_interfaces(tmp_path):
    (tmp_path / "program.py").write_text(
        "import driftless\n"
        "async def main() -> None:\n"
        "    reveal_type(driftless.Client().count_passages())\n"
        "    reveal_type(await driftless.AsyncClient().count_passages())\n"
        "    reveal_type(next(driftless.Client().list_passages()).id)\n"
        "    driftless.Client().search('rent', k='3')\n"
    )
    command = [sys.executable, "-m", "mypy", "--strict", "--cache-dir", tmp_path, tmp_path / "program.py"]
    output = subprocess.run(command, cwd=SOURCE_DIRECTORY, capture_output=True, text=True).stdout
    assert re.findall(r'Revealed type is "(?:builtins\.)?(\w+)', output) == ["int", "int", "str"]
    assert 'Argument "k"' in output and "Found 1 error" in output


def test_readme_example_runs(cluster):
    example = re.findall(r"```python\n(.*?)```", (SOURCE_DIRECTORY / "../README.md").read_text(), re.S)[1]
    example = example.replace('"http://127.0.0.1:7700"', repr(cluster.urls))
    result = subprocess.run(
        [sys.executable, "-BXdev", "-c", example], cwd=SOURCE_DIRECTORY, capture_output=True, text=True
    )
    assert "Rent is due monthly." in result.stdout and "Unclosed" not in result.stderr, result.stderr


def test_concurrent_tasks_get_their_own_replies(cluster):
    async def generate_passages():
        for index in range(1000):
            await asyncio.sleep(0)
            yield Passage(f"task-{index}", f"text {index}")

    async def run_tasks():
        async with AsyncClient(cluster.urls) as client:
            assert await client.write_passages(generate_passages()) == 1000
            return await asyncio.gather(*(client.get_passage(f"task-{index}") for index in range(1000)))

    assert [each.text for each in asyncio.run(run_tasks())] == [f"text {index}" for index in range(1000)]


def test_synchronous_iterator_outlives_an_event_loop(cluster):
    async def start_iterator():
        passages = client.list_passages({"test": "loop"}, page_size=2)
        next(passages)
        return passages

    with Client(cluster.urls) as client:
        client.write_passages(Passage(f"loop-{index}", "Rent.", {"test": "loop"}) for index in range(5))
        assert len(list(asyncio.run(start_iterator()))) == 4


def test_warning_of_a_dry_run_names_the_caller(cluster):
    async def run_dry_delete():
        async with AsyncClient(cluster.urls) as client:
            await client.delete_passages({"client": "acme"}, dry_run=True)

    with Client(cluster.urls) as client, pytest.warns(UserWarning) as records:
        client.put_passage("warning", "Rent.", {"client": "ACME"})
        client.delete_passages({"client": "acme"}, dry_run=True)
        asyncio.run(run_dry_delete())
    assert [record.filename for record in records if record.category is UserWarning] == [__file__] * 2


def test_cancelled_task_closes_its_connection_and_its_write_is_cancelled_before_the_next():
    async def run_test():
        requests = asyncio.Queue()

        async def handle_connection(reader, writer):
            await requests.put((await reader.readuntil(b"\r\n\r\n"), reader, writer))

        server = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
        async with server, AsyncClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}") as client:
            task = asyncio.create_task(client.delete_passage("a", idempotency_key="first"))
            _, reader, _ = await requests.get()
            task.cancel()
            await asyncio.gather(task, reader.read(), return_exceptions=True)
            assert task.cancelled()

            task = asyncio.create_task(client.put_passage("a", "Later."))
            header, _, _ = await requests.get()
            task.cancel()
            assert header.startswith(b"DELETE")
            assert b"Cancel-Request: true" in header and b"Idempotency-Key: first" in header

    asyncio.run(asyncio.wait_for(run_test(), 60))


def test_stalled_upload_times_out_and_its_rest_is_not_delivered(monkeypatch):
    async def send_update(url):
        async with AsyncClient(url, retry_timeout_s=0) as client:
            await client.update_passages({"matter": "7" * body_bytes}, set={"state": "signed"})

    body_bytes = 32 << 20
    monkeypatch.setattr("driftless.operations.CHANGE_TIMEOUT_S", 1)
    with socket.create_server(("127.0.0.1", 0)) as server:
        with pytest.raises(UnknownOutcomeError):
            asyncio.run(send_update(f"http://127.0.0.1:{server.getsockname()[1]}"))
        with server.accept()[0] as connection, pytest.raises(ConnectionResetError):
            connection.settimeout(60)
            while connection.recv(1 << 20):
                pass
