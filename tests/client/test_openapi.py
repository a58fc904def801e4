"""/openapi.json describes what a real gateway accepts and returns."""

import json
import re
from urllib.parse import quote, urlencode

import pytest
from jsonschema import Draft202012Validator, RefResolver
from support.binary import REPOSITORY
from support.drift import wait_for_repair
from support.repositories import DirectoryRepository
from support.waiting import wait_until


def forbid_undocumented_fields(value):
    """The served document allows later additions. Here, every field of a reply has to be described."""
    if isinstance(value, list):
        return [forbid_undocumented_fields(element) for element in value]
    if not isinstance(value, dict):
        return value
    strict = {"additionalProperties": False} if "properties" in value else {}
    return strict | {key: forbid_undocumented_fields(member) for key, member in value.items()}


class DescribedApi:
    """Sends requests by operation ID, and checks requests and replies against the document."""

    def __init__(self, client):
        self._client = client
        self.document = forbid_undocumented_fields(client.send_request("GET", "/openapi.json").expect_json())
        self._resolver = RefResolver.from_schema(self.document)
        self.operations = {
            operation["operationId"]: (method.upper(), path, item.get("parameters", []), operation)
            for path, item in self.document["paths"].items()
            for method, operation in item.items()
            if method != "parameters"
        }
        self.succeeded_ids = set()
        self.headers = {}

    def resolve_reference(self, value):
        return self._resolver.resolve(value["$ref"])[1] if "$ref" in value else value

    def create_validator(self, schema):
        Draft202012Validator.check_schema(schema)
        return Draft202012Validator(schema, resolver=self._resolver)

    def call_operation(self, operation_id, body=None, status=200, **arguments):
        """The body and the parameters default to the document's examples."""
        method, path, path_parameters, operation = self.operations[operation_id]
        query = {}
        for parameter in map(self.resolve_reference, path_parameters + operation.get("parameters", [])):
            value = arguments.get(parameter["name"], parameter.get("example"))
            if parameter["in"] == "path":
                path = path.replace(f"{{{parameter['name']}}}", quote(value, safe=""))
            elif parameter["in"] == "query" and value is not None:
                query[parameter["name"]] = value
        if "requestBody" in operation and not isinstance(body, bytes):
            (content,) = operation["requestBody"]["content"].values()
            body = content["example"] if body is None else body
            assert self.create_validator(content["schema"]).is_valid(body) == (status != 400)

        response = self._client.send_request(
            method, f"{path}?{urlencode(query)}" if query else path, body, self.headers
        )
        assert response.status == status, response.body
        described = self.resolve_reference(
            operation["responses"].get(str(status), operation["responses"]["default"])
        )
        content_type = response.headers.get_content_type()
        reply = response.parse_json() if content_type == "application/json" else response.body
        if schema := described["content"][content_type].get("schema"):
            self.create_validator(schema).validate(reply.decode() if isinstance(reply, bytes) else reply)
        if status < 300:
            self.succeeded_ids.add(operation_id)
        return reply


@pytest.fixture
def cluster(start_cluster, sample_passages):
    """With a fourth node, which can be drained."""
    cluster = start_cluster(nodes=4)
    cluster.client.load_passages(sample_passages)
    return cluster


@pytest.fixture
def api(cluster):
    return DescribedApi(cluster.client)


def test_every_operation_replies_as_described(api, cluster, other_model_path, start_cluster, tmp_path):
    call_passage_operations(api)
    call_backup_operations(api, cluster, DirectoryRepository(tmp_path / "repository"))
    call_drift_operations(api, cluster)
    call_admin_operations(api, cluster, other_model_path)
    call_key_operations(api)
    empty_api = DescribedApi(start_cluster(shards=1).client)
    for operation_id in ("beginRestore", "cancelRestore", "beginRestore"):
        empty_api.call_operation(operation_id)
    empty_api.call_operation("finishRestore", b"")
    assert api.succeeded_ids | empty_api.succeeded_ids == set(api.operations)


def call_passage_operations(api):
    for operation_id in ("declareField", "getSchema", "removeDeclaration", "declareField"):
        api.call_operation(operation_id)
    for field in ("client", "contract_type", "matter", "x"):
        api.call_operation("declareField", {"type": "keyword"}, field=field)
    for operation_id in (
        "checkLiveness",
        "checkReadiness",
        "getIdentityProvider",
        "getMetrics",
        "putPassage",
        "getPassage",
        "deletePassage",
        "putPassageByQuery",
        "getPassageByQuery",
        "deletePassageByQuery",
        "writeDocuments",
        "findFiles",
        "listFiles",
        "getDocument",
        "updatePassages",
        "countPassages",
        "listPassages",
        "deletePassages",
    ):
        api.call_operation(operation_id)
    api.call_operation("getPassage", status=404)
    assert api.call_operation("writePassages")["errors"]
    api.call_operation("getDocument", status=404)
    assert api.call_operation("search")["hits"]
    assert api.call_operation("runSearches")["results"][0]["hits"]
    assert api.call_operation("runSearches", {"searches": [{"query": " "}]})["results"][0]["error"]
    ranged = {
        "query": "notice",
        "collapse": True,
        "filter": [{"signed": {"gte": "2020-01-01"}}, {"x": {"none_of": [1]}}],
    }
    api.call_operation("search", ranged | {"cursor": api.call_operation("search", ranged)["next_cursor"]})


