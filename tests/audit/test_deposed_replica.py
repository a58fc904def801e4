"""Runs partition_schedules.py, which needs network namespaces of its own."""

import subprocess
import sys
from pathlib import Path

import pytest
from support.network import ISOLATION_PREFIX, find_isolation_error


@pytest.mark.parametrize("role", ["primary", "secondary"])
def test_deposed_replica_gives_no_stale_reply(tmp_path, model_path, role):
    if error := find_isolation_error():
        pytest.fail(error)
    command = [
        *ISOLATION_PREFIX,
        sys.executable,
        "-m",
        "audit.partition_schedules",
        tmp_path,
        model_path,
        role,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[1], check=True)
