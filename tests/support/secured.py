"""Clients for a cluster with TLS."""

import ssl

from .client import Client


def create_member_context(cluster):
    """Return a TLS context that presents the cluster's member certificate."""
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
    context.load_cert_chain(cluster.directory / "tls/member.crt", cluster.directory / "tls/member.key")
    return context


class SecuredCluster:
    """A cluster with TLS, and clients that trust its authority."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.tls_directory = cluster.directory / "tls"
        self.admin_secret = cluster.run_command(
            "key", "create", "root", "--role", "admin", "--tls-directory", self.tls_directory
        ).stdout.strip()
        self.admin = self.connect(self.admin_secret)

    def create_ssl_context(self):
        return ssl.create_default_context(cafile=self.tls_directory / "ca.crt")

    def connect_as_member(self, port):
        return Client(f"https://127.0.0.1:{port}", ssl_context=create_member_context(self.cluster))

    def read_metrics(self, name):
        process = self.cluster.get_process(name)
        client = self.connect_as_member(process["ports"][0 if process["role"] == "gateway" else 1])
        return client.send_request("GET", "/metrics").body.decode()

    def connect(self, secret=None, gateway_index=0):
        headers = {"Authorization": f"Bearer {secret}"} if secret else {}
        return Client(
            self.cluster.urls[gateway_index], headers=headers, ssl_context=self.create_ssl_context()
        )

    def create_key(self, name, role="read", **filters):
        """Return the new key's secret."""
        body = {"name": name, "role": role} | filters
        return self.admin.send_request("POST", "/v1/keys", body).expect_json()["secret"]
