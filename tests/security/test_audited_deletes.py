"""The audit log names the passages that a document write really deletes."""

from concurrent.futures import ThreadPoolExecutor

from support.audit_log import read_audit_lines
from support.keys import connect, create_admin_key


def test_audit_log_names_each_passage_that_a_document_delete_removes(start_cluster):
    cluster = start_cluster()
    secret = create_admin_key(cluster.client, "root")
    writer, deleter = connect(cluster, secret), connect(cluster, secret)
    passage_ids = [f"lease#{index}" for index in range(150)]

    def add_passages():
        for passage_id in passage_ids:
            writer.put_passage(passage_id, "An added clause.", {"document": "lease"})

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(add_passages)
        while not future.done():
            deleter.send_request("POST", "/v1/documents", {"id": "lease", "delete": True})
        future.result()
    deleted_ids = set(passage_ids) - {passage["id"] for passage in deleter.list_passages()}
    lines = read_audit_lines(cluster, "root")
    logged_ids = {
        id_ for line in lines for id_ in line.get("deleted_ids", []) + line.get("intended_deletes", [])
    }
    assert deleted_ids - logged_ids == set()