def call_backup_operations(api, cluster, repository):
    repository.create_backup(cluster)
    body = {"repository": repository.format_location()}
    assert api.call_operation(
        "createBackup", body | {"backup": api.call_operation("createBackup", body)["backup"]}
    )
    api.call_operation("createBackup", body)
    api.call_operation("listBackups", body)
    api.call_operation("verifyBackup", body)
    api.call_operation("restoreBackup", body | {"only_missing": True, "filter": {"client": "acme"}})
    assert api.call_operation("pruneBackups", body | {"keep_last": 1})["blocked_by"] is None
    max(repository.path.glob("started/*")).write_bytes(b"damaged")
    assert api.call_operation("pruneBackups", body | {"keep_last": 1})["blocked_by"]


def call_drift_operations(api, cluster):
    def observe_repair():
        api.call_operation("injectFault", {"kind": "scale", "shard": 0, "stored_fraction": 1})
        is_partial = api.call_operation("search")["partial"]
        return is_partial and "repair" in api.call_operation("getClusterState")["shards"][0]["replicas"][0]

    api.call_operation("injectFault")
    wait_until(observe_repair, "a partial answer and a repair are seen")
    wait_for_repair(cluster, 0)
    wait_until(
        lambda: api.call_operation("listIncidents")["incidents"][0]["explanation"], "the drift is explained"
    )


def call_admin_operations(api, cluster, other_model_path):
    for operation_id in ("exportPassages", "exportState", "exportModel"):
        api.call_operation(operation_id)
    api.call_operation("getErasure", id=api.call_operation("startErasure")["id"])

    api.call_operation("finalizeUpgrade")
    api.call_operation("splitShards")
    wait_until(lambda: not api.call_operation("getClusterState")["split"], "the splits have finished")

    for operation_id in ("startDrain", "endDrain", "startDrain"):
        api.call_operation(operation_id)
    cluster.wait_for_state(lambda state: state["nodes"][3]["replica_count"] == 0, "node-3 is drained")
    cluster.kill_processes("node-3")
    cluster.wait_for_state(lambda state: not state["nodes"][3]["alive"], "node-3 is dead")
    api.call_operation("removeNode")

    # With two of three nodes paused, the upgrade cannot switch before it is aborted.
    cluster.pause_processes("node-1", "node-2")
    api.call_operation("startUpgrade", other_model_path.read_bytes())
    assert api.call_operation("getClusterState")["upgrade"]
    api.call_operation("abortUpgrade")
    cluster.resume_processes("node-1", "node-2")
    cluster.wait_until_verified()


def call_key_operations(api):
    admin_secret = api.call_operation("createKey", {"name": "root", "role": "admin"})["secret"]
    api.call_operation("listKeys", status=401)
    api.headers = {"Authorization": f"Bearer {admin_secret}"}
    restricted_secret = api.call_operation("createKey")["secret"]
    api.call_operation("listKeys")
    for operation_id in ("putWall", "putWalls", "getWall", "listWalls", "deleteWall"):
        api.call_operation(operation_id)
    api.call_operation("importKeys", api.call_operation("exportKeys"))
    api.headers = {"Authorization": f"Bearer {restricted_secret}"}
    for operation_id in ("putPassage", "getPassage", "search", "getClusterState", "listIncidents"):
        api.call_operation(operation_id)
    api.headers = {"Authorization": f"Bearer {admin_secret}"}
    api.call_operation("revokeKey")


def test_described_limits_are_the_gateways(api):
    for field in ("k", "timeout_ms"):
        schema = api.document["components"]["schemas"]["SearchRequest"]["properties"][field]
        api.call_operation("search", {"query": "notice", field: schema["maximum"]})
        api.call_operation("search", {"query": "notice", field: schema["maximum"] + 1}, status=400)
        api.call_operation("search", {"query": "notice", field: schema["minimum"] - 1}, status=400)
    for body in ({}, {"query": "notice", "unknown": 1}, {"query": "notice", "filter": {"x": {"like": 1}}}):
        api.call_operation("search", body, status=400)
    api.call_operation("putPassage", {"text": "notice", "metadata": {"nested": {}}}, status=400)
    api.call_operation("injectFault", {"kind": "rust", "shard": 0}, status=400)


def test_no_property_has_a_default():
    """openapi-typescript would make it mandatory in a request, so its description states the default."""

    def check_object(value):
        for name, schema in value.get("properties", {}).items():
            assert "default" not in schema, name
        return value

    document = json.loads(
        (REPOSITORY / "src/gateway/assets/openapi.json").read_text(), object_hook=check_object
    )
    assert not [name for name, schema in document["components"]["schemas"].items() if "default" in schema]


def test_describes_every_route_in_the_source(api):
    source = "".join(path.read_text() for path in (REPOSITORY / "src").rglob("*.cpp"))
    routes = set(re.findall(r'"([A-Z]+)",\s*(?:\.path = )?"(/[^"]+)",\s*(?:\.role = )?Role::', source))
    assert ("POST", "/v1/search") in routes
    assert routes - {(method, path) for method, path, _, _ in api.operations.values()} == set()
