"""Divides a step's work among the machines, so that neither a slow nor a lost machine delays it.

The control machine serves a queue of tasks. The other machines poll it, and each poll is also their heartbeat.
"""

import collections
import contextlib
import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from .machine import MAX_OUTAGE_S, REQUEST_ERRORS, Machine, fetch_json

MAX_ATTEMPT_COUNT = 6
# Keeps a broken machine from using up the attempts of a task.
FAILURE_BACKOFF_S = 10


@dataclass
class Task:
    options: list[str]
    group: int  # The tasks of one group compete for the same nodes.
    host: str | None = None
    failure_count: int = 0
    result: Any = None
    finish_time: float | None = None


class TaskQueue:
    """Runs up to tasks_per_group tasks of each group, on the machines with the most idle cores. Thread-safe."""

    def __init__(self, tasks: list[Task], tasks_per_group: int, offer_lifetime_s: float) -> None:
        self.tasks = tasks
        self._tasks_per_group = tasks_per_group
        self._offer_lifetime_s = offer_lifetime_s
        self._lock = threading.Lock()
        self._pending: dict[int, collections.deque[int]] = collections.defaultdict(collections.deque)
        for index, task in enumerate(tasks):
            self._pending[task.group].append(index)
        self._running: set[int] = set()
        self._poll_times: dict[str, float] = {}
        self._offered_cores: dict[str, float] = {}

    def handle_poll(self, request: dict[str, Any], now: float) -> int | None:
        """Records a machine's results, and returns the index of a task for it to start.

        request["idle_cores"] is None if the machine accepts no task, and a result is None if its task failed.
        """
        with self._lock:
            host = request["host"]
            self._poll_times[host] = now
            for index, result in request["results"]:
                self._record_result(host, index, result, now)
            for index in list(self._running):
                owner = str(self.tasks[index].host)
                is_grant_lost = owner == host and index not in request["running"]
                if is_grant_lost or now - self._poll_times[owner] > MAX_OUTAGE_S:
                    self._requeue_task(index)
            self._offered_cores.pop(host, None)
            return (
                None if request["idle_cores"] is None else self._grant_task(host, request["idle_cores"], now)
            )

    def _record_result(self, host: str, index: int, result: Any, now: float) -> None:
        task = self.tasks[index]
        if index not in self._running or task.host != host:
            return  # The result is repeated, or the task has been reassigned.
        if result is None:
            task.failure_count += 1
            self._requeue_task(index)
        else:
            self._running.remove(index)
            task.result, task.finish_time = result, now

    def _requeue_task(self, index: int) -> None:
        self._running.remove(index)
        self._pending[self.tasks[index].group].appendleft(index)

    def _grant_task(self, host: str, idle_cores: float, now: float) -> int | None:
        running_counts = collections.Counter(self.tasks[index].group for index in self._running)
        startable_counts = {
            group: count
            for group, pending in self._pending.items()
            if (count := min(len(pending), self._tasks_per_group - running_counts[group])) > 0
        }
        idler_host_count = sum(
            cores > idle_cores and now - self._poll_times[other] < self._offer_lifetime_s
            for other, cores in self._offered_cores.items()
        )
        if idler_host_count >= sum(startable_counts.values()):
            self._offered_cores[host] = idle_cores
            return None
        index = max((self._pending[group] for group in startable_counts), key=len).popleft()
        self.tasks[index].host = host
        self._running.add(index)
        return index


def get_poll_interval_s(machine: Machine) -> float:
    """All machines together poll at most 200 times a second."""
    return 0.2 + len(machine.list_hosts()) / 200


@contextlib.contextmanager
def serve_queue(machine: Machine, step: str, queue: TaskQueue) -> Iterator[None]:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if request["queue"] != [machine.run_name, step]:
                self.send_error(404)
                return
            index = queue.handle_poll(request, time.monotonic())
            self.send_response(200)
            self.end_headers()
            self.wfile.write(
                json.dumps(None if index is None else [index, queue.tasks[index].options]).encode()
            )

        def log_message(self, *_arguments: object) -> None:
            """Omits the line for each request."""

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    address, _, port = machine.get_address("tasks", machine.bind_address).rpartition(":")
    with Server((address, int(port)), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield
        finally:
            server.shutdown()


def distribute_tasks(machine: Machine, step: str, tasks: list[Task], tasks_per_group: int = 1) -> None:
    """Returns once every task has its result. Times out only if no task finishes for --timeout-seconds."""

    def count_finished_tasks() -> int:
        for task in tasks:
            if task.failure_count >= MAX_ATTEMPT_COUNT:
                raise RuntimeError(f"the {step} task {task.options} has failed {task.failure_count} times")
        return sum(task.finish_time is not None for task in tasks)

    def wait_for_progress(previous_count: int) -> None:
        description = f"more than {previous_count} of {len(tasks)} {step} tasks have finished"
        machine.wait_until(lambda: count_finished_tasks() > previous_count, description)

    with serve_queue(machine, step, TaskQueue(tasks, tasks_per_group, 2 * get_poll_interval_s(machine))):
        while (finished_count := count_finished_tasks()) < len(tasks):
            wait_for_progress(finished_count)
    machine.write_result(f"{step}-tasks.signal", {"is_finished": True}, is_printed=False)


def read_idle_seconds() -> float:
    """Returns the total idle time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


def execute_tasks(
    machine: Machine, step: str, run_task: Callable[[list[str]], Any], max_task_count: int
) -> None:
    """Runs up to max_task_count of the step's tasks at a time, until all have finished on some machine."""
    running: set[int] = set()
    results: list[tuple[int, Any]] = []
    has_result = threading.Event()

    def run_and_record(index: int, options: list[str]) -> None:
        result = None
        try:
            result = run_task(options)
        finally:
            results.append((index, result))
            has_result.set()

    backoff_end_time = 0.0
    while True:
        start_time, start_idle_s = time.monotonic(), read_idle_seconds()
        if max_task_count == 1:  # The machine would idle until its next poll.
            has_result.wait(get_poll_interval_s(machine))
        else:
            time.sleep(get_poll_interval_s(machine))
        has_result.clear()
        now = time.monotonic()
        idle_cores = (read_idle_seconds() - start_idle_s) / (now - start_time)
        reported = list(results)
        running.difference_update(index for index, _ in reported)
        if any(result is None for _, result in reported):
            backoff_end_time = now + FAILURE_BACKOFF_S
        request = {
            "queue": [machine.run_name, step],
            "host": machine.host,
            "running": list(running),
            "results": reported,
            "idle_cores": idle_cores if len(running) < max_task_count and now >= backoff_end_time else None,
        }
        try:
            task = fetch_json(machine.get_url("tasks", machine.control_host), request)
        except REQUEST_ERRORS:
            if machine.poll_result(machine.control_host, f"{step}-tasks.signal"):
                return
            continue
        del results[: len(reported)]
        if task:
            running.add(task[0])
            threading.Thread(target=run_and_record, args=task, daemon=True).start()
