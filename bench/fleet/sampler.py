"""Appends this machine's cumulative processor times and server metrics to a file, until it is killed.

Usage: python3 -m bench.fleet.sampler DATA_DIRECTORY OUTPUT_DIRECTORY INTERVAL_SECONDS TLS_DIRECTORY_OR_EMPTY [ROLE=URL...]
"""

import collections
import contextlib
import json
import os
import re
import shutil
import sys
import time
from pathlib import Path

from .machine import REQUEST_ERRORS, fetch_text, use_member_certificate

SAMPLE_FILE_NAME = "usage-samples.jsonl"
RESOURCE_FILE_NAME = "resources.json"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
COUNTER_PATTERN = re.compile(r"^driftless_(\w+_(?:total|sum|count|bucket)(?:\{.*\})?) (\S+)$", re.MULTILINE)


def read_processor_usage() -> dict[str, float]:
    fields = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, disk_wait, interrupt, soft_interrupt, steal = fields
    return {
        "busy_cores": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_S,
        "disk_wait_cores": disk_wait / TICKS_PER_S,
        "stolen_cores": steal / TICKS_PER_S,
        "idle_cores": idle / TICKS_PER_S,
    }


def read_network_usage() -> dict[str, float]:
    """Takes the busiest interface, because a tunnel's traffic passes through two."""
    interfaces = [
        line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line
    ]
    return {
        "received_mb_per_s": max((int(interface[1]) for interface in interfaces), default=0) / 1e6,
        "sent_mb_per_s": max((int(interface[9]) for interface in interfaces), default=0) / 1e6,
    }


def read_disk_usage() -> dict[str, float]:
    """Covers the physical disks, and not the partitions and mappings on them."""
    disks = [(path.parent / "stat").read_text().split() for path in Path("/sys/block").glob("*/device")]
    return {
        "disk_read_mb_per_s": sum(int(disk[2]) for disk in disks) * SECTOR_BYTES / 1e6,
        "disk_written_mb_per_s": sum(int(disk[6]) for disk in disks) * SECTOR_BYTES / 1e6,
        "busy_disks": sum(int(disk[9]) for disk in disks) / 1000,
    }


def read_resources(data_directory: Path) -> dict[str, int]:
    memory_kib = dict(re.findall(r"(\w+): +(\d+) kB", Path("/proc/meminfo").read_text()))
    return {
        "anonymous_mib": int(memory_kib["AnonPages"]) >> 10,
        "available_mib": int(memory_kib["MemAvailable"]) >> 10,
        "free_disk_mib": shutil.disk_usage(data_directory).free >> 20,
    }


def time_speed_probe() -> float:
    """Returns the processor milliseconds of a fixed computation, by which machines can be compared."""
    start_s = time.thread_time()
    sum(range(100_000))
    return 1000 * (time.thread_time() - start_s)


def read_task_times(task_directory: Path) -> tuple[str, list[float]]:
    """Returns the name of a process or thread, and the user and system seconds of it and of its exited children."""
    head, _, tail = (task_directory / "stat").read_text().rpartition(")")
    return head.partition("(")[2], [int(ticks) / TICKS_PER_S for ticks in tail.split()[11:15]]


def read_process_times(data_directory: Path) -> dict[str, dict[str, float]]:
    """Returns groups of seconds, by process and by "process/thread name".

    "processes" has the processor time, "kernel" its part in the kernel, and "run_queue" the wait for a core.
    """
    groups: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    for path in data_directory.glob("*.pid"):
        with contextlib.suppress(OSError):
            process = Path("/proc", path.read_text())
            _, seconds = read_task_times(process)
            groups["processes"][path.stem] = sum(seconds)
            groups["kernel"][path.stem] = seconds[1] + seconds[3]
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    name, seconds = read_task_times(thread)
                    name = f"{path.stem}/{name.rstrip('0123456789-')}"
                    groups["processes"][name] += sum(seconds[:2])
                    groups["run_queue"][name] += int((thread / "schedstat").read_text().split()[1]) / 1e9
    return groups


def main() -> None:
    data_directory, output_directory, interval_s = Path(sys.argv[1]), Path(sys.argv[2]), float(sys.argv[3])
    if sys.argv[4]:
        use_member_certificate(Path(sys.argv[4]))
    os.nice(10)
    probes = {"count": 0.0, "ms": 0.0}
    with open(data_directory / SAMPLE_FILE_NAME, "a") as output:
        while True:
            probes = {"count": probes["count"] + 1, "ms": probes["ms"] + time_speed_probe()}
            machine_usage = read_processor_usage() | read_network_usage() | read_disk_usage()
            groups = {"machine": machine_usage, "speed_probe": probes, **read_process_times(data_directory)}
            unix_s = time.time()
            for role, _, url in (argument.partition("=") for argument in sys.argv[5:]):
                with contextlib.suppress(*REQUEST_ERRORS):
                    groups[role] = {
                        name: float(value) for name, value in COUNTER_PATTERN.findall(fetch_text(url, 1))
                    }
            print(unix_s, json.dumps(groups), file=output, flush=True)
            temporary_path = output_directory / f"{RESOURCE_FILE_NAME}.tmp"
            temporary_path.write_text(json.dumps(read_resources(data_directory)))
            temporary_path.replace(output_directory / RESOURCE_FILE_NAME)
            time.sleep(interval_s)


if __name__ == "__main__":
    main()
