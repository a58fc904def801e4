"""A search with hits_per_group reads each shard in one state."""

from support.proxy import TcpProxy
from support.recovery import set_argument


def test_hits_per_group_has_a_passage_that_changes_its_group_before_each_search(start_cluster):
    """The passage is in the document's group unless a search names that group."""
    cluster = start_cluster(shards=1, replicas=1, nodes=1, controllers=1, gateways=2, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        writer = cluster.get_client(1)
        writer.put_passage("lease#0", "Rent", {"document": "lease", "state": "signed"})

        def move_passage(is_in_group):
            metadata = {"document": "lease" if is_in_group else "memo", "state": "signed"}
            writer.put_passage("note", "Rent is due on notice.", metadata)

        move_passage(True)
        proxy.on_request = lambda data: b"unsigned" in data and move_passage(b"lease" not in data)
        options = {"collapse": "document", "hits_per_group": 5, "timeout_ms": 30000, "allow_partial": False}
        answer = cluster.client.search("rent", filter={"state": ["signed", "unsigned"]}, **options)
    assert sorted(hit["id"] for hit in answer["hits"]) == ["lease#0", "note"]
