"""Rounds of an operator's work under faults: erasures, and backups, drains and restarts after file damage."""

import collections
import contextlib
import gzip
import itertools
import json
import shutil
import subprocess
import time

from .client_processes import open_record_file
from .dataset import list_covering_shards
from .node_files import DAMAGES, damage_file, find_tags, group_files_by_kind, list_temporary_pack_times
from .recorder import compact_passage

# No fault is active while an erasure is awaited, so only one round in this many has one.
ERASURE_ROUND_INTERVAL = 5


class Maintenance:
    def __init__(self, deployment, administrator, generator, settings):
        self._deployment = deployment
        self._administrator = administrator
        self._generator = generator
        self._settings = settings
        self._damage_counts = collections.Counter()
        self._round_indexes = itertools.count()

    def run_erasure_during(self, run_round):
        """Start an erasure, run the round, wait for the erasure, and record the tags in the nodes' files."""
        if next(self._round_indexes) % ERASURE_ROUND_INTERVAL != 1:
            run_round()
            return
        self._administrator.log_event("temporary_packs", self._count_temporary_packs(time.time()))
        start, unix_start = time.monotonic(), time.time()
        erasure_id = self._administrator.start_erasure()
        run_round()
        self._administrator.wait_for_erasure(erasure_id)
        if pack_count := self._count_temporary_packs(unix_start):
            raise AssertionError(
                f"{pack_count} temporary packs from before erasure {erasure_id} are still open"
            )
        tags_by_path = collections.defaultdict(list)
        for name in self._deployment.list_names("node"):
            for tag, path in find_tags(self._deployment.get_data_directory(name)).items():
                tags_by_path[path].append(tag)
        self._write_record("erasure", start, tags_by_path=tags_by_path)

    def run_damage_round(self):
        """Damage one file, then make the cluster read all of that node's data in three ways."""
        deployment, administrator, generator = self._deployment, self._administrator, self._generator
        name, other_name = generator.sample(deployment.list_names("node"), 2)
        is_stopped = generator.random() < 0.5
        if is_stopped:
            deployment.kill_processes([name])
        self._damage_one_file(name, is_stopped)
        deployment.start_processes([name])
        deployment.restart_leftovers()
        self._record_backup()
        # The damaged node can be the source of the other one's new replicas.
        drained_name = generator.choice([name, other_name, other_name])
        administrator.drain_node(drained_name)
        restarted_names = generator.choice([[name], deployment.names])
        deployment.kill_processes(restarted_names)
        deployment.start_processes(restarted_names)
        administrator.log_fault("kill", restarted_names)
        administrator.cancel_drain(drained_name)
        administrator.wait_until_healthy()
        # The damage can still be undetected, and the fault model allows only one lost disk.
        deployment.kill_processes([name])
        shutil.rmtree(deployment.get_data_directory(name))
        deployment.start_processes([name])
        administrator.log_fault("empty_disk", name)
        administrator.wait_until_healthy()

    def _count_temporary_packs(self, written_before):
        deployment = self._deployment
        return sum(
            modification_time < written_before
            for name in deployment.list_names("node")
            for modification_time in list_temporary_pack_times(
                deployment.get_pid(name), deployment.get_data_directory(name)
            )
        )

    def _damage_one_file(self, name, is_stopped):
        """Choose among the kinds of file that have been damaged least often."""
        generator = self._generator
        while True:
            groups = group_files_by_kind(self._deployment.get_data_directory(name))
            kind = min(groups, key=lambda kind: (self._damage_counts[kind], generator.random()))
            path, damage = generator.choice(groups[kind]), generator.choice(DAMAGES)
            with contextlib.suppress(FileNotFoundError):
                damage_file(path, damage, generator)
                break
        self._damage_counts[kind] += 1
        self._administrator.log_fault(
            "damaged_file", [str(path), damage, "stopped" if is_stopped else "running"]
        )

    def _record_backup(self):
        """Run `driftless backup`, and record its files as one export of each shard."""
        settings, start = self._settings, time.monotonic()
        directory = settings.directory / "backup"
        command = [
            self._deployment.binary,
            "backup",
            directory,
            "--url",
            self._generator.choice(settings.urls),
        ]
        result = subprocess.run(
            [*command, "--api-key", settings.secrets["admin"]], capture_output=True, text=True
        )
        if result.returncode:
            raise AssertionError(f"backup exited with code {result.returncode}: {result.stderr}")
        keys = map(json.loads, (directory / "api-keys.ndjson").read_text().splitlines())
        revocations = {key["name"]: key["revoked"] for key in keys}
        if not {"admin": False, "walled": False, "revoked": True}.items() <= revocations.items():
            raise AssertionError(f"the backup lacks an API key or a revocation: {revocations}")
        shards = [{} for _ in range(settings.shard_count)]
        for path in sorted(directory.glob("passages-*.jsonl.gz")):
            for passage in map(json.loads, gzip.decompress(path.read_bytes()).splitlines()):
                shard = list_covering_shards(passage["id"], settings.shard_count)[0]
                if passage.get("delete"):
                    del shards[shard][passage["id"]]
                else:
                    shards[shard][passage["id"]] = compact_passage(passage, settings.text_indexes)
        for shard, passages in enumerate(shards):
            self._write_record("export", start, shard=shard, passages=list(passages.values()))
        shutil.rmtree(directory)
        self._administrator.log_fault("backup", result.stdout)

    def _write_record(self, operation, start, **fields):
        record = {
            "operation": operation,
            "start": start,
            "end": time.monotonic(),
            "key": "admin",
            "status": 200,
        }
        with open_record_file(self._settings.directory, "maintenance") as output:
            print(json.dumps(record | fields), file=output)
