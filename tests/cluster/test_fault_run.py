"""Short runs of run_fault_test.py."""

import subprocess
import sys

import pytest
from support.binary import REPOSITORY
from support.network import find_isolation_error


@pytest.mark.parametrize(
    ("seed", "faults"),
    [
        (1, "kill pause partition wipe rollback full_disk"),
        (2, "partition"),
        (3, "kill pause partition drift upgrade drain"),
        pytest.param(
            4, "kill pause partition wipe rollback drain --splits-per-round 8", marks=pytest.mark.long
        ),
    ],
)
@pytest.mark.parametrize("transport_arguments", [[], ["--insecure"]], ids=["tls", "plain"])
def test_promises_hold_under_random_faults(tmp_path, seed, faults, transport_arguments):
    if error := find_isolation_error():
        pytest.fail(error)
    options = f"--seed {seed} --duration-s 40 --round-s 20 --passages 2000 --search-rate 150 --write-rate 30"
    command = [sys.executable, REPOSITORY / "tests/run_fault_test.py", *options.split()]
    command += ["--output-directory", tmp_path / "run", *transport_arguments, "--faults", *faults.split()]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
