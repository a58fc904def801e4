"""Passages that a wall should hide."""

import pytest
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("wall_bugs")


@pytest.fixture(scope="module")
def admin_secret(shared_cluster):
    return create_admin_key(shared_cluster.client, "root")


@pytest.fixture
def admin(shared_cluster, admin_secret):
    return connect(shared_cluster, admin_secret)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 312: Date-Order rewrites a keyword")
def test_date_order_keeps_a_keyword_behind_its_wall(shared_cluster, admin):
    admin.declare_field("matter")
    reader = connect(shared_cluster, create_key(admin, "eve"))
    put_wall(admin, "bid", {"matter": "03-11-2024"}, deny=["key:eve"])
    passage = {"text": "Terms.", "metadata": {"matter": "03-11-2024"}}
    admin.send_request("PUT", "/v1/passages/bid", passage, headers={"Date-Order": "dmy"})
    assert reader.get_passage("bid") is None
