"""Runs the driftless binary and recognizes defect reports in its output."""

import json
import os
import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("DRIFTLESS_BINARY", REPOSITORY / "build/driftless")).resolve()

DEFECT_PATTERN = re.compile(
    r"(ERROR|WARNING|FATAL): \w+Sanitizer|runtime error:|[Cc]heck failed|terminate called|Assertion .* failed"
)


def find_defect_report(output):
    """Return the first sanitizer report or failed check in output, or None."""
    match = DEFECT_PATTERN.search(output)
    if match is None:
        return None
    line_start = output.rfind("\n", 0, match.start()) + 1
    return output[line_start : line_start + 6000]


def run_driftless(*arguments, check=True, timeout_s=600, **options):
    """Run the binary and return the CompletedProcess. A crash or a defect report always fails."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, errors="replace", timeout=timeout_s, **options
    )
    summary = f"{command} exited with {result.returncode}:\n{result.stdout[-2000:]}\n{result.stderr[-6000:]}"
    assert result.returncode >= 0 and find_defect_report(result.stderr) is None, summary
    assert not check or result.returncode == 0, summary
    return result


def get_model_space(model_path):
    return json.loads(run_driftless("model", "inspect", model_path).stdout)["space"]
