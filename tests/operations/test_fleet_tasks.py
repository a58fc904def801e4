"""The queue that divides the load and the check of bench/fleet among its machines."""

import sys

from support.binary import REPOSITORY

sys.path.append(str(REPOSITORY))

from bench.fleet.machine import MAX_OUTAGE_S  # noqa: E402
from bench.fleet.tasks import Task, TaskQueue  # noqa: E402


def create_queue(*groups):
    return TaskQueue([Task([], group) for group in groups], tasks_per_group=1, offer_lifetime_s=2)


def poll_queue(queue, host, now, idle_cores=1, running=(), results=()):
    request = {"host": host, "idle_cores": idle_cores, "running": running, "results": results}
    return queue.handle_poll(request, now)


def test_limits_the_running_tasks_of_each_group():
    queue = create_queue(0, 0, 1)
    assert [poll_queue(queue, host, 0) for host in "abc"] == [0, 2, None]
    assert poll_queue(queue, "a", 1, results=[(0, "result")]) == 1
    assert queue.tasks[0].result == "result"


def test_reserves_a_task_for_the_idlest_machine():
    queue = create_queue(0, 0, 0)
    assert poll_queue(queue, "busy", 0) == 0
    assert poll_queue(queue, "idle", 0, idle_cores=5) is None
    assert poll_queue(queue, "busy", 1, results=[(0, True)]) is None
    assert poll_queue(queue, "idle", 1, idle_cores=5) == 1
    assert poll_queue(queue, "idle", 2, idle_cores=5, running=[1]) is None
    assert poll_queue(queue, "idle", 2, idle_cores=None, results=[(1, True)]) is None
    assert poll_queue(queue, "busy", 2) == 2


def test_reassigns_the_task_of_a_silent_machine_and_ignores_its_late_result():
    queue = create_queue(0)
    assert poll_queue(queue, "lost", 0) == 0
    assert poll_queue(queue, "other", MAX_OUTAGE_S) is None
    assert poll_queue(queue, "other", MAX_OUTAGE_S + 1) == 0
    assert poll_queue(queue, "lost", MAX_OUTAGE_S + 2, results=[(0, None)]) is None
    assert (queue.tasks[0].host, queue.tasks[0].failure_count) == ("other", 0)


def test_repeats_a_task_that_failed_or_whose_grant_did_not_arrive():
    queue = create_queue(0)
    assert poll_queue(queue, "a", 0) == 0
    assert poll_queue(queue, "a", 1, running=[]) == 0
    assert poll_queue(queue, "a", 2, results=[(0, None)]) == 0
    assert queue.tasks[0].failure_count == 1 and queue.tasks[0].finish_time is None
