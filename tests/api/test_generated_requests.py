"""No generated request, valid or mutated, ends a process, gets a 500 or hangs.

DRIFTLESS_REQUEST_SEEDS=FIRST-LAST runs other seeds. A seed fixes the requests, apart from the values of replies.
"""

import collections
import os
import random

import pytest
from request_generator import FIELDS, RequestGenerator
from support.client import CONNECTION_ERRORS, Client
from support.documents import make_clauses, make_document, write_documents
from support.keys import create_admin_key
from support.repositories import DirectoryRepository
from support.walls import create_key

FIRST_SEED, LAST_SEED = map(int, os.environ.get("DRIFTLESS_REQUEST_SEEDS", "1-1").split("-"))
ROUND_COUNT = 12
REQUEST_TIMEOUT_S = 90
# These keep shards from serving, so they run last.
DISRUPTIVE_OPERATIONS = ["beginRestore", "finishRestore", "cancelRestore", "splitShards", "injectFault"]
# How many requests a round has of an operation with a JSON body. It has 2 of each other one.
BODY_REQUEST_COUNT = 12
# These replies have values for later requests.
RECORDED_MEMBERS = {"next_cursor": "cursor", "backup": "backup"}


class Session:
    def __init__(self, cluster, seed, repository):
        self._random = random.Random(seed)
        self._cluster = cluster
        # Generated locations would make the cluster use other directories and hosts, and a generated number of
        # shards would take minutes.
        location = repository.format_location()
        pinned_members = {
            "repository": [location] * 5 + [location | {"token": ""}, {"url": 1}, None],
            "shard_count": [0, 1, 3, -1, 2.5, "3", 4097, 2**32 + 3, None],
        }
        document = cluster.client.send_request("GET", "/openapi.json").expect_json()
        self.generator = RequestGenerator(document, seed, pinned_members)
        self.statuses = collections.defaultdict(collections.Counter)
        self.admin = self._connect(create_admin_key(cluster.client, "root"))
        self._writer = self._connect(create_key(self.admin, "ann", "write", deny={"client": "acme"}))
        self.generator.record_value("importKeys", self.admin.send_request("GET", "/v1/export/keys").body)

    def _connect(self, secret):
        return Client(self._cluster.urls[0], REQUEST_TIMEOUT_S, {"Authorization": f"Bearer {secret}"})

    def send_generated_request(self, operation_id):
        request = self.generator.generate_request(operation_id)
        client = self._writer if self._random.random() < 0.25 else self.admin
        description = f"{request!r:.3000}"
        try:
            response = client.send_request(request.method, request.target, request.body, request.headers)
        except CONNECTION_ERRORS as error:
            pytest.fail(f"{error!r} for {description}\n{self._cluster.list_defects()}")
        # The errors of lines and of batched searches are in a reply with status 200.
        assert response.status != 500 and b'"code":"internal"' not in response.body, (
            f"{response.body[:500]} for {description}\n{self._cluster.read_log('gateway-0')[-500:]}"
        )
        self.statuses[operation_id][response.status] += 1
        if response.headers.get_content_type() == "application/json":
            reply = response.parse_json()
            assert response.status < 400 or reply["error"]["message"], description
            for member, name in RECORDED_MEMBERS.items():
                if isinstance(reply, dict) and reply.get(member):
                    self.generator.record_value(name, reply[member])

    def reset_state(self):
        """Remove the walls and declarations that would refuse most requests, and write the documents again."""
        for wall in self.admin.send_request("GET", "/v1/walls").expect_json()["walls"]:
            self.admin.send_request("DELETE", f"/v1/walls/{wall['name']}")
        for field in FIELDS[:4]:
            self.admin.send_request("DELETE", f"/v1/schema/{field}")
        self.admin.send_request("POST", "/v1/documents", list_documents(), {"Wall-Removal": "allow"})


def list_documents():
    return [
        make_document(name, make_clauses(3), matter="007", client=client, amount=12.5, signed="2021-03-04")
        for name, client in (("lease", "globex"), ("nda", "acme"))
    ]


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_request_ends_a_process_or_meets_a_defect(start_cluster, tmp_path, seed):
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    write_documents(cluster, *list_documents())
    repository = DirectoryRepository(tmp_path / "repository")
    repository.create_backup(cluster)
    session = Session(cluster, seed, repository)
    operation_ids = [
        operation_id
        for operation_id, (*_, operation) in session.generator.operations.items()
        for _ in range(BODY_REQUEST_COUNT if "requestBody" in operation else 2)
        if operation_id not in DISRUPTIVE_OPERATIONS
    ]
    shuffler = random.Random(seed)
    for _ in range(ROUND_COUNT):
        shuffler.shuffle(operation_ids)
        for operation_id in operation_ids:
            session.send_generated_request(operation_id)
        session.reset_state()
    for operation_id in DISRUPTIVE_OPERATIONS:
        for _ in range(2 * ROUND_COUNT):
            session.send_generated_request(operation_id)

    print(*(f"{name}: {dict(counts)}" for name, counts in session.statuses.items()), sep="\n")
    assert session.statuses.keys() == session.generator.operations.keys()
    for operation_id in (
        "search",
        "putPassage",
        "writeDocuments",
        "countPassages",
        "updatePassages",
        "putWall",
    ):
        assert {200, 400} <= session.statuses[operation_id].keys(), operation_id
    assert not cluster.list_defects()
    for name in cluster.list_names("gateway", "node", "controller"):
        assert "has thrown an exception" not in cluster.read_log(name)
