"""One administrator for each matter closes and opens it, while lawyers send requests on every route."""

import json
import random
import re
import time

from ..client import Client

MATTERS = ["alpha", "bravo", "delta"]
# Each lawyer's fields in POST /v1/keys. Only eve has a wall of her own, which hides none of the matters.
LAWYERS = {"ann": {}, "bob": {"groups": ["paris"]}, "eve": {"groups": ["paris"], "deny": {"matter": "other"}}}
PRINCIPAL_LISTS = [{"deny": ["key:ann", "group:paris"]}, {"allow_only": ["group:partners"]}]
CLAUSE = "The parties agree to the merger."
WRITE_TIMEOUT_S = 120


def make_body(matter, marker):
    return {"text": f"{CLAUSE} {marker}{matter}", "metadata": {"matter": matter}}


def list_reads(matter):
    """A full answer to each has a passage of an open matter, or counts it."""
    selection = {"filter": {"matter": matter}}
    return {
        "search": ("POST", "/v1/search", {"query": CLAUSE, "k": 100}),
        "filtered_search": ("POST", "/v1/search", {"query": CLAUSE, **selection}),
        "collapsed_search": ("POST", "/v1/search", {"query": CLAUSE, "collapse": "matter"}),
        "phrase_search": ("POST", "/v1/search", {"query": CLAUSE, "k": 100, "contains": "the merger"}),
        "list": ("POST", "/v1/list", {"limit": 100}),
        "count": ("POST", "/v1/count", selection),
        "phrase_count": ("POST", "/v1/count", {"match": f"stored{matter}"}),
        "grouped_count": ("POST", "/v1/count", {"group_by": "matter"}),
        "get": ("GET", f"/v1/passages/note-{matter}"),
        "document_read": ("GET", f"/v1/document?id=deal-{matter}"),
    }


def list_writes(matter, revision):
    """Each changes a passage of an open matter, and none removes the stored ones."""
    body = make_body(matter, "stored")
    body["metadata"]["revision"] = revision
    update = {"filter": {"matter": matter}, "set": {"revision": revision}, "confirm": True}
    deletion = {"filter": {"matter": matter, "kind": "draft"}, "confirm": True}
    draft = body | {"metadata": body["metadata"] | {"kind": "draft"}}
    return {
        "put": ("PUT", f"/v1/passages/note-{matter}", body),
        "bulk": ("POST", "/v1/bulk", {"id": f"draft-{matter}", **draft}),
        "amendment": (
            "POST",
            "/v1/documents",
            {"id": f"deal-{matter}", "text": f"{body['text']} {revision}"},
        ),
        "update": ("POST", "/v1/update", update),
        "delete": ("DELETE", f"/v1/passages/draft-{matter}"),
        "delete_by_filter": ("POST", "/v1/delete", deletion),
    }


class Worker:
    def __init__(self, settings, name, output):
        self._generator = random.Random(f"{settings.seed}-{name}")
        self._client = Client(settings.urls, self._generator, settings.secrets)
        self._output = output

    def load_passages(self):
        for matter in MATTERS:
            self._retry_request("PUT", f"/v1/passages/note-{matter}", make_body(matter, "stored"))
            self._retry_request(
                "POST", "/v1/documents", {"id": f"deal-{matter}", **make_body(matter, "stored")}
            )

    def run_wall_changes(self, stop_event, matter):
        """A closed matter gets a secret passage, which is deleted before the matter opens."""
        while not stop_event.is_set():
            self._change_wall(matter, is_closing=True)
            self._retry_request("PUT", f"/v1/passages/secret-{matter}", make_body(matter, "secret"))
            first_listing = self._list_versions(matter)
            time.sleep(self._generator.uniform(0, 1))
            listings = [first_listing, self._list_versions(matter)]
            self._record("listings", matter=matter, listings=listings)
            self._retry_request("DELETE", f"/v1/passages/secret-{matter}")
            self._change_wall(matter, is_closing=False)
            time.sleep(self._generator.uniform(0, 1))

    def run_requests(self, stop_event, is_writer):
        while not stop_event.wait(0.03):
            matter, key = self._generator.choice(MATTERS), self._generator.choice(list(LAWYERS))
            requests = (
                list_writes(matter, self._generator.getrandbits(40)) if is_writer else list_reads(matter)
            )
            route = self._generator.choice(list(requests))
            response = self._client.send_request(*requests[route], key=key)
            text = response.body.decode()
            reply = response.parse_json() if response.status == 200 else {}
            if is_writer:
                # A delete of an absent passage succeeds, so only the listings check that route.
                counts = [reply.get(name) for name in ("acknowledged", "updated_count", "deleted_count")]
                has_reached = any(counts) or (route == "put" and response.status == 200)
            else:
                is_count = route in ("count", "phrase_count")
                has_reached = bool(reply) and (reply["count"] > 0 if is_count else matter in text)
            self._record(
                "write" if is_writer else "read",
                response,
                route=route,
                key=key,
                matter=matter,
                has_reached=has_reached,
                is_partial=bool(reply.get("partial")),
                secrets=re.findall(r"secret-?(\w+)", text),
            )

    def _change_wall(self, matter, is_closing):
        wall = {"filter": {"matter": matter}} | (
            self._generator.choice(PRINCIPAL_LISTS) if is_closing else {"deny": []}
        )
        requests = [("PUT", f"/v1/walls/{matter}", wall), ("POST", "/v1/walls", wall | {"name": matter})]
        if not is_closing:
            requests.append(("DELETE", f"/v1/walls/{matter}"))
        start = time.monotonic()
        response = self._retry_request(*self._generator.choice(requests))
        self._record("wall", response, start=start, matter=matter, is_closing=is_closing)

    def _list_versions(self, matter):
        reply = self._retry_request("POST", "/v1/list", {"filter": {"matter": matter}}).parse_json()
        return {passage["id"]: passage["version"] for passage in reply["passages"]}

    def _retry_request(self, *request):
        """The short timeout abandons attempts, which must not undo the administrator's later requests."""
        deadline = time.monotonic() + WRITE_TIMEOUT_S
        while True:
            response = self._client.send_request(*request, timeout_s=self._generator.choice([0.5, 6, 15]))
            if response.status == 200 and not response.parse_json().get("errors"):
                return response
            if 400 <= response.status < 429 or time.monotonic() > deadline:
                raise AssertionError(f"{request} returned {response.status}: {response.body}")
            time.sleep(0.1)

    def _record(self, operation, response=None, **fields):
        outcome = {name: getattr(response, name) for name in ("status", "start", "end")} if response else {}
        print(json.dumps({"operation": operation} | outcome | fields), file=self._output)
