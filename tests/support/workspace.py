"""A directory of files to load into a cluster that has API keys."""

import gzip
import uuid

from support.client import Client


class Workspace:
    """A directory of files, and an admin's access to a cluster."""

    def __init__(self, cluster, admin_secret, directory):
        self.cluster = cluster
        self.admin_secret = admin_secret
        self.directory = directory
        self.admin = self.connect_admin()

    def connect_admin(self):
        return Client(self.cluster.urls[0], headers={"Authorization": f"Bearer {self.admin_secret}"})

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())

    def load_files(self, *arguments, directory=".", check=True, api_key=None, **metadata):
        flags = [f"--metadata={field}={value}" for field, value in metadata.items()]
        flags += ["--api-key", api_key or self.admin_secret]
        return self.cluster.run_command(
            "load", "--documents", *arguments, *flags, cwd=self.directory / directory, check=check
        )

    def expect_refusal(self, *arguments, **options):
        """Return the standard error of a load that fails and changes nothing."""
        stored_passages = list(self.admin.list_passages())
        result = self.load_files(*arguments, check=False, **options)
        assert result.returncode == 1 and list(self.admin.list_passages()) == stored_passages
        return result.stderr

    def write_document(self, document_id, text, **metadata):
        """Store a document without a source, as the API and earlier releases do."""
        line = {"id": document_id, "text": text, "metadata": metadata}
        assert self.admin.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []

    def list_texts(self, client):
        return [passage["text"] for passage in self.admin.list_passages({"client": client})]

    def create_key(self, role, *, allow=None, **deny):
        body = {"name": f"key-{uuid.uuid4()}", "role": role, "allow": allow, "deny": deny}
        return self.connect_admin().send_request("POST", "/v1/keys", body).expect_json()["secret"]

    def list_documents(self):
        """Return the metadata of each document's first passage, without the fields that `load` adds."""
        return {
            passage["metadata"]["document"]: {
                field: value
                for field, value in passage["metadata"].items()
                if not field.startswith("document")
            }
            for passage in self.admin.list_passages()
            if passage["id"].endswith("#0")
        }

    def list_versions(self):
        return {passage["id"]: passage["version"] for passage in self.admin.list_passages()}

    def run_command(self, *arguments, api_key=None, check=True):
        return self.cluster.run_command(
            *arguments, "--api-key", api_key or self.admin_secret, cwd=self.directory, check=check
        )

    def count_passages(self, api_key):
        return int(self.run_command("count", api_key=api_key).stdout)

    def reset_cluster(self):
        """Revoke all keys with a wall, and then delete all passages, so that no wall outlives its passage."""
        for key in self.admin.send_request("GET", "/v1/keys").expect_json()["keys"]:
            if (key["allow"] or key["deny"]) and not key["revoked"]:
                self.admin.send_request("DELETE", f"/v1/keys/{key['name']}").expect_json()
        self.admin.load_passages([{"id": each["id"], "delete": True} for each in self.admin.list_passages()])
