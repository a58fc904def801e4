import contextlib
import os
import shutil
import subprocess

import pytest
from support.binary import REPOSITORY


@pytest.fixture
def start_program(tmp_path):
    """start_program(name, *arguments) runs a server until the test ends."""

    def start(name, *arguments):
        executable = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin")
        assert executable, f"{name} is missing: run scripts/install-dependencies.sh test"
        process = stack.enter_context(subprocess.Popen([executable, *arguments], cwd=tmp_path))
        stack.callback(process.terminate)

    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def adapt_example(tmp_path):
    """adapt_example(name, replacements) returns the path of an edited copy of a file in packaging/config."""

    def adapt(name, replacements):
        text = (REPOSITORY / "packaging/config" / name).read_text()
        for original, replacement in replacements.items():
            assert original in text
            text = text.replace(original, str(replacement))
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return adapt
