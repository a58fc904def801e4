"""Exports hold every passage, so they need an admin key."""

import pytest


@pytest.mark.parametrize(
    "path",
    [
        "/v1/export/passages?shard=0",
        "/v1/export/state",
        "/v1/export/model",
        "/v1/export/keys",
    ],
)
def test_export_needs_an_admin_key(secured, path):
    name = "export-" + path.split("/")[3].split("?")[0]
    secured.connect().send_request("GET", path).expect_error(401)
    secured.connect(secured.create_key(name, "write")).send_request("GET", path).expect_error(403)
    assert secured.admin.send_request("GET", path).status == 200


@pytest.mark.parametrize("path", ["/v1/restore/begin", "/v1/restore/cancel", "/v1/restore/finish"])
def test_restore_needs_an_admin_key(secured, path):
    writer = secured.connect(secured.create_key(path.replace("/", "-"), "write"))
    secured.connect().send_request("POST", path, ["lease"]).expect_error(401)
    writer.send_request("POST", path, ["lease"]).expect_error(403)
