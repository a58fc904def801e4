"""Which authorities and revocations a process trusts."""

import http.server
import shutil
import ssl
import subprocess

from support.binary import BINARY, run_driftless
from support.http_server import serve_http
from support.repositories import S3Server


def create_certificate(authority_directory, output_directory):
    """Return output_directory. The authority is created if it does not exist."""
    arguments = ["--authority", authority_directory, "--output", output_directory, "--host", "127.0.0.1"]
    run_driftless("certificates", "create", *arguments)
    return output_directory


def test_aws_ca_bundle_replaces_the_authorities_of_the_system(tmp_path):
    request_paths = []

    class RequestHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            request_paths.append(self.path)
            self.send_error(403)

    system_directory = create_certificate(tmp_path / "system-authority", tmp_path / "system")
    configured_directory = create_certificate(tmp_path / "configured-authority", tmp_path / "configured")
    (store_directory := tmp_path / "certs").mkdir()
    shutil.copy(system_directory / "ca.crt", store_directory)
    subprocess.run(["openssl", "rehash", store_directory], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(system_directory / "member.crt", system_directory / "member.key")
    with serve_http(RequestHandler, context) as url:
        repository = S3Server(url).create_repository()
        repository.variables["AWS_CA_BUNDLE"] = str(configured_directory / "ca.crt")
        # Only this command's mount namespace has store_directory as the system's store.
        script = 'mount --bind "$0" /etc/ssl/certs || exit; "$@"; true'
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, store_directory, BINARY]
        command += repository.list_arguments(None, "backups", "list")
        subprocess.run(command, env=repository.environment, check=True)
    assert request_paths == []


def test_lost_revocation_list_is_not_replaced_by_an_empty_one(tmp_path):
    authority = tmp_path / "authority"
    for name in ("first", "second"):
        create_certificate(authority, tmp_path / name)
    arguments = ["certificates", "revoke", "--authority", authority]
    run_driftless(*arguments, tmp_path / "first/member.crt")
    (authority / "ca.crl").unlink()
    result = run_driftless(*arguments, tmp_path / "second/member.crt", check=False)
    assert result.returncode != 0 and "ca.crl is missing" in result.stderr
    (authority / "issued").rename(authority / "issued-earlier")
    run_driftless(*arguments, tmp_path / "second/member.crt")
