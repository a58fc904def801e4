"""A change by filter and a read miss no document that is amended while they are on their way to its shard."""

import itertools
from contextlib import ExitStack, closing

import pytest
from support.client import Client, encode_json_lines
from support.documents import make_clauses, make_document, write_documents
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until


def create_document_without_first_passage(cluster, document_id):
    """Return the shard of a new document whose only passage is ID#1."""
    write_documents(cluster, make_document(document_id, make_clauses(2), client=f"of-{document_id}"))
    cluster.client.delete_passage(f"{document_id}#0")
    return cluster.client.get_passage(f"{document_id}#1")["shard"]


@pytest.mark.parametrize("is_read", [False, True], ids=["delete", "read"])
def test_request_finds_a_document_whose_passages_are_all_replaced_meanwhile(start_cluster, is_read):
    # Without TLS, a proxy recognizes a listing by the filter's value, and a read by the ID.
    cluster = start_cluster(shards=2, replicas=1, nodes=2, insecure=True)
    document_ids = (f"lease-{index}" for index in itertools.count())

    def try_request():
        """Return the filter and the reply, or None if the amendment has outlasted the listing's timeout."""
        document_id = next(document_ids)
        shard = create_document_without_first_passage(cluster, document_id)
        (replica,) = cluster.client.get_cluster_state()["shards"][shard]["replicas"]
        proxy, search_filter = proxies[replica["node"]], {"client": f"of-{document_id}"}
        amendment_replies = []

        def amend_before_listing(data):
            # The amendment writes ID#0 with the stored metadata, and deletes ID#1.
            if (document_id if is_read else search_filter["client"]).encode() in data:
                proxy.on_request = lambda data: None
                body = encode_json_lines([make_document(document_id, make_clauses(1, "Vendor"))])
                with closing(Client(cluster.urls[1])) as client:
                    amendment_replies.append(client.send_request("POST", "/v1/documents", body))

        proxy.on_request = amend_before_listing
        if is_read:
            response = cluster.client.send_request("GET", f"/v1/document?id={document_id}")
        else:
            response = cluster.client.send_request(
                "POST", "/v1/delete", {"filter": search_filter, "confirm": True}
            )
        (amendment_reply,) = wait_until(lambda: amendment_replies, "the amendment has ended")
        assert amendment_reply.expect_json()["errors"] == []
        return response.status not in (429, 503) and (search_filter, response.expect_json())

    with ExitStack() as stack:
        cluster.stop_all()
        proxies = {}
        for name in cluster.list_names("node"):
            proxies[name] = stack.enter_context(TcpProxy(cluster.get_process(name)["address"]))
            set_argument(cluster, name, "--advertise", proxies[name].address)
        cluster.start_all()
        search_filter, reply = wait_until(try_request, "a request succeeds")
        if is_read:
            assert [passage["text"] for passage in reply["passages"]] == make_clauses(1, "Vendor")
        else:
            assert (reply, cluster.client.count_passages(search_filter)) == ({"deleted_count": 1}, 0)
