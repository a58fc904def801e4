"""Clusters at cluster version 1, and their upgrade to this build.

DRIFTLESS_PREVIOUS_BINARY selects a binary of release 0.3.0. The default is this build, limited to version 1.
"""

import os
import signal
from pathlib import Path

import pytest

from support import binary
from support.binary import BINARY

PREVIOUS_BINARY = Path(
    os.environ.get("DRIFTLESS_PREVIOUS_BINARY", BINARY.parent / "tests/rolling_upgrade/driftless_previous")
)

requires_released_binary = pytest.mark.skipif(
    "DRIFTLESS_PREVIOUS_BINARY" not in os.environ, reason="DRIFTLESS_PREVIOUS_BINARY must name release 0.3.0"
)


def start_previous_cluster(start_cluster, monkeypatch, **options):
    """Return a cluster at version 1 whose processes run PREVIOUS_BINARY."""
    with monkeypatch.context() as context:
        context.setattr(binary, "BINARY", PREVIOUS_BINARY)
        return start_cluster(**options)


def set_binary(cluster, name, path):
    cluster.update_process(name, argv=[str(path), *cluster.get_process(name)["argv"][1:]])


def replace_processes(cluster, path=BINARY, names=None):
    """Restart the named processes, or all but etcd, one at a time with the binary at path."""
    for name in names or cluster.list_names("controller", "gateway", "node"):
        cluster.kill_processes(name, signal_number=signal.SIGTERM)
        set_binary(cluster, name, path)
        cluster.start_processes(name)
        cluster.wait_until_verified()
