"""An erasure removes a vector even if its slot is damaged."""

import struct

from support.corpus import generate_passages
from support.database_files import get_database

SLOT_BYTES = 12


def test_erasure_clears_a_vector_whose_slot_is_damaged(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    version = cluster.client.put_passage("secret", "Zanzibar Holdings admits asbestos liability.")
    cluster.client.load_passages(generate_passages(50, seed=5))
    (slot_path,) = get_database(cluster, "node-0").glob("vectors/0/*.slots*")
    (data_path,) = slot_path.parent.glob("*.vectors*")
    (slot,) = struct.unpack_from("<Q", slot_path.read_bytes(), SLOT_BYTES * version)
    size_bytes, offset = divmod(slot, 2**40)
    vector = data_path.read_bytes()[offset : offset + size_bytes]
    assert len(vector) > 16
    with slot_path.open("r+b") as file:
        file.seek(SLOT_BYTES * version)
        file.write(struct.pack("<Q", slot ^ 1 << 30))
    cluster.client.delete_passage("secret")
    cluster.run_command("erase", "--wait")
    assert vector not in data_path.read_bytes()
