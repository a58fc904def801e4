"""If-Match, If-None-Match and ETag."""

import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client

pytestmark = pytest.mark.xdist_group("conditional_writes")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def path():
    return f"/v1/passages/{uuid.uuid4()}"


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
@pytest.mark.parametrize(
    ("headers", "status_if_present", "status_if_absent"),
    [
        ({"If-Match": '"{}"'}, 200, 412),
        ({"if-match": "{}"}, 200, 412),
        ({"If-Match": '"a,b", "0" ,"{}"'}, 200, 412),
        ({"If-Match": "*"}, 200, 412),
        ({"If-Match": '"{}0"'}, 412, 412),
        ({"If-Match": '"0{}"'}, 412, 412),
        ({"If-Match": 'W/"{}"'}, 412, 412),
        ({"If-Match": '"unknown"'}, 412, 412),
        ({"If-None-Match": "*"}, 412, 200),
        ({"If-None-Match": '"0", W/"{}"'}, 412, 200),
        ({"If-None-Match": '"{}0"'}, 200, 200),
        ({"If-Match": "*", "If-None-Match": '"{}"'}, 412, 412),
        ({"If-Match": ""}, 400, 400),
        ({"If-Match": '"{}'}, 400, 400),
        ({"If-None-Match": "abc"}, 400, 400),
    ],
)
def test_applies_a_write_only_if_its_condition_holds(
    cluster, path, method, headers, status_if_present, status_if_absent
):
    send_request = cluster.client.send_request
    for is_present, expected_status in [(True, status_if_present), (False, status_if_absent)]:
        version = send_request("PUT", path, {"text": "old"}).expect_json()["version"]
        if not is_present:
            send_request("DELETE", path).expect_json()
        condition = {name: value.format(version) for name, value in headers.items()}
        body = {"text": "new"} if method == "PUT" else None
        assert send_request(method, path, body, condition).status == expected_status
        previous_text = "old" if is_present else None
        expected_text = (body and "new") if expected_status == 200 else previous_text
        assert send_request("GET", path).parse_json().get("text") == expected_text


def test_concurrent_increments_lose_no_update(cluster, path):
    created = cluster.client.send_request("PUT", path, {"text": "0"})
    assert created.headers["ETag"] == '"{version}"'.format(**created.expect_json())

    def increment_counter(url):
        with contextlib.closing(Client(url)) as client:
            statuses = []
            while statuses.count(200) < 10:
                current = client.send_request("GET", path)
                body = {"text": str(int(current.expect_json()["text"]) + 1)}
                statuses.append(
                    client.send_request("PUT", path, body, {"If-Match": current.headers["ETag"]}).status
                )
                assert statuses[-1] in (200, 412)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(increment_counter, cluster.urls * 3))
    assert cluster.client.send_request("GET", path).expect_json()["text"] == "60"


def test_a_repeated_request_gets_the_first_outcome(cluster, path):
    def put_passage(condition):
        headers = {"Idempotency-Key": "retry", condition: "*"}
        return cluster.client.send_request("PUT", path, {"text": "venue"}, headers)

    assert put_passage("If-Match").expect_json(412)["error"]["code"] == "precondition_failed"
    assert put_passage("If-None-Match").expect_json() == put_passage("If-None-Match").expect_json()
    put_passage("If-Match").expect_error(412)


def test_bulk_refuses_a_condition(cluster):
    cluster.client.send_bulk([{"id": "conditional", "text": "venue"}], {"If-Match": "*"}).expect_error(400)
    assert cluster.client.get_passage("conditional") is None
