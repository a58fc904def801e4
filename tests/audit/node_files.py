"""Damages the files of a node, and searches them for the tags of writes."""

import collections
import contextlib
import os
import re
import subprocess
from pathlib import Path

import zstandard
from support import text_packs

TAG_PATTERN = re.compile(rb'"tag":"([\w.]+)"}')
ZSTD_MAGIC_PATTERN = re.compile(re.escape(zstandard.FRAME_HEADER))
MAX_FRAME_BYTES = 2**22
DAMAGES = ("flip_bit", "zero_block", "truncate", "empty", "append", "delete")


def list_files(directory):
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


def list_temporary_pack_times(pid, directory):
    """Return when each open file without a name was written. Only the node's memory has its dictionary."""
    modification_times = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            if os.readlink(path) == f"{directory}/database/#{status.st_ino} (deleted)":
                modification_times.append(status.st_mtime)
    return modification_times


def group_files_by_kind(directory):
    """Return the files outside a quarantined database, by their suffix or by their name without digits."""
    groups = collections.defaultdict(list)
    for path in list_files(directory):
        if not any(part.startswith(("database.corrupt", "database.checkpoint")) for part in path.parts):
            groups[re.sub(r"[-\d]", "", path.suffix or path.name)].append(path)
    return groups


def damage_file(path, damage, generator):
    """Change path in place, so that a process that has it open sees the damage."""
    if damage == "delete":
        path.unlink()
        return
    with open(path, "r+b", buffering=0) as file:
        size_bytes = file.seek(0, os.SEEK_END)
        offset = generator.randrange(max(size_bytes, 1))
        if damage == "append":
            file.write(generator.randbytes(100))
        elif damage in ("truncate", "empty"):
            file.truncate(offset if damage == "truncate" else 0)
        elif damage == "zero_block":
            offset -= offset % 4096
            os.pwrite(file.fileno(), bytes(min(4096, size_bytes - offset)), offset)
        else:
            flipped = [byte ^ 1 << generator.randrange(8) for byte in os.pread(file.fileno(), 1, offset)]
            os.pwrite(file.fileno(), bytes(flipped), offset)


def decompress_frames(content, offsets):
    """Yield the content of each valid zstd frame that starts at one of offsets."""
    decompressor = zstandard.ZstdDecompressor()
    for offset in offsets:
        with contextlib.suppress(zstandard.ZstdError):
            frame = memoryview(content)[offset:]
            if 0 < zstandard.frame_content_size(frame) <= MAX_FRAME_BYTES:
                yield decompressor.decompress(frame)


def read_decoded_parts(path):
    """Yield the bytes of path, and what its table blocks, log entries, texts and dictionary decompress to."""
    content = path.read_bytes()
    if path.suffix == ".dictionary":
        # The table stores the suffixes of its symbols one after another, which can spell a tag that no symbol has.
        with contextlib.suppress(*text_packs.DAMAGE_ERRORS):
            yield from text_packs.read_symbol_table(content).symbols
            content = content.replace(text_packs.get_compressed_table(content), b"\0")
    if path.suffix == ".sst":
        content = subprocess.run(["sst_dump", f"--file={path}", "--command=scan"], capture_output=True).stdout
    yield content
    offsets = [match.start() for match in ZSTD_MAGIC_PATTERN.finditer(content)]
    yield from decompress_frames(content, offsets)
    with contextlib.suppress(*text_packs.DAMAGE_ERRORS):
        if path.suffix == ".pack":
            yield from text_packs.decode_rows(path)


def find_tags(directory):
    """Return one path below directory for each tag that its files hold. The node may be running."""
    paths_by_tag = {}
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError):
            for part in read_decoded_parts(path):
                paths_by_tag.update((tag.decode(), str(path)) for tag in TAG_PATTERN.findall(part))
    return paths_by_tag
