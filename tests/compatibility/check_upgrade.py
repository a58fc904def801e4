"""Upgrades a cluster of a released binary, checks it during and after the migration, and prints the times.

Usage: PYTHONPATH=tests python3 tests/compatibility/check_upgrade.py RELEASED_BINARY [options]
"""

import argparse
import contextlib
import datetime
import json
import random
import re
import subprocess
import tempfile
import time
from pathlib import Path

from migration_checks import (
    ExpectedContents,
    check_reads_continuously,
    migrate_with_kills,
    start_without_waiting,
    store_contents,
)
from support import binary
from support.cluster import Cluster
from support.corpus import generate_passages, write_passages


@contextlib.contextmanager
def use_binary(path):
    current_path, binary.BINARY = binary.BINARY, path.resolve()
    try:
        yield
    finally:
        binary.BINARY = current_path


def measure_stage_durations(cluster):
    """Return the seconds from the first log line of each stage to that of the next one."""
    pattern = r"^\[?(\S+[ T][\d:.]+).*the migration (?:to routing by document is|has) (\w+)"
    starts = {}
    for name in cluster.list_names("controller"):
        for text, stage in re.findall(pattern, cluster.read_log(name), re.MULTILINE):
            start = datetime.datetime.fromisoformat(text).timestamp()
            starts[stage] = min(start, starts.get(stage, start))
    stages = sorted(starts, key=starts.get)
    return {
        stage: round(starts[after] - starts[stage], 2)
        for stage, after in zip(stages, stages[1:], strict=False)
    }


def summarize_reads(reads):
    """Describe the reads that began while passages were being moved, by their kind."""
    summary = {}
    for kind in sorted({read[0] for read in reads}):
        moving = [read for read in reads if read[0] == kind and read[1] not in (None, "starting", "finished")]
        seconds = sorted(read[3] for read in moving if read[2]) or [0]
        summary[kind] = {
            "exact": sum(read[2] for read in moving),
            "refused": sum(not read[2] for read in moving),
            "median_s": round(seconds[len(seconds) // 2], 3),
            "max_s": round(seconds[-1], 3),
        }
    return summary


def measure_node_megabytes(cluster):
    output = subprocess.check_output(["du", "-sm", cluster.get_data_directory("node-0") / "database"])
    return int(output.split()[0])


def check_upgrade(arguments, directory):
    report = {}
    options = {"shards": arguments.shards, "nodes": arguments.nodes, "etcd_members": 1, "node_threads": 2}
    sample_path = write_passages(directory / "sample.jsonl", generate_passages(2000, seed=3))
    with contextlib.ExitStack() as stack:
        with use_binary(arguments.released_binary):
            binary.run_driftless("model", "fit", sample_path, "--output", directory / "model")
            cluster = Cluster(
                directory / "cluster", arguments.base_port, model=directory / "model", **options
            )
            stack.enter_context(cluster)
            start = time.monotonic()
            expected = ExpectedContents(store_contents(cluster.client, arguments.passages))
            report["load_s"] = round(time.monotonic() - start, 2)
            # Release 0.3.0 added repositories and the routing by document.
            has_repositories = "--repository" in binary.run_driftless("backup", "--help").stdout
            locations = [[directory / "backup"]]
            if has_repositories:
                locations.append(["--repository", directory / "repository"])
            for location in locations if arguments.restore else ():
                cluster.run_command("backup", *location)
            cluster.kill_processes(*cluster.list_names("node"))
            cluster.stop_all()
        report["megabytes_before"] = measure_node_megabytes(cluster)
        start = time.monotonic()
        with contextlib.ExitStack() as readers:
            reads = (
                {}
                if arguments.no_reads
                else readers.enter_context(check_reads_continuously(cluster, expected))
            )
            if arguments.max_uptime_s:
                start_without_waiting(cluster)
                generator = random.Random(arguments.seed)
                report["killed_at"] = migrate_with_kills(cluster, generator, arguments.max_uptime_s)
            cluster.start_all()
        report["upgrade_s"] = round(time.monotonic() - start, 2)
        report["stage_s"] = measure_stage_durations(cluster)
        report["reads"] = summarize_reads(reads)
        expected.check_passages(cluster.client)
        assert cluster.client.get_cluster_state()["passage_count"] == len(expected.contents)
        expected.check_versions(cluster.client, arguments.shards, has_migrated=not has_repositories)
        time.sleep(arguments.settle_s)
        report["megabytes_after"] = measure_node_megabytes(cluster)
    for index, location in enumerate(locations if arguments.restore else ()):
        with Cluster(directory / f"restored-{index}", arguments.base_port, **options) as cluster:
            cluster.run_command("restore", *location)
            expected.check_passages(cluster.client)
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("released_binary", type=Path)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--passages", type=int, default=20_000)
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--max-uptime-s", type=float, help="kill processes after a random time up to this")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-reads", action="store_true", help="leave all cores to the migration")
    parser.add_argument("--restore", action="store_true", help="also restore a backup by the release")
    parser.add_argument("--settle-s", type=float, default=0, help="wait before the disk space is measured")
    parser.add_argument("--directory", type=Path, help="keep the files there")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        print(json.dumps(check_upgrade(arguments, directory)))
