#!/usr/bin/python3
"""Measures detection and repair on a running cluster that was started with --enable-fault-injection.

Each measurement is printed as one JSON line.
"""

import argparse
import json
import random
import time
import urllib.request
from collections.abc import Callable
from typing import Any

POLL_INTERVAL_S = 0.02
TIMEOUT_S = 900
BROAD_FAULTS: list[dict[str, Any]] = [
    {"kind": "weights", "magnitude": 0.02},
    {"kind": "tokenizer"},
    {"kind": "tokenizer", "variant": "non_ascii"},
    {"kind": "normalization"},
    {"kind": "normalization", "variant": "unicode_form"},
    {"kind": "scale", "magnitude": 0.0001},
    {"kind": "projection"},
    {"kind": "partial_upgrade"},
]


def call_api(url: str, body: dict[str, Any] | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        return json.load(response)


def wait_until(condition: Callable[[], bool]) -> float:
    """Return the seconds that passed until the condition held."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > TIMEOUT_S:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
    return round(time.monotonic() - start, 2)


def is_verified(url: str) -> bool:
    shards = call_api(f"{url}/v1/cluster")["shards"]
    return all(replica["state"] == "verified" for shard in shards for replica in shard["replicas"])


def get_alarm_count(url: str) -> int:
    return int(call_api(f"{url}/v1/cluster")["drift_alarm_count"])


def wait_for_alarm(url: str, previous_alarm_count: int) -> float:
    return wait_until(lambda: get_alarm_count(url) > previous_alarm_count)


def measure_detection(url: str, faults: list[dict[str, Any]]) -> None:
    """Give shard i the fault i, all at once, and time each from its request until the cluster reports it."""
    start_times = {}
    for shard, fault in enumerate(faults):
        start_times[shard] = time.monotonic()
        call_api(f"{url}/v1/faults", {**fault, "shard": shard, "replica": 0})
    detection_times: dict[int, float] = {}

    def record_detections() -> bool:
        for shard in call_api(f"{url}/v1/cluster")["shards"][: len(faults)]:
            if shard["replicas"][0]["state"] != "verified":
                detection_times.setdefault(shard["shard"], time.monotonic() - start_times[shard["shard"]])
        return len(detection_times) == len(faults)

    wait_until(record_detections)
    wait_until(lambda: is_verified(url))
    for shard, fault in enumerate(faults):
        print(json.dumps({**fault, "detection_s": round(detection_times[shard], 2)}), flush=True)


def measure_repair(url: str, fault: dict[str, Any]) -> None:
    """Time a repair from the reply to the fault, which comes when the last vector has been damaged."""
    previous_alarm_count = get_alarm_count(url)
    rewritten_count = call_api(f"{url}/v1/faults", fault)["reembedded_count"]
    start = time.monotonic()
    wait_for_alarm(url, previous_alarm_count)
    wait_until(lambda: not call_api(f"{url}/v1/search", {"query": "termination"})["partial"])
    full_answer_s = time.monotonic() - start
    wait_until(lambda: is_verified(url))
    verified_s = time.monotonic() - start

    def list_incidents() -> Any:
        return call_api(f"{url}/v1/incidents?limit={get_alarm_count(url) - previous_alarm_count}")[
            "incidents"
        ]

    wait_until(lambda: all(incident["repaired_unix_ms"] for incident in list_incidents()))
    counts = {
        name: sum(incident[name] for incident in list_incidents())
        for name in ("reembedded_vector_count", "copied_vector_count")
    }
    times = {"full_answer_s": round(full_answer_s, 1), "verified_s": round(verified_s, 1)}
    print(json.dumps({"rewritten_count": rewritten_count, **times, **counts}), flush=True)


def measure_layers(url: str) -> None:
    """Drift one word's row, which the sentinel cannot see, and report which layer finds it first."""
    probe_id = "layer-probe"

    def write_word(word: str) -> None:
        call_api(f"{url}/v1/bulk", {"id": probe_id, "text": f"venue in {word}"})

    def search_word(word: str) -> None:
        call_api(f"{url}/v1/search", {"query": f"venue in {word}"})

    def do_nothing(_word: str) -> None:
        pass

    write_word("advance")
    shard = call_api(f"{url}/v1/passages/{probe_id}")["shard"]
    is_primary = [
        replica["primary"] for replica in call_api(f"{url}/v1/cluster")["shards"][shard]["replicas"]
    ]
    primary = {"shard": shard, "replica": is_primary.index(True)}
    secondary = {"shard": shard, "replica": is_primary.index(False)}
    gateway = {"gateway": "gateway-0"}
    scenarios = [
        ("idle replica", secondary, do_nothing),
        ("write to the primary", primary, write_word),
        ("write to a secondary", secondary, write_word),
        ("local rewrite of stored vectors", secondary | {"stored_fraction": 1}, do_nothing),
        ("write through the gateway", gateway, write_word),
        ("search through the gateway", gateway, search_word),
    ]
    for name, target, trigger in scenarios:
        word = f"w{random.getrandbits(24):06x}"
        if "stored_fraction" in target:
            write_word(word)
        alarm_count = get_alarm_count(url)
        call_api(f"{url}/v1/faults", {"kind": "rare_token", "tokens": [word], "magnitude": 0.5, **target})
        trigger(word)
        detection_s = wait_for_alarm(url, alarm_count)
        detector = call_api(f"{url}/v1/incidents?limit=1")["incidents"][0]["detector"]
        print(json.dumps({"scenario": name, "detector": detector, "detection_s": detection_s}), flush=True)
        wait_until(lambda: bool(call_api(f"{url}/v1/incidents?limit=1")["incidents"][0]["repaired_unix_ms"]))
        wait_until(lambda: is_verified(url))
    call_api(f"{url}/v1/bulk", {"id": probe_id, "delete": True})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("detection", help="drift each kind, and one weight row in every shard")
    commands.add_parser("layers", help="show which layer finds a drifted word first; --url is gateway-0")
    repair = commands.add_parser("repair", help="drift the stored vectors of shard 0")
    repair.add_argument("--stored-fraction", type=float, default=1)
    repair.add_argument("--replica", type=int, help="drift only this replica, and not all")
    arguments = parser.parse_args()

    wait_until(lambda: is_verified(arguments.url))
    if arguments.command == "detection":
        for fault in BROAD_FAULTS:
            measure_detection(arguments.url, [fault])
        shard_count = len(call_api(f"{arguments.url}/v1/cluster")["shards"])
        row_faults = [{"kind": "rare_token", "tokens": [f"q{shard}xz"]} for shard in range(shard_count)]
        measure_detection(arguments.url, row_faults)
    elif arguments.command == "layers":
        measure_layers(arguments.url)
    else:
        fault = {
            "kind": "weights",
            "magnitude": 0.02,
            "shard": 0,
            "stored_fraction": arguments.stored_fraction,
        }
        measure_repair(
            arguments.url, fault | ({} if arguments.replica is None else {"replica": arguments.replica})
        )


if __name__ == "__main__":
    main()
