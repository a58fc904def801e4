"""Runs Glewlwyd, an OpenID Connect provider from Debian, on loopback."""

import contextlib
import json
import shutil
import sqlite3
import subprocess
import time
from pathlib import Path
from urllib.parse import urlencode

from jwcrypto import jwk, jwt

from .client import CONNECTION_ERRORS, Client
from .ports import PortRange
from .waiting import wait_until

AUDIENCE = "driftless"
PASSWORD = "correct horse"
SCHEMA_PATH = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
CONFIGURATION = """
port = {port}
bind_address = "127.0.0.1"
external_url = "{url}"
api_prefix = "api"
login_url = "login.html"
static_files_path = "{directory}/webapp/"
allow_origin = "*"
log_mode = "console"
cookie_secure = 0
admin_scope = "g_admin"
profile_scope = "g_profile"
user_module_path = "/usr/lib/glewlwyd/user"
client_module_path = "/usr/lib/glewlwyd/client"
user_auth_scheme_module_path = "/usr/lib/glewlwyd/scheme"
plugin_module_path = "/usr/lib/glewlwyd/plugin"
hash_algorithm = "SHA512"
database = {{ type = "sqlite3"; path = "{directory}/provider.db"; }}
static_files_mime_types = (
  {{ extension = ".html"; mime_type = "text/html"; }},
  {{ extension = ".json"; mime_type = "application/json"; }},
  {{ extension = ".css"; mime_type = "text/css"; }},
  {{ extension = ".js"; mime_type = "application/javascript"; }}
)
"""


def generate_key(key_id, algorithm="RS256", rsa_bits=2048):
    parameters = {"kty": "EC", "crv": "P-256"} if algorithm == "ES256" else {"kty": "RSA", "size": rsa_bits}
    return jwk.JWK.generate(kid=key_id, alg=algorithm, **parameters)


class Provider:
    """Its access tokens have their scope as the audience, and its ID tokens their client. Both are AUDIENCE."""

    def __init__(self, directory):
        self.directory = directory
        self.ports = PortRange()
        self.url = f"http://127.0.0.1:{self.ports.base_port}"
        self.issuer = f"{self.url}/api/oidc"
        self.gateway_arguments = [f"--oidc-issuer={self.issuer}", f"--oidc-audience={AUDIENCE}"]
        self.keys = [generate_key("first")]
        self.client = Client(self.url)

    def __enter__(self):
        with contextlib.closing(sqlite3.connect(self.directory / "provider.db")) as database, database:
            database.executescript(SCHEMA_PATH.read_text())
            groups_format = json.dumps({"multiple": True, "read": True, "write": True})
            database.execute(
                "UPDATE g_user_module_instance SET gumi_parameters = json_set(gumi_parameters, '$.data-format.groups', json(?))",
                [groups_format],
            )
        shutil.copytree("/usr/share/glewlwyd/webapp", self.directory / "webapp")
        page_path = self.directory / "webapp/config.json"
        page_configuration = json.loads((page_path / "config.json").read_text())
        shutil.rmtree(page_path)
        page_path.write_text(
            json.dumps(
                page_configuration | {"GlewlwydUrl": f"{self.url}/", "ProfileUrl": f"{self.url}/profile.html"}
            )
        )
        configuration = CONFIGURATION.format(
            port=self.ports.base_port, url=self.url, directory=self.directory
        )
        (self.directory / "provider.conf").write_text(configuration)
        self.start_process()
        self.administer("POST", "scope/", {"name": AUDIENCE, "password_required": True, "scheme": {}})
        self.administer("POST", "mod/plugin/", self._describe_plugin())
        program = {
            "confidential": True,
            "password": PASSWORD,
            "token_endpoint_auth_method": ["client_secret_post"],
        }
        self.administer(
            "POST",
            "client/",
            {"client_id": "program", "authorization_type": ["password"], "scope": [], "redirect_uri": []}
            | program,
        )
        return self

    def __exit__(self, *_):
        self.stop_process()
        self.ports.release()

    def start_process(self):
        with open(self.directory / "provider.log", "ab") as log:
            self.process = subprocess.Popen(
                ["glewlwyd", "--config-file", self.directory / "provider.conf"], stdout=log, stderr=log
            )

        def sign_in():
            with contextlib.suppress(*CONNECTION_ERRORS):
                credentials = {"username": "admin", "password": "password"}
                response = self.client.send_request(
                    "POST", "/api/auth/", credentials, {"Content-Type": "application/json"}
                )
                return response.headers["Set-Cookie"].split(";")[0]
            return None

        self.cookie = wait_until(sign_in, "the provider accepts its initial administrator")

    def stop_process(self):
        self.process.kill()
        self.process.wait()

    def administer(self, method, path, body=None):
        response = self.client.send_request(
            method, f"/api/{path}", body, {"Cookie": self.cookie, "Content-Type": "application/json"}
        )
        assert response.status == 200, (path, response.status, response.body)

    def add_user(self, name, groups=()):
        self.administer(
            "POST",
            "user/",
            {"username": name, "password": PASSWORD, "scope": ["openid", AUDIENCE], "groups": list(groups)},
        )

    def add_dashboard(self, url):
        client = {
            "client_id": AUDIENCE,
            "name": "Driftless",
            "confidential": False,
            "authorization_type": ["code"],
            "scope": [],
        }
        self.administer("POST", "client/", client | {"redirect_uri": [f"{url}/"]})

    def replace_keys(self, keys):
        """The provider signs with the first, and publishes all."""
        self.keys = keys
        self.administer("PUT", "mod/plugin/oidc", self._describe_plugin())
        self.administer("PUT", "mod/plugin/oidc/reset")

    def fetch_token(self, name):
        form = {"grant_type": "password", "username": name, "password": PASSWORD, "scope": AUDIENCE}
        form |= {"client_id": "program", "client_secret": PASSWORD}
        headers = {"Content-Type": "application/x-www-form-urlencoded"}
        return self.client.send_request(
            "POST", "/api/oidc/token", urlencode(form).encode(), headers
        ).expect_json()["access_token"]

    def sign_token(self, key=None, header=None, **claims):
        """Return a token with claims that the provider would not issue. None removes a claim."""
        key = key or self.keys[0]
        claims = {"iss": self.issuer, "aud": AUDIENCE, "sub": "someone", "exp": time.time() + 600} | claims
        token = jwt.JWT(
            {"alg": key["alg"], "kid": key["kid"]} | (header or {}),
            {name: value for name, value in claims.items() if value is not None},
        )
        token.make_signed_token(key)
        return token.serialize()

    def _describe_plugin(self):
        parameters = {
            "iss": self.issuer,
            "jwks-private": json.dumps({"keys": [key.export_private(as_dict=True) for key in self.keys]}),
            "default-kid": self.keys[0]["kid"],
            "jwks-show": True,
            "access-token-duration": 600,
            "refresh-token-duration": 600,
            "code-duration": 600,
            "allow-non-oidc": True,
            "auth-type-code-enabled": True,
            "auth-type-password-enabled": True,
            "auth-type-refresh-enabled": True,
            "pkce-allowed": True,
            "pkce-required-public-client": True,
            "subject-type": "public",
            "allowed-scope": ["openid", AUDIENCE],
            "additional-parameters": [{"user-parameter": "groups", "token-parameter": "groups"}],
            "claims": [
                {
                    "name": "groups",
                    "user-property": "groups",
                    "type": "string",
                    "mandatory": True,
                    "on-demand": False,
                    "scope": [],
                }
            ],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": parameters}
