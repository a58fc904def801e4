"""The Python client in forked processes, and behind a proxy that normalizes paths."""

import contextlib
import multiprocessing
import posixpath
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote, unquote

import pytest
from driftless import Client, Passage, RequestError
from support.client import Client as DirectClient

pytestmark = pytest.mark.xdist_group("client_process_and_proxy")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2, nodes=1, gateways=1, controllers=1)


@pytest.fixture
def normalizing_proxy_url(cluster):
    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            path, separator, query_string = self.path.partition("?")
            target = quote(posixpath.normpath(unquote(path))) + separator + query_string
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(DirectClient(cluster.urls[0])) as gateway:
                response = gateway.send_request(self.command, target, body or None)
            self.send_response(response.status)
            self.end_headers()
            self.wfile.write(response.body)

        do_GET = do_PUT = do_DELETE = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_forked_processes_get_their_own_replies(cluster):
    def check_gets(index):
        assert {client.get_passage(f"fork-{index}").text for _ in range(100)} == {f"text {index}"}
        client.close()

    with Client(cluster.urls[0]) as client:
        client.write_passages(Passage(f"fork-{index}", f"text {index}") for index in range(5))
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=check_gets, args=(index,)) for index in range(4)]
        for process in processes:
            process.start()
        check_gets(4)
        for process in processes:
            process.join()
    assert [process.exitcode for process in processes] == [0] * 4


@pytest.mark.parametrize(
    "passage_id", ["a/../b", "./b", "/b", "b/", "..", "../bulk", "b?x#y", "%62", "a+b &id=b"]
)
@pytest.mark.usefixtures("both_clients")
def test_a_normalizing_proxy_does_not_change_an_id(cluster, normalizing_proxy_url, passage_id):
    cluster.client.put_passage("b", "unrelated")
    with Client(normalizing_proxy_url) as client:
        client.put_passage(passage_id, "addressed")
        assert cluster.client.get_passage(passage_id)["text"] == "addressed"
        assert client.get_passage(passage_id).id == passage_id
        client.delete_passage(passage_id)
    assert cluster.client.get_passage(passage_id) is None
    assert cluster.client.get_passage("b")["text"] == "unrelated"


def test_a_missing_route_is_not_a_missing_passage(cluster, monkeypatch):
    with Client(cluster.urls[0]) as client:
        assert client.get_passage("absent") is None
        monkeypatch.setattr("driftless.operations.make_passage_path", lambda _: "/v1/unknown")
        with pytest.raises(RequestError) as raised:
            client.get_passage("absent")
    assert (raised.value.code, raised.value.resource) == ("not_found", None)


def test_an_id_query_is_decoded_like_a_form(cluster):
    reply = cluster.client.send_request("DELETE", "/v1/passage?%69d=a+b%2B/c=d?&").expect_json()
    assert reply["id"] == "a b+/c=d?"


@pytest.mark.parametrize("query_string", ["", "?id=", "?id=a&id=b", "?name=b", "?id=%zz"])
def test_an_ambiguous_id_query_is_refused(cluster, query_string):
    cluster.client.send_request("DELETE", "/v1/passage" + query_string).expect_error(400)
