"""Appends this machine's cumulative processor times and server metrics to a file, until it is killed.

Usage: python3 -m bench.fleet.sampler DATA_DIRECTORY INTERVAL_SECONDS TLS_DIRECTORY_OR_EMPTY [ROLE=METRICS_URL...]
"""

import collections
import contextlib
import json
import os
import re
import sys
import time
from pathlib import Path

from .machine import REQUEST_ERRORS, fetch_text, use_member_certificate

SAMPLE_FILE_NAME = "usage-samples.jsonl"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
COUNTER_PATTERN = re.compile(r"^driftless_(\w+_(?:total|sum|count|bucket)(?:\{.*\})?) (\S+)$", re.MULTILINE)


def read_machine_usage() -> dict[str, float]:
    fields = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, disk_wait, interrupt, soft_interrupt, steal = fields
    interfaces = [
        line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line
    ]
    return {
        "busy_cores": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_S,
        "disk_wait_cores": disk_wait / TICKS_PER_S,
        "stolen_cores": steal / TICKS_PER_S,
        "received_mb_per_s": max((int(interface[1]) for interface in interfaces), default=0) / 1e6,
        "sent_mb_per_s": max((int(interface[9]) for interface in interfaces), default=0) / 1e6,
    }


def read_task_time(task_directory: Path) -> tuple[str, float]:
    """Returns the name and the processor seconds of a process or thread."""
    head, _, tail = (task_directory / "stat").read_text().rpartition(")")
    return head.partition("(")[2], sum(map(int, tail.split()[11:13])) / TICKS_PER_S


def read_process_times(data_directory: Path) -> dict[str, float]:
    """Returns the seconds of each process, and of its threads as "process/thread name"."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for path in data_directory.glob("*.pid"):
        with contextlib.suppress(OSError):
            process = Path("/proc", path.read_text())
            seconds[path.stem] = read_task_time(process)[1]
            for thread in (process / "task").iterdir():
                name, thread_s = read_task_time(thread)
                seconds[f"{path.stem}/{name.rstrip('0123456789-')}"] += thread_s
    return seconds


def main() -> None:
    data_directory, interval_s = Path(sys.argv[1]), float(sys.argv[2])
    if sys.argv[3]:
        use_member_certificate(Path(sys.argv[3]))
    os.nice(10)
    with open(data_directory / SAMPLE_FILE_NAME, "a") as output:
        while True:
            groups = {"machine": read_machine_usage(), "processes": read_process_times(data_directory)}
            unix_s = time.time()
            for role, _, url in (argument.partition("=") for argument in sys.argv[4:]):
                with contextlib.suppress(*REQUEST_ERRORS):
                    groups[role] = {
                        name: float(value) for name, value in COUNTER_PATTERN.findall(fetch_text(url, 1))
                    }
            print(unix_s, json.dumps(groups), file=output, flush=True)
            time.sleep(interval_s)


if __name__ == "__main__":
    main()
