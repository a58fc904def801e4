"""Runs a load through a proxy, so that a test can act or kill the command before each of its requests."""

import itertools
import queue
import subprocess

from support.binary import BINARY, find_defect_report
from support.http_proxy import run_http_proxy


def run_proxied_load(workspace, arguments, before_request):
    """Call before_request(index, path) before each request, and send SIGKILL if that returns False."""
    indexes = itertools.count()
    processes = queue.SimpleQueue()

    def select_url(path):
        if before_request(next(indexes), path) is not False:
            return workspace.cluster.urls[0]
        process = processes.get()
        process.kill()
        processes.put(process)
        return None

    with run_http_proxy(select_url) as url:
        command = [BINARY, *arguments, "--api-key", workspace.admin_secret, "--url", url]
        with subprocess.Popen(
            command, cwd=workspace.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as process:
            processes.put(process)
            stdout, stderr = process.communicate()
    assert find_defect_report(stderr) is None, stderr
    return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
