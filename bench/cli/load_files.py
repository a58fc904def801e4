#!/usr/bin/env python3
"""Times `load --documents` on small text files: a first load, a reload, and a sync without changes.

Each round starts a new local cluster for each binary. Restrict the cores with taskset.
"""

import argparse
import gzip
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path


def generate_texts(passage_path: Path, size_bytes: int) -> Iterator[str]:
    """Join consecutive passages of a gzipped passage file into texts of at least size_bytes."""
    text = ""
    with gzip.open(passage_path, "rt") as lines:
        for line in lines:
            text += json.loads(line)["text"] + "\n\n"
            if len(text) >= size_bytes:
                yield text
                text = ""


def time_command(*arguments: str | Path) -> float:
    start_time = time.monotonic()
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)
    return round(time.monotonic() - start_time, 2)


def measure_binary(binary: Path, input_directory: Path, options: argparse.Namespace) -> dict[str, float]:
    url_flag = f"--url=http://127.0.0.1:{options.base_port}"
    with tempfile.TemporaryDirectory() as directory:
        directory_flag = f"--directory={directory}/cluster"
        layout_flags = [f"--shards={options.shards}", f"--nodes={options.nodes}"]
        time_command(
            binary, "cluster", "up", directory_flag, f"--base-port={options.base_port}", *layout_flags
        )
        try:
            flags_by_step: dict[str, list[str]] = {"load": [], "reload": [], "sync": ["--sync"]}
            return {
                f"{step}_s": time_command(
                    binary, "load", "--documents", input_directory, url_flag, *flags_by_step[step]
                )
                for step in options.steps
            }
        finally:
            time_command(binary, "cluster", "down", directory_flag)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--passages", required=True, type=Path, help="gzipped JSON Lines with the texts")
    parser.add_argument(
        "--steps", nargs="+", choices=["load", "reload", "sync"], default=["load", "reload", "sync"]
    )
    for name, default in (
        ("files", 3000),
        ("file-bytes", 2000),
        ("shards", 400),
        ("nodes", 6),
        ("rounds", 3),
    ):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--base-port", type=int, default=7700)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        texts = generate_texts(options.passages, options.file_bytes)
        sizes = [Path(directory, f"{index}.txt").write_text(next(texts)) for index in range(options.files)]
        print(f"{len(sizes)} files of {sum(sizes) // len(sizes)} characters on average", flush=True)
        for _ in range(options.rounds):
            for binary in options.binaries:
                print(binary, json.dumps(measure_binary(binary, Path(directory), options)), flush=True)


if __name__ == "__main__":
    main()
