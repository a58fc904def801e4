"""Backup repositories in a directory, and on a MinIO server on the loopback interface."""

import base64
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import uuid
from pathlib import Path

import pytest

from .binary import BINARY, run_driftless
from .client import CONNECTION_ERRORS, Client
from .ports import PortRange
from .waiting import wait_until

ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test/secret+4f1c0d2e9b"
# scripts/install-dependencies.sh installs the server there.
MINIO_DIRECTORY = Path.home() / ".cache/driftless/minio/bin"


class Repository:
    """Runs commands on the repository at url. They see no AWS_* variable but those in variables."""

    def __init__(self, url, variables):
        self.url = str(url)
        self.variables = variables

    @property
    def environment(self):
        return {
            name: value for name, value in os.environ.items() if not name.startswith("AWS_")
        } | self.variables

    def list_arguments(self, cluster, *arguments):
        return [*arguments, "--repository", self.url, *(["--url", cluster.urls[0]] if cluster else [])]

    def run_command(self, cluster, *arguments, **options):
        return run_driftless(*self.list_arguments(cluster, *arguments), env=self.environment, **options)

    def start_command(self, cluster, *arguments):
        command = [BINARY, *map(str, self.list_arguments(cluster, *arguments))]
        return subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def list_backups(self):
        return json.loads(self.run_command(None, "backups", "list", "--json").stdout)["backups"]

    def create_backup(self, cluster, *flags):
        """Return the new backup as `backups list` describes it."""
        backup_id = re.match(r"backup (\S+):", self.run_command(cluster, "backup", *flags).stdout)[1]
        return next(backup for backup in self.list_backups() if backup["backup"] == backup_id)


class DirectoryRepository(Repository):
    def __init__(self, path):
        super().__init__(path, {})
        self.path = path

    def read_objects(self):
        return {
            str(path.relative_to(self.path)): path.read_bytes()
            for path in self.path.rglob("*")
            if path.is_file()
        }

    def format_location(self):
        """Return the field `repository` of a request."""
        return {
            "url": self.url,
            "token": json.loads((self.path / "driftless-repository.json").read_text())["token"],
        }


class S3Server:
    def __init__(self, endpoint):
        self.endpoint = endpoint

    def create_repository(self):
        variables = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }
        return Repository(f"s3://backups/tests/{uuid.uuid4()}", variables)


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield a server with the bucket `backups`."""
    program = shutil.which("minio") or shutil.which("minio", path=MINIO_DIRECTORY)
    if program is None:
        pytest.skip("minio is not installed")
    (directory / "data/backups").mkdir(parents=True)
    ports = PortRange()
    address = f"127.0.0.1:{ports.base_port}"
    variables = {
        "HOME": str(directory),
        "MINIO_ROOT_USER": ACCESS_KEY_ID,
        "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CI_CD": "on",
    }

    def is_ready():
        with (
            contextlib.closing(Client(f"http://{address}", 5)) as client,
            contextlib.suppress(*CONNECTION_ERRORS),
        ):
            return client.send_request("GET", "/minio/health/cluster").status == 200
        return False

    with (
        open(directory / "log", "w") as log,
        subprocess.Popen(
            [program, "server", "--address", address, directory / "data"],
            env=variables,
            stdout=log,
            stderr=log,
        ) as server,
    ):
        try:
            wait_until(is_ready, f"minio is ready; its log is in {directory}")
            yield S3Server(f"http://{address}")
        finally:
            server.kill()
            ports.release()


def load_large_shard(cluster):
    """Its backup has over 32 MiB, so an increment reads the blocks of only a share of its packs."""
    generator = random.Random(1)
    for batch in range(10):
        texts = [base64.b64encode(generator.randbytes(6000)).decode() for _ in range(600)]
        cluster.client.load_passages(
            [{"id": f"{batch}-{index}", "text": text} for index, text in enumerate(texts)]
        )


def read_contents(cluster):
    """Return everything that a restore has to reproduce, by passage ID."""
    return {
        passage["id"]: {
            name: value for name, value in passage.items() if name not in ("version", "etag", "shard")
        }
        for passage in cluster.client.list_passages()
    }
