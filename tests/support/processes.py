"""The resources that a process of a cluster has used."""

import collections
import contextlib
import re
from pathlib import Path


def count_thread_ticks(cluster, name):
    """Return the processor time of the process in clock ticks, by thread name."""
    ticks = collections.Counter()
    for task in Path(f"/proc/{cluster.get_process(name)['pid']}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has exited.
            head, _, tail = (task / "stat").read_text().rpartition(")")
            ticks[head.partition("(")[2]] += sum(map(int, tail.split()[11:13]))
    return ticks


def read_memory_bytes(cluster, name, field):
    """Return a field of /proc/PID/status, such as VmHWM."""
    status = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text()
    return int(re.search(rf"^{field}:\s+(\d+) kB", status, re.MULTILINE)[1]) * 1024
