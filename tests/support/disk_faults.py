"""Fails or blocks the file operations of one process of a cluster."""

import os
import signal
from pathlib import Path

import pytest

from .preload import preload_library
from .waiting import wait_until


class DiskFaults:
    """Restarts the process with disk_faults.c preloaded. As a context manager it clears the rule on exit."""

    def __init__(self, cluster, name):
        self._cluster = cluster
        self._name = name
        self._directory = cluster.directory / f"{name}.faults"
        self._directory.mkdir()
        self.restart_process()
        cluster.wait_until_verified()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.clear_rule()

    def restart_process(self):
        self._cluster.kill_processes(self._name, signal_number=signal.SIGTERM)
        self.start_process()

    def start_process(self):
        with pytest.MonkeyPatch.context() as monkeypatch:
            preload_library(monkeypatch, Path(__file__).with_suffix(".c"), self._directory)
            monkeypatch.setenv("DISK_FAULT_RULE", str(self._directory / "rule"))
            self._cluster.start_processes(self._name)

    def set_rule(self, operation, name_part, error_number=0, is_one_shot=False):
        """Replace the rule. Each "read", "write", "pwrite" or "sync" of a file with name_part in its name then fails with
        error_number. Without error_number, it blocks until the rule changes. With "space", such a directory
        reports no free space, with "reserve" a sixteenth of 1 GiB, and with "below-reserve" a twentieth.
        With is_one_shot, the first match clears the rule.
        """
        (self._directory / "next_rule").symlink_to(f"{operation} {name_part} {error_number} {is_one_shot:d}")
        (self._directory / "next_rule").replace(self._directory / "rule")

    def clear_rule(self):
        (self._directory / "rule").unlink(missing_ok=True)

    def wait_for_match(self):
        rule = os.readlink(self._directory / "rule")
        wait_until(
            (self._directory / f"rule matched {rule}").exists, f"an operation matches the rule {rule!r}"
        )
