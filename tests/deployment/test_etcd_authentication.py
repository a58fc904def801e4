"""A controller with an etcd that requires a user."""

import base64

from support.secured import SecuredCluster
from support.waiting import wait_until


def test_controller_logs_in_again_when_its_token_is_invalid(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, controllers=1)
    secured = SecuredCluster(cluster)
    etcd = secured.connect_as_member(cluster.get_process("etcd-0")["ports"][0])
    key, range_end = (base64.b64encode(text).decode() for text in (b"/driftless/", b"/driftless0"))
    for path, body in [
        ("user/add", {"name": "root", "password": "root password"}),
        ("user/grant", {"user": "root", "role": "root"}),
        ("user/add", {"name": "driftless", "password": "a password"}),
        ("role/add", {"name": "driftless"}),
        (
            "role/grant",
            {"name": "driftless", "perm": {"permType": "READWRITE", "key": key, "range_end": range_end}},
        ),
        ("user/grant", {"user": "driftless", "role": "driftless"}),
        ("enable", {}),
    ]:
        etcd.send_request("POST", f"/v3/auth/{path}", body).expect_json()
    wait_until(lambda: "pass --etcd-user" in cluster.read_log("controller-0"), "the log names the flag")

    (tmp_path / "password").write_bytes(b"a password\r\n")
    cluster.options["controller_argument"] = [
        "--etcd-user=driftless",
        f"--etcd-password-file={tmp_path}/password",
    ]
    cluster.start_all()
    secured.create_key("ann")

    # Setting a password invalidates the user's tokens.
    token = etcd.send_request(
        "POST", "/v3/auth/authenticate", {"name": "root", "password": "root password"}
    ).expect_json()["token"]
    etcd.send_request(
        "POST",
        "/v3/auth/user/changepw",
        {"name": "driftless", "password": "a password"},
        {"Authorization": token},
    ).expect_json()
    wait_until(
        lambda: secured.admin.send_request("DELETE", "/v1/keys/ann").status == 200, "etcd accepts a write"
    )
