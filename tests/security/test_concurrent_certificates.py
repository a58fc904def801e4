"""Commands on one authority lose none of each other's changes."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from support.binary import run_driftless

CERTIFICATE_COUNT = 12


def test_concurrent_commands_share_one_authority_and_keep_every_revocation(tmp_path):
    authority = tmp_path / "authority"
    directories = [tmp_path / f"machine-{index}" for index in range(CERTIFICATE_COUNT)]

    def create_certificate(directory):
        run_driftless("certificates", "create", "--authority", authority, "--output", directory)

    def revoke_certificate(directory):
        run_driftless("certificates", "revoke", "--authority", authority, directory / "member.crt")

    with ThreadPoolExecutor(CERTIFICATE_COUNT) as pool:
        list(pool.map(create_certificate, directories))
        assert len({(directory / "ca.crt").read_bytes() for directory in directories}) == 1
        list(pool.map(revoke_certificate, directories))
    command = ["openssl", "crl", "-inform", "DER", "-in", authority / "ca.crl", "-noout", "-text"]
    assert subprocess.check_output(command, text=True).count("Serial Number:") == CERTIFICATE_COUNT
