"""The client manages named walls."""

import pytest
from driftless import Client, RequestError, Wall
from support.keys import connect, create_admin_key
from support.walls import create_key


def test_client_stores_reads_and_deletes_walls(start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.put_passage("a", "Rent.", {"matter": "a"})
    secret = create_admin_key(cluster.client, "root")
    lawyer = connect(cluster, create_key(connect(cluster, secret), "ann"))
    walls = [Wall("a", {"matter": "a"}, allow_only=[]), Wall("b", {"matter": "b"}, deny=["key:ann"])]
    with Client(cluster.urls, api_key=secret) as client:
        client.put_walls(walls)
        assert (client.list_walls(), lawyer.count_passages()) == (walls, 0)
        client.put_wall(Wall("a", {"matter": "a"}, allow_only=("key:ann",)))
        assert (client.get_wall("a").allow_only, lawyer.count_passages()) == (["key:ann"], 1)
        client.delete_wall("a")
        assert client.get_wall("a") is None
        with pytest.raises(RequestError, match="neither"):
            client.put_wall(Wall("c", {"matter": "c"}))
