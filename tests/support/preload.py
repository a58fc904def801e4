"""Injects faults into the C library calls of the processes that a test starts."""

import os
import subprocess


def preload_library(monkeypatch, source_path, output_directory):
    """Compile the C file source_path, and preload it into every process that the test starts afterwards."""
    library_path = output_directory / f"{source_path.stem}.so"
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path), prepend=":")
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
