"""The step that loads the corpus.

Generating passages and witnessing them takes a fifth of a load's processor time. The machines with the most idle
cores do that, through a temporary gateway each, so that the slowest nodes only store.
"""

import collections
import contextlib
import functools
import math
import re
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .deployment import start_gateway
from .machine import PROBE_TIMEOUT_S, REQUEST_ERRORS, Machine, fetch_json, fetch_text, map_concurrently
from .tasks import Task, distribute_tasks, execute_tasks
from .traffic import record_awaited_job, record_job

TASK_PASSAGE_COUNT = 500_000
# While one task starts or ends, the others keep the group's nodes busy.
TASKS_PER_GROUP = 3
MAX_TASKS_PER_MACHINE = 8
PROGRESS_INTERVAL_S = 15


def find_groups(shards: list[Any]) -> dict[frozenset[str], list[int]]:
    """A group is the shards that have the same nodes. Returns them by the names of those nodes."""
    groups = collections.defaultdict(list)
    for shard in shards:
        groups[frozenset(replica["node"] for replica in shard["replicas"])].append(shard["shard"])
    return groups


def plan_tasks(machine: Machine, groups: dict[frozenset[str], list[int]]) -> list[Task]:
    """A task is a range of one group's passages."""
    tasks = []
    for group, members in enumerate(groups.values()):
        task_count = math.ceil(machine.count * len(members) / machine.shards / TASK_PASSAGE_COUNT)
        for index in range(task_count):
            begin, end = (machine.count * bound // task_count for bound in (index, index + 1))
            selection = [f"--shard-count={machine.shards}", f"--shards={','.join(map(str, members))}"]
            tasks.append(Task([*selection, f"--begin={begin}", f"--end={end}"], group))
    return tasks


def load_selection(machine: Machine, selection: list[str]) -> bool:
    url = machine.get_url("loader")
    # The requests of `load` grow with the shard count, but a task fills them with the passages of few shards.
    concurrency = max(2, min(8, 512 // machine.shards))
    command = [machine.server_driftless or machine.driftless, "load", "--documents", "-", f"--url={url}"]
    command += machine.list_tls_options()
    with subprocess.Popen(
        machine.make_bench_command("corpus", "--documents", *selection), stdout=subprocess.PIPE
    ) as corpus:
        subprocess.run([*command, f"--concurrency={concurrency}"], stdin=corpus.stdout, check=True)
    if corpus.returncode:
        raise subprocess.CalledProcessError(corpus.returncode, corpus.args)
    return True


def measure_node_size(machine: Machine) -> dict[str, int]:
    """Returns no fields if the node has exited."""
    if (pid := machine.find_pid("node")) is None:
        return {}
    (memory_kib,) = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    usage = subprocess.run(["du", "-sB1", machine.data_directory / "node"], capture_output=True, check=False)
    return {"memory_bytes": int(memory_kib) << 10, "disk_bytes": int(usage.stdout.split()[0])}


def summarize_sizes(machine: Machine, sizes: list[dict[str, int]]) -> dict[str, int]:
    """Returns the bytes per passage and replica. sizes may lack the nodes that were lost."""
    passages_per_node = machine.count * machine.replicas / len(machine.node_hosts)
    return {
        f"{field}_per_passage": round(statistics.mean(values) / passages_per_node)
        for field in ("memory_bytes", "disk_bytes")
        if (values := [size[field] for size in sizes if size])
    }


@contextlib.contextmanager
def record_progress(machine: Machine) -> Iterator[list[tuple[int, int]]]:
    """Yields a list that gains pairs of elapsed seconds and loaded passages."""
    start_time = time.monotonic()
    progress = [(0, 0)]
    is_finished = threading.Event()

    def poll_passage_count() -> None:
        while not is_finished.wait(PROGRESS_INTERVAL_S):
            with contextlib.suppress(*REQUEST_ERRORS):
                passage_count = machine.fetch_cluster_state()["passage_count"]
                progress.append((round(time.monotonic() - start_time), passage_count))
                print(f"{passage_count} passages after {progress[-1][0]} s", flush=True)

    threading.Thread(target=poll_passage_count, daemon=True).start()
    try:
        yield progress
    finally:
        is_finished.set()


def wait_for_layouts(machine: Machine, timeout_s: float | None = None, includes_words: bool = False) -> None:
    """Does not wait for lost nodes. The word index is complete only while nothing is written."""
    gauges = "rows_awaiting_layout" + ("|versions_awaiting_word_index" if includes_words else "")

    def has_built_layouts(host: str) -> bool:
        name = machine.get_node_name(host)
        try:
            metrics = fetch_text(machine.get_url("node-metrics", host) + "/metrics", PROBE_TIMEOUT_S)
        except REQUEST_ERRORS:
            machine.outages.record_probe(name, False)
            return machine.outages.is_lost(name)
        machine.outages.record_probe(name, True)
        return machine.record_host_progress(host, not re.search(rf"\ndriftless_({gauges}) [1-9]", metrics))

    def wait_for_host(host: str) -> None:
        machine.wait_until(lambda: has_built_layouts(host), f"{host} has built its layouts", 0.5, timeout_s)

    map_concurrently(wait_for_host, machine.node_hosts)


def summarize_tasks(machine: Machine, tasks: list[Task], start_time: float) -> dict[str, Any]:
    group_seconds: dict[int, float] = collections.defaultdict(float)
    for task in tasks:
        group_seconds[task.group] = max(group_seconds[task.group], (task.finish_time or 0) - start_time)
    seconds = sorted(round(seconds, 1) for seconds in group_seconds.values())
    return {
        "group_seconds": {"min": seconds[0], "median": statistics.median(seconds), "max": seconds[-1]},
        "task_count": len(tasks),
        "tasks_on_gateways": sum(task.host not in machine.node_hosts for task in tasks),
        "failed_attempts": sum(task.failure_count for task in tasks),
    }


def find_finish_times(machine: Machine, groups: list[frozenset[str]], tasks: list[Task]) -> dict[str, float]:
    """Returns the Unix time at which the last task of each node's groups finished."""
    hosts = {machine.get_node_name(host): host for host in machine.node_hosts}
    clock_offset_s = time.time() - time.monotonic()
    return {
        hosts[name]: (task.finish_time or 0) + clock_offset_s
        for task in sorted(tasks, key=lambda task: task.finish_time or 0)
        for name in groups[task.group]
    }


def direct_load(machine: Machine) -> None:
    groups = find_groups(machine.wait_until_verified()["shards"])
    tasks = plan_tasks(machine, groups)
    start_unix_s, start_time = time.time(), time.monotonic()
    with record_progress(machine) as progress:
        distribute_tasks(machine, "load", tasks, TASKS_PER_GROUP)
    load_s = time.monotonic() - start_time
    record_job(machine, "load", start_unix_s, find_finish_times(machine, list(groups), tasks))
    result = {"passage_count": machine.count, "seconds": round(load_s, 1), "progress": progress}
    result |= summarize_tasks(machine, tasks, start_time)
    machine.write_result("load", result, is_printed=False)
    try:
        machine.wait_until_verified(machine.count)
        wait_for_layouts(machine, includes_words=True)
        record_awaited_job(machine, "index", start_unix_s + load_s, machine.node_hosts)
        result["seconds_with_layouts"] = round(time.monotonic() - start_time, 1)
    except TimeoutError as error:
        result["failure"] = repr(error)  # Every passage is acknowledged, so the measurements can follow.
    machine.write_result("loaded.signal", result, is_printed=False)
    sizes = machine.fetch_available_results(machine.node_hosts, "size.signal")
    machine.write_result(
        "load", result | summarize_sizes(machine, [report["size"] for report in sizes.values()])
    )


def execute_load(machine: Machine) -> None:
    # A search sample would take a quarter of a node's memory. Another version may lack the option.
    options = [f"--model={machine.model}", *([] if machine.server_driftless else ["--sample-share=0"])]
    start_gateway(machine, "loader", machine.list_hosts().index(machine.host), *options)
    try:
        machine.wait_until(lambda: fetch_json(machine.get_url("loader") + "/readyz"), "the loader is ready")
        execute_tasks(machine, "load", functools.partial(load_selection, machine), MAX_TASKS_PER_MACHINE)
    finally:
        machine.stop_process("loader")
    if "node" in machine.roles:
        machine.fetch_result(machine.control_host, "loaded.signal", 1)
        machine.write_result("size.signal", {"size": measure_node_size(machine)})


def load_corpus(machine: Machine) -> None:
    machine.run_roles(direct_load, execute_load)
