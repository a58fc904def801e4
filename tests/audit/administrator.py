"""Prepares the cluster, injects drift, upgrades the model and waits for recovery, all through the HTTP API."""

import collections
import json
import time

from .client import Client
from .dataset import RARE_WORDS
from .metadata import FIELD_TYPES, PLAIN_WALL, WALL

# Longer than the controller's failure timeout, so that a state from before a crash does not count.
STABLE_PERIOD_S = 2.5
DRIFTS = [
    {"kind": "weights", "magnitude": 0.02},
    {"kind": "weights", "magnitude": 0.0005},
    {"kind": "rare_token", "tokens": RARE_WORDS, "magnitude": 0.5},
    {"kind": "tokenizer"},
    {"kind": "tokenizer", "variant": "non_ascii"},
    {"kind": "normalization"},
    {"kind": "normalization", "variant": "unicode_form"},
    {"kind": "scale", "magnitude": 0.02},
    {"kind": "projection"},
    {"kind": "partial_upgrade"},
    {"kind": "cells"},
    {"kind": "terms"},
    {"kind": "terms", "variant": "query_weights"},
]


def is_healthy(state):
    return (
        state.get("active_controller")
        and state["shards"]
        and not state.get("split")
        and not any(shard.get("blocked_reason") or not shard["replicas"] for shard in state["shards"])
        and all(replica["state"] == "verified" for shard in state["shards"] for replica in shard["replicas"])
    )


