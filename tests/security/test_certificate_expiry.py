"""A certificate grants nothing after its expiry, whenever its connection began."""

import socket
import subprocess
import time

import pytest
from support.waiting import wait_until

AUTHORITY_CONFIGURATION = """[ca]
default_ca=authority
[authority]
database=index.txt
new_certs_dir=.
rand_serial=yes
default_md=sha256
policy=policy
[policy]
commonName=supplied
"""


def issue_certificate(tls_directory, output_directory, expiry_time):
    (output_directory / "authority.cnf").write_text(AUTHORITY_CONFIGURATION)
    (output_directory / "index.txt").touch()
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(expiry_time))
    request = [
        "req",
        "-new",
        "-key",
        tls_directory / "member.key",
        "-subj",
        "/CN=member",
        "-out",
        "member.csr",
    ]
    signing = ["ca", "-batch", "-config", "authority.cnf", "-in", "member.csr", "-out", "member.crt"]
    signing += ["-cert", tls_directory / "ca.crt", "-keyfile", tls_directory / "ca.key", "-enddate", end_date]
    for arguments in (request, signing):
        subprocess.run(["openssl", *arguments], cwd=output_directory, check=True)
    return output_directory / "member.crt"


def can_list_keys(connection):
    try:
        connection.sendall(b"GET /v1/keys HTTP/1.1\r\nHost: localhost\r\n\r\n")
        response = b""
        while not response.rstrip().endswith(b"}") and (data := connection.recv(4096)):
            response += data
    except OSError:
        return False
    return response.startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("resumes_session", [False, True])
def test_expired_certificate_is_refused(private_secured, tmp_path, resumes_session):
    def connect(session=None):
        connection = socket.create_connection(("127.0.0.1", private_secured.cluster.base_port), timeout=60)
        return context.wrap_socket(connection, server_hostname="localhost", session=session)

    tls_directory = private_secured.tls_directory
    expiry_time = time.time() + 15
    context = private_secured.create_ssl_context()
    context.load_cert_chain(
        issue_certificate(tls_directory, tmp_path, expiry_time), tls_directory / "member.key"
    )
    with connect() as connection:
        assert can_list_keys(connection)
        wait_until(lambda: time.time() > expiry_time + 1, "the certificate has expired")
        assert not can_list_keys(connect(connection.session) if resumes_session else connection)
