"""The Python client installs with pip, without a network, and its README example runs."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from support.binary import REPOSITORY


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_wheel(checkout):
    run_command(sys.executable, "-m", "build", "--wheel", "--no-isolation", checkout / "clients/python")
    return next(checkout.glob("clients/python/dist/*.whl"))


def create_git_url(checkout):
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in (["init"], ["add", "."], [*identity, "commit", "-m", "Add the client"]):
        run_command("git", *arguments, cwd=checkout)
    return f"git+file://{checkout}#subdirectory=clients/python"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_url])
def test_installed_client_runs_the_readme_example(create_requirement, start_cluster, tmp_path):
    checkout, target = tmp_path / "checkout", tmp_path / "site-packages"
    shutil.copytree(REPOSITORY / "clients/python", checkout / "clients/python")
    pip_options = ["--no-index", "--no-build-isolation", "--target", target]
    run_command(sys.executable, "-m", "pip", "install", *pip_options, create_requirement(checkout))
    assert (target / "driftless/py.typed").exists()

    example = re.search(r"```python\n(.*?)```", (REPOSITORY / "clients/python/README.md").read_text(), re.S)[
        1
    ]
    example = re.sub(r'\["http.*"\]', repr(start_cluster(shards=1).urls), example)
    output = run_command(
        sys.executable, "-c", example, cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(target)}
    )
    assert "Either party may terminate on notice." in output
