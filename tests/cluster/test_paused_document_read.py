"""A document read returns one version, even if a whole amendment runs while its gateway is paused."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from support.client import Client
from support.documents import make_clauses, make_document, write_documents
from support.waiting import wait_until


def test_paused_read_returns_one_version(start_cluster):
    cluster = start_cluster(shards=8)
    write_documents(cluster, make_document("lease", make_clauses(40), revision=0))
    stop_event, revision_sets = threading.Event(), []

    def read_repeatedly():
        with contextlib.closing(Client(cluster.urls[1])) as client:
            while not stop_event.is_set():
                response = client.send_request("GET", "/v1/document?id=lease")
                if response.status != 503:
                    passages = response.expect_json()["passages"]
                    revision_sets.append({passage["metadata"]["revision"] for passage in passages})

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_repeatedly) for _ in range(4)]
        try:
            for revision in range(60):
                wait_until(lambda expected=revision: revision_sets.count({expected}) > 8, "reads succeed")
                cluster.pause_processes("gateway-1")
                write_documents(cluster, make_document("lease", make_clauses(40), revision=revision + 1))
                cluster.resume_processes("gateway-1")
        finally:
            stop_event.set()
            cluster.resume_processes("gateway-1")
    for reader in readers:
        reader.result()
    assert [revisions for revisions in revision_sets if len(revisions) != 1] == []
