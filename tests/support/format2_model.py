"""Provides a model that release 0.1.1 fitted on 400 sample passages, in bundle format 2."""

import tarfile
from pathlib import Path

ARCHIVE_PATH = Path(__file__).parents[1] / "compatibility/5c69bda.tar.xz"
FORMAT2_RARE_WORD = "belgalros"  # A party name that the bundle spells out.


def write_format2_model(path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        path.write_bytes(archive.extractfile("./cluster/initial.model").read())
    return path
