"""Scores texts with `driftless model distances`, which gives what a search would report in any model format."""

import json
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray


def write_texts(path: Path, texts: Iterable[str]) -> Path:
    with path.open("w") as file:
        file.writelines(json.dumps({"id": "text", "text": text}) + "\n" for text in texts)
    return path


@dataclass(frozen=True)
class Model:
    binary: str
    path: Path

    def stream_distances(
        self, queries: list[str], passages: list[str], extra_file: Path | None = None, extra_count: int = 0
    ) -> Iterator[NDArray[np.int32]]:
        """Yields each query's distances to passages, followed by those to the extra_count in extra_file."""
        with tempfile.TemporaryDirectory() as directory:
            command: list[str | Path] = [self.binary, "model", "distances", "--model", self.path]
            command += ["--queries", write_texts(Path(directory) / "queries", queries)]
            command += ["--output", "/dev/stdout", write_texts(Path(directory) / "passages", passages)]
            with subprocess.Popen(
                command + ([extra_file] if extra_file else []), stdout=subprocess.PIPE
            ) as process:
                assert process.stdout is not None
                while row := process.stdout.read(4 * (len(passages) + extra_count)):
                    yield np.frombuffer(row, "<i4")
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)

    def compute_distances(self, queries: list[str], passages: list[str]) -> NDArray[np.int32]:
        """Returns [len(queries), len(passages)]."""
        return np.array(list(self.stream_distances(queries, passages)))


def count_passages(path: Path | None) -> int:
    """Counts the lines of an uncompressed passage file."""
    if path is None:
        return 0
    with path.open("rb") as file:
        return sum(1 for _ in file)
