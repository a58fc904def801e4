"""Measures single requests on the two running clusters of measure_walls.sh, alternately.

Prints the processor time of the gateway and of the nodes for each request, in milliseconds.
"""

import argparse
import http.client
import json
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

RUN_COUNT = 3
# Each takes the number of the request, and returns its path and body.
REQUESTS: dict[str, Callable[[int], tuple[str, dict[str, Any]]]] = {
    "count of everything": lambda _: ("/v1/count", {}),
    "count of one office": lambda _: ("/v1/count", {"filter": {"office": "office-0"}}),
    "count of one matter": lambda number: ("/v1/count", {"filter": {"matter": f"matter-{number}"}}),
    "update of one document": lambda number: (
        "/v1/update",
        {"filter": {"document": f"deal-{number}"}, "set": {"review": uuid.uuid4().hex}},
    ),
    "update of one matter": lambda number: (
        "/v1/update",
        {"filter": {"matter": f"matter-{number}"}, "set": {"review": uuid.uuid4().hex}},
    ),
}


class Cluster:
    def __init__(self, directory: Path) -> None:
        self._processes = json.loads((directory / "cluster.json").read_text())["processes"]
        port = next(process["ports"][0] for process in self._processes if process["role"] == "gateway")
        self._connection = http.client.HTTPConnection("127.0.0.1", port)
        self._secret = directory.with_suffix(".key").read_text().strip()
        key = {"name": f"lawyer-{uuid.uuid4().hex}", "role": "write", "groups": ["team-1", "practice-1"]}
        self._secret = self.send_request("/v1/keys", key)["secret"]

    def send_request(self, path: str, body: dict[str, Any]) -> Any:
        self._connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {self._secret}"})
        reply = json.loads(self._connection.getresponse().read())
        if "error" in reply:
            raise RuntimeError(f"{path}: {reply['error']['message']}")
        return reply

    def read_cpu_ms(self, role: str) -> float:
        pids = [process["pid"] for process in self._processes if process["role"] == role]
        paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e6

    def measure_requests(self, name: str, request_count: int) -> list[float]:
        start_ms = {role: self.read_cpu_ms(role) for role in ("gateway", "node")}
        for number in range(request_count):
            self.send_request(*REQUESTS[name](number))
        return [(self.read_cpu_ms(role) - start_ms[role]) / request_count for role in start_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--count", type=int, default=100, help="requests in each run")
    parser.add_argument("--request", choices=REQUESTS, action="append")
    arguments = parser.parse_args()
    clusters = [Cluster(arguments.directory / mode) for mode in ("open", "walled")]
    for name in arguments.request or REQUESTS:
        for _ in range(RUN_COUNT):
            open_ms, walled_ms = (cluster.measure_requests(name, arguments.count) for cluster in clusters)
            print(
                f"{name}: {open_ms[0]:.2f} + {open_ms[1]:.2f} without walls, "
                f"{walled_ms[0]:.2f} + {walled_ms[1]:.2f} with, ratio {sum(walled_ms) / sum(open_ms):.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
