"""An erasure removes a vector even if its slot is damaged, or its file is an outdated copy."""

import signal

from support.corpus import generate_passages
from support.database_files import flip_bit, get_database


def test_erasure_clears_a_vector_whose_slot_is_damaged(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    assert cluster.client.put_passage("secret", "Zanzibar Holdings admits asbestos liability.") == 1
    (slot_path,) = get_database(cluster, "node-0").glob("vectors/0/*.slots*")
    (data_path,) = slot_path.parent.glob("*.vectors*")
    vector_end = data_path.read_bytes()[-16:]
    assert len(set(vector_end)) > 8
    cluster.client.load_passages(generate_passages(50, seed=5))
    assert vector_end in data_path.read_bytes()
    flip_bit(slot_path, 3)
    cluster.client.delete_passage("secret")
    cluster.run_command("erase", "--wait")
    assert vector_end not in data_path.read_bytes()


def test_erasure_clears_a_vector_of_an_outdated_file(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    cluster.client.put_passage("secret", "Zanzibar Holdings admits asbestos liability.")
    (data_path,) = get_database(cluster, "node-0").glob("vectors/0/*.vectors*")
    vector_end = data_path.read_bytes()[-16:]
    assert len(set(vector_end)) > 8
    cluster.client.load_passages(generate_passages(50, seed=5))
    copies = {path: path.read_bytes() for path in data_path.parent.iterdir()}
    cluster.client.delete_passage("secret")
    cluster.run_command("erase", "--wait")
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    for path, content in copies.items():
        path.write_bytes(content)
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    assert vector_end in data_path.read_bytes()
    cluster.run_command("erase", "--wait")
    assert vector_end not in data_path.read_bytes()
