"""A change of a wall or a declaration with an idempotency key is applied once, and can be cancelled."""

import uuid

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("keyed_commands")

CANCELLATION = {"Cancel-Request": "true"}


def make_wall(matter):
    return {"filter": {"matter": matter}, "deny": ["key:ann"]}


def make_load(first_matter, second_matter):
    walls = [make_wall(first_matter) | {"name": "a"}, make_wall(second_matter) | {"name": "b"}]
    return "POST", "/v1/walls", encode_json_lines(walls)


DECLARATION = ("PUT", "/v1/schema/fee", {"type": "keyword"})
# A change, and a later one that it would undo. The later one also prepares the state for the first.
CHANGES = {
    "put_wall": (("PUT", "/v1/walls/a", make_wall("old")), ("PUT", "/v1/walls/a", make_wall("new"))),
    "delete_wall": (("DELETE", "/v1/walls/a", None), ("PUT", "/v1/walls/a", make_wall("new"))),
    "load_walls": (make_load("x", "y"), make_load("y", "x")),
    "declare": (("PUT", "/v1/schema/fee", {"type": "number"}), DECLARATION),
    "remove_declaration": (("DELETE", "/v1/schema/fee", None), DECLARATION),
}
each_change = pytest.mark.parametrize(("change", "later_change"), CHANGES.values(), ids=CHANGES)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2, replicas=1, nodes=1, gateways=2, controllers=1)


@pytest.fixture(scope="module")
def admins(cluster):
    cluster.client.declare_field("matter")
    secret = create_admin_key(cluster.client, "root")
    return connect(cluster, secret), connect(cluster, secret, gateway_index=1)


@pytest.fixture
def key():
    return {"Idempotency-Key": str(uuid.uuid4())}


def read_state(admin):
    return [admin.send_request("GET", path).expect_json() for path in ("/v1/walls", "/v1/schema")]


@each_change
def test_cancelled_change_is_refused_when_it_arrives(admins, key, change, later_change):
    admin, other_admin = admins
    admin.send_request(*later_change).expect_json()
    expected = read_state(admin)
    for client, headers in ((admin, key | CANCELLATION), (other_admin, key), (admin, key | CANCELLATION)):
        assert "was cancelled" in client.send_request(*change, headers).expect_error(409)
        assert read_state(admin) == expected


@each_change
@pytest.mark.parametrize("repeats_state", [False, True])
def test_retry_and_cancellation_of_an_applied_change_undo_nothing(
    admins, key, change, later_change, repeats_state
):
    admin, other_admin = admins
    admin.send_request(*later_change).expect_json()
    if repeats_state:
        admin.send_request(*change).expect_json()
    reply = admin.send_request(*change, key).expect_json()
    changed_state = read_state(admin)
    admin.send_request(*later_change).expect_json()
    expected = read_state(admin)
    assert expected != changed_state
    for headers in (key, key | CANCELLATION):
        assert other_admin.send_request(*change, headers).expect_json() == reply
        assert read_state(admin) == expected


@pytest.mark.parametrize("method", ["PUT", "POST"])
def test_retry_of_an_applied_wall_succeeds_although_it_no_longer_fits(admins, key, method):
    admin, other_admin = admins
    field = f"code_{method.lower()}"
    wall = {"name": field, "filter": {field: ["17", "17-A"]}, "deny": ["key:ann"]}
    change = (method, f"/v1/walls/{field}" if method == "PUT" else "/v1/walls", wall)
    # No passage has the field yet, and that refusal is not recorded.
    for _ in range(2):
        admin.send_request(*change, key).expect_error(400)
    admin.put_passage(field, "The rent is due.", {field: "17"})
    reply = admin.send_request(*change, key).expect_json()
    admin.declare_field(field, "number")
    expected = read_state(admin)
    for headers in (key, key | CANCELLATION):
        assert other_admin.send_request(*change, headers).expect_json() == reply
    admin.send_request(*change, {"Idempotency-Key": str(uuid.uuid4())}).expect_error(400)
    assert read_state(admin) == expected


def test_outcome_of_a_wall_change_survives_its_controller(cluster, admins, key):
    admin, _ = admins
    deletion, later_change = CHANGES["delete_wall"]
    admin.send_request(*deletion, key | CANCELLATION).expect_error(409)
    cluster.kill_processes("controller-0")
    cluster.start_processes("controller-0")
    wait_until(lambda: admin.send_request(*later_change).status == 200, "the wall is stored")
    admin.send_request(*deletion, key).expect_error(409)
