"""The step that loads the corpus. The machine of each shard's primary generates and writes its passages."""

import math
import re
import subprocess
import time
from pathlib import Path

from .deployment import start_gateway
from .machine import Machine, fetch_json, fetch_text, map_concurrently
from .traffic import record_interval

# A failed `load` is repeated for its batch only.
BATCH_PASSAGE_COUNT = 2_500_000
ATTEMPT_COUNT = 4
PROGRESS_INTERVAL_S = 15


def load_batch(machine: Machine, *selection: str) -> None:
    command = [
        machine.server_driftless or machine.driftless,
        "load",
        "-",
        f"--url={machine.get_url('loader')}",
    ]
    for _ in range(ATTEMPT_COUNT):
        with subprocess.Popen(
            machine.make_bench_command("corpus", *selection), stdout=subprocess.PIPE
        ) as corpus:
            exit_code = subprocess.run(command, stdin=corpus.stdout, check=False).returncode
        if exit_code == 0 and corpus.returncode == 0:
            return
    raise RuntimeError(f"the load of {selection} has failed {ATTEMPT_COUNT} times")


def load_shards(machine: Machine, shards: list[int]) -> None:
    """Loads through a temporary gateway on this machine."""
    machine.wait_until(lambda: fetch_json(machine.get_url("loader") + "/readyz"), "the loader is ready")
    batch_count = math.ceil(machine.count * len(shards) / machine.shards / BATCH_PASSAGE_COUNT)
    for batch in range(batch_count):
        load_batch(
            machine,
            f"--shard-count={machine.shards}",
            f"--shards={','.join(map(str, shards))}",
            f"--begin={machine.count * batch // batch_count}",
            f"--end={machine.count * (batch + 1) // batch_count}",
        )


def measure_node_size(machine: Machine) -> dict[str, int]:
    (memory_kib,) = re.findall(
        r"RssAnon:\s*(\d+)", Path(f"/proc/{machine.find_pid('node')}/status").read_text()
    )
    usage = subprocess.run(["du", "-sB1", machine.data_directory / "node"], capture_output=True, check=False)
    return {"memory_bytes": int(memory_kib) << 10, "disk_bytes": int(usage.stdout.split()[0])}


def summarize_sizes(machine: Machine, sizes: list[dict[str, int]]) -> dict[str, int]:
    """Returns the bytes per passage and replica. sizes may lack the nodes that were lost."""
    passages_per_node = machine.count * machine.replicas / len(machine.node_hosts)
    return {
        f"{field}_per_passage": round(sum(size[field] for size in sizes) / len(sizes) / passages_per_node)
        for field in ("memory_bytes", "disk_bytes")
    }


def wait_for_passages(machine: Machine) -> list[tuple[int, int]]:
    """Returns pairs of elapsed seconds and loaded passages. Times out only if the load makes no progress."""
    start_time = time.monotonic()
    progress = [(0, 0)]
    passage_count = 0

    def poll_passage_count() -> int | None:
        new_count = int(fetch_json(machine.cluster_url + "/v1/cluster")["passage_count"])
        return new_count if new_count > passage_count else None

    while passage_count < machine.count:
        time.sleep(0.5)
        passage_count = machine.wait_until(
            poll_passage_count, f"the load exceeds {passage_count} passages", 0.5
        )
        if (elapsed_s := round(time.monotonic() - start_time)) >= progress[-1][0] + PROGRESS_INTERVAL_S:
            progress.append((elapsed_s, passage_count))
            print(f"{passage_count} passages after {elapsed_s} s", flush=True)
    return progress


def wait_for_layouts(machine: Machine) -> None:
    def wait_for_host(host: str) -> None:
        url = machine.get_url("node-metrics", host) + "/metrics"
        machine.wait_until(
            lambda: not re.search(r"\ndriftless_rows_awaiting_layout [1-9]", fetch_text(url)),
            f"{host} has built its layouts",
            0.5,
        )

    map_concurrently(wait_for_host, machine.node_hosts)


def load_corpus(machine: Machine) -> None:
    if "node" in machine.roles:
        start_gateway(machine, "loader", machine.node_hosts.index(machine.host), f"--model={machine.model}")
    if "control" in machine.roles:
        shards = machine.wait_until_verified()["shards"]
        primaries = [
            max(shard["replicas"], key=lambda replica: bool(replica["primary"]))["node"] for shard in shards
        ]
        machine.write_result("assignment.signal", {"primaries": primaries}, is_printed=False)
    start_unix_s = time.time()
    if "node" in machine.roles:
        primaries = machine.fetch_result(machine.control_host, "assignment.signal")["primaries"]
        if own_shards := [shard for shard, node in enumerate(primaries) if node == machine.get_node_name()]:
            load_shards(machine, own_shards)
        machine.stop_process("loader")
    if "control" in machine.roles:
        progress = wait_for_passages(machine)
        machine.wait_until_verified(machine.count)
        load_s = time.time() - start_unix_s
        record_interval(machine, "load", start_unix_s, load_s)
        wait_for_layouts(machine)
        result = {
            "passage_count": machine.count,
            "seconds": round(load_s, 1),
            "seconds_with_layouts": round(time.time() - start_unix_s, 1),
        }
        machine.write_result("loaded.signal", result, is_printed=False)
    if "node" in machine.roles:
        machine.fetch_result(machine.control_host, "loaded.signal")
        machine.write_result("size.signal", measure_node_size(machine))
    if "control" in machine.roles:
        sizes = map_concurrently(lambda host: machine.fetch_result(host, "size.signal"), machine.node_hosts)
        machine.write_result("load", result | summarize_sizes(machine, sizes) | {"progress": progress})