class Administrator:
    def __init__(self, urls, gateway_names, generator, model_paths, log_file, scenario):
        self.secrets = {}
        self.fault_counts = collections.Counter()
        self.pair_counts = {}
        self.shard_count = 0  # Before any split.
        self._shard_ids = []  # Of the last state, including the children that are being copied.
        self._client = Client(urls, generator, self.secrets)
        self._gateway_names = gateway_names
        self._generator = generator
        self._model_paths = model_paths
        self._log_file = log_file
        self._scenario = scenario

    def log_event(self, event, detail):
        entry = {"time": time.monotonic(), "utc": time.strftime("%T", time.gmtime()), "event": event}
        print(json.dumps({**entry, "detail": detail}), file=self._log_file, flush=True)

    def log_fault(self, kind, detail):
        self.fault_counts[kind] += 1
        self.log_event(kind, detail)

    def prepare_cluster(self, field_types=FIELD_TYPES, wall=None):
        """Switch an empty cluster to the first model, declare field_types, and create the API keys."""
        wall = wall or (WALL if self._scenario.has_features else PLAIN_WALL)
        state = self.wait_until_healthy()
        self.shard_count = len(state["shards"])
        space, model_path = list(self._model_paths.items())[self._scenario.first_model_index]
        if state["space"] != space:
            self._require_success("POST", "/v1/space/upgrade", model_path.read_bytes())
            self.wait_until_healthy(is_upgrade_allowed=False)
        for field, field_type in field_types.items():
            self._require_success("PUT", f"/v1/schema/{field}", {"type": field_type})
        for name, fields in (
            ("admin", {"role": "admin"}),
            ("walled", {"role": "write", **wall}),
            ("revoked", {"role": "read"}),
        ):
            self.create_key(name, fields)
        self.secrets["foreign"] = self.secrets["admin"]  # Its name in requests to another cluster.

    def create_key(self, name, fields):
        self.secrets[name] = self._require_success("POST", "/v1/keys", {"name": name, **fields})["secret"]

    def revoke_key(self):
        self._require_success("DELETE", "/v1/keys/revoked")
        time.sleep(5)  # The documented bound on a revocation.

    def check_jitter(self):
        """Require that rounding noise on every shard raises no alarm. Call it under load, before any drift."""
        for shard in range(self.shard_count):
            self._require_success("POST", "/v1/faults", {"kind": "jitter", "shard": shard, "magnitude": 1e-6})
        if alarm_count := self.wait_until_healthy()["drift_alarm_count"]:
            raise AssertionError(f"drift_alarm_count is {alarm_count} after jitter, expected 0")

    def run_api_faults(self, duration_s):
        """Inject drifts and change the model, at random times."""
        deadline = time.monotonic() + duration_s
        upgrade_probability = self._scenario.upgrade_probability
        if self._generator.random() < upgrade_probability:
            self.change_model()
        while time.monotonic() < deadline:
            (self.change_model if self._generator.random() < upgrade_probability / 6 else self.inject_drift)()
            time.sleep(self._generator.uniform(0, self._scenario.max_drift_interval_s))

    def inject_drift(self):
        """Drift a replica, a shard, a gateway, or a gateway and a shard identically."""
        generator = self._generator
        drift = {**generator.choice(DRIFTS), "seed": generator.randint(1, 1000)}
        shard = {
            "shard": generator.choice(self._shard_ids),
            "stored_fraction": generator.choice(self._scenario.stored_fractions),
        }
        gateway = {"gateway": generator.choice(self._gateway_names)}
        targets = generator.choice(
            [[{**shard, "replica": generator.randrange(3)}], [shard], [gateway], [gateway, shard]]
        )
        for target in targets:
            self.send_fault("drift", "POST", "/v1/faults", {**drift, **target})

    def change_model(self):
        """Start an upgrade to the other model, or sometimes abort the running one."""
        state = self.get_state()
        if state.get("target_space"):
            if self._generator.random() < 0.3:
                self.send_fault("abort_upgrade", "DELETE", "/v1/space/upgrade")
        elif state:
            model_path = next(path for space, path in self._model_paths.items() if space != state["space"])
            self.send_fault("upgrade", "POST", "/v1/space/upgrade", model_path.read_bytes())

    def start_splits(self):
        """Request up to three more shards. Return whether the cluster has accepted that."""
        state = self.get_state() if self._scenario.max_split_count else {}
        shard_count = len(state.get("shards", []))
        max_shard_count = self.shard_count + self._scenario.max_split_count
        if not state.get("active_controller") or shard_count == max_shard_count:
            return False
        body = {"shard_count": min(shard_count + self._generator.randint(1, 3), max_shard_count)}
        return self.send_fault("split", "POST", "/v1/shards/split", body)

    def send_fault(self, kind, method, path, body=None):
        """Send a request that other faults may make fail. Only a success counts as a fault."""
        response = self._client.send_request(method, path, body, timeout_s=3)
        detail = [path, body if isinstance(body, dict) else None, response.status, response.body.decode()]
        (self.log_fault if response.status == 200 else self.log_event)(kind, detail)
        return response.status == 200

    def start_erasure(self):
        return self._require_success("POST", "/v1/erasures")["id"]

    def wait_for_erasure(self, erasure_id):
        self._poll_until(f"/v1/erasures/{erasure_id}", lambda erasure: erasure["done"])
        self.log_event("erased", erasure_id)

    def drain_node(self, name):
        """Return once name hosts no replica."""
        self._require_success("PUT", f"/v1/drains/{name}")
        self._poll_until(
            "/v1/cluster",
            lambda state: all(
                replica["node"] != name for shard in state["shards"] for replica in shard["replicas"]
            ),
        )
        self.log_fault("drain", name)

    def cancel_drain(self, name):
        self._require_success("DELETE", f"/v1/drains/{name}")

    def get_state(self):
        response = self._client.send_request("GET", "/v1/cluster", timeout_s=3)
        state = response.parse_json() if response.status == 200 else {}
        if state.get("shards"):
            self._shard_ids = [
                shard["shard"] for shard in state["shards"] + state.get("auxiliary_shards", [])
            ]
        return state

    def wait_until_healthy(self, is_upgrade_allowed=True):
        """Return the cluster state once every replica has been verified for STABLE_PERIOD_S."""
        start = unhealthy_time = time.monotonic()
        while True:
            state = self.get_state()
            if not is_healthy(state) or (state.get("upgrade") and not is_upgrade_allowed):
                unhealthy_time = time.monotonic()
            if time.monotonic() - unhealthy_time > STABLE_PERIOD_S:
                self.log_event("healthy", {"recovery_s": round(unhealthy_time - start, 1)})
                return state
            if time.monotonic() - start > self._scenario.recovery_timeout_s:
                raise TimeoutError(
                    f"no recovery within {self._scenario.recovery_timeout_s} s: {json.dumps(state)}"
                )
            time.sleep(0.2)

    def _poll_until(self, path, is_finished):
        timeout_s = self._scenario.recovery_timeout_s
        deadline = time.monotonic() + timeout_s
        while not is_finished(reply := self._require_success("GET", path)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path} reports unfinished work after {timeout_s} s: {json.dumps(reply)}")
            time.sleep(0.2)

    def _require_success(self, method, path, body=None):
        deadline = time.monotonic() + self._scenario.recovery_timeout_s
        while (response := self._client.send_request(method, path, body, timeout_s=30)).status != 200:
            if 400 <= response.status < 429 or time.monotonic() > deadline:
                raise AssertionError(f"{method} {path} returned {response.status}: {response.body}")
            time.sleep(0.2)
        return response.parse_json()
