"""No random sequence of file changes, loads, backups and walls shows a walled contract to its key.

WALL_SEQUENCE_SEEDS=FIRST:END runs other seeds.
"""

import collections
import concurrent.futures
import contextlib
import os
import random
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from email.message import EmailMessage

import pytest
from support.client import Client
from support.cluster import list_replicas
from support.proxied_load import run_proxied_load
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("wall_sequences")

SEEDS = range(*map(int, os.environ.get("WALL_SEQUENCE_SEEDS", "0:6").split(":")))
STEP_COUNT = 40
NAMES = ["1", "2", "3", "4", "old/1", "old/2"]
VERSION_PATTERN = re.compile(r"contract (\d+) version (\d+)")


@dataclass
class Contract:
    number: int
    declared_id: str
    extension: str
    version: int = 0

    def format_file(self):
        clauses = [
            f"{index}. Clause {index} of contract {self.number} version {self.version}. "
            + "The supplier shall deliver the goods to the buyer. " * 12
            for index in range(1, 2 + (self.number + self.version) % 3)
        ]
        if self.extension == "txt":
            return "\n\n".join(clauses)
        mail = EmailMessage()
        mail.set_content(clauses[0])
        for index, clause in enumerate(clauses[1:]):
            mail.add_attachment(clause, filename=f"annex-{index + self.version % 2}.txt")
        if mail.is_multipart():
            mail.set_boundary("boundary")
        return mail.as_string()


def list_versions(passages):
    """Return each (document, contract number, version) that the passages have."""
    return {
        (passage["metadata"]["document"], int(number), int(version))
        for passage in passages
        for number, version in VERSION_PATTERN.findall(passage["text"])
    }


class Sequence:
    """The oracle knows which contract each text belongs to, which the product does not."""

    def __init__(self, workspace, seed, room):
        self.workspace = workspace
        self.random = random.Random(seed)
        self.room = room
        self.mode = ["directory", "manifest", "declared"][seed % 3]
        self.contracts = {}  # By path.
        self.last_number = 0
        self.walled_numbers = set()
        self.walled_ids = set()
        self.exempt_copies = set()  # Undoing a user's delete stores a copy, with only its own walls.
        self.backup_commands = []
        self.history = []
        self.outcomes = collections.Counter()
        for _ in range(3):
            self.add_file()
        assert self.sync_files() == 0
        self.synced_contracts = self.copy_contracts()
        self.reader = None
        if seed % 2 == 0:  # The others have no wall until they need one.
            self.create_reader()

    def create_reader(self):
        if self.reader:
            return
        workspace = self.workspace
        secret = workspace.create_key("read", access="restricted")
        keys = workspace.admin.send_request("GET", "/v1/keys").expect_json()["keys"]
        self.principals = [f"key:{key['name']}" for key in keys if key["deny"] and not key["revoked"]]
        self.reader = Client(workspace.cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})

    def copy_contracts(self):
        return {path: Contract(**vars(contract)) for path, contract in self.contracts.items()}

    def list_stored_versions(self):
        return list_versions(self.workspace.admin.list_passages())

    def choose_path(self):
        return self.random.choice(sorted(self.contracts))

    def choose_free_path(self, extension):
        paths = sorted({f"{self.room}/{name}.{extension}" for name in NAMES} - set(self.contracts))
        return self.random.choice(paths) if paths else None

    def make_contract(self, extension):
        self.last_number += 1
        return Contract(self.last_number, f"{self.room}-{self.last_number}", extension)

    def get_document_id(self, path):
        return self.contracts[path].declared_id if self.mode == "declared" else path

    def add_file(self):
        extension = self.random.choice(["txt", "txt", "eml"])
        if path := self.choose_free_path(extension):
            self.contracts[path] = self.make_contract(extension)

    def edit_file(self):
        self.contracts[self.choose_path()].version += 1

    def rename_file(self):
        """Return the old path, or None."""
        old_path = self.choose_path()
        if new_path := self.choose_free_path(self.contracts[old_path].extension):
            self.contracts[new_path] = self.contracts.pop(old_path)
            if self.random.random() < 0.5:
                self.last_number += 1
                self.contracts[new_path].declared_id = f"{self.room}-{self.last_number}"
            return old_path
        return None

    def renumber_file(self):
        old_ids = {path: contract.declared_id for path, contract in self.contracts.items()}
        if path := self.rename_file():
            contract = self.contracts[path] = self.make_contract(path[-3:])
            if all(other.declared_id != old_ids[path] for other in self.contracts.values()):
                contract.declared_id = old_ids[path]

    def swap_files(self):
        first, second = self.choose_path(), self.choose_path()
        if first[-3:] == second[-3:]:
            one, other = self.contracts[first], self.contracts[second]
            one.declared_id, other.declared_id = other.declared_id, one.declared_id
            self.contracts[first], self.contracts[second] = other, one

    def remove_file(self):
        if len(self.contracts) > 1:
            del self.contracts[self.choose_path()]

    def revert_files(self):
        self.contracts = self.synced_contracts
        self.synced_contracts = self.copy_contracts()

    def write_files(self):
        for path in (self.workspace.directory / self.room).rglob("*.???"):
            path.unlink()
        for path, contract in self.contracts.items():
            self.workspace.write_file(path, contract.format_file())
        rows = ["path,access,id"] + [
            f"{path},open,{each.declared_id}" for path, each in self.contracts.items()
        ]
        column_count = 3 if self.mode == "declared" else 2
        self.workspace.write_file(
            "list.csv", "\n".join(",".join(row.split(",")[:column_count]) for row in rows)
        )

    def release_copies(self, is_sync):
        """Apply the limits that docs/loading.md states: these files are new documents."""
        paths_by_id = {self.get_document_id(path): path for path in self.contracts}
        stored = self.list_stored_versions()
        for path, contract in self.contracts.items():
            own = {(each[0], each[2]) for each in stored if each[1] == contract.number}
            ids = {document_id for document_id, _ in own if "/annex" not in document_id}
            is_edited = all(version != contract.version for _, version in own)
            are_ids_taken = ids <= set(paths_by_id) or (self.mode == "declared" and not is_sync)
            if not own or (is_edited and self.get_document_id(path) not in ids and are_ids_taken):
                self.walled_numbers.discard(contract.number)

    def prepare_load(self, *flags):
        self.write_files()
        self.release_copies("--sync" in flags)
        source = (
            [self.room, "--metadata=access=open"] if self.mode == "directory" else ["--manifest=list.csv"]
        )
        # The directory old is often empty.
        return ["load", "--documents", *source, *flags, *(["--confirm"] if "--sync" in flags else [])]

    def run_command(self, arguments):
        result = self.workspace.run_command(*arguments, check=False)
        self.history.append(f"  {result.returncode} {result.stderr[:400]}")
        return result.returncode

    def load_files(self):
        return self.run_command(self.prepare_load())

    def sync_files(self):
        has_wall = self.walled_ids or any(
            passage["metadata"]["access"] != "open" for passage in self.workspace.admin.list_passages()
        )
        exit_code = self.run_command(self.prepare_load("--sync"))
        assert exit_code == 0 or has_wall, "a sync without a later wall was refused"
        if exit_code == 0:
            self.synced_contracts = self.copy_contracts()
            expected = {
                (self.get_document_id(path), contract.number, contract.version)
                for path, contract in self.contracts.items()
            }
            assert {
                (each[0].partition("/annex")[0], *each[1:]) for each in self.list_stored_versions()
            } == expected
        return exit_code

    def choose_stored_contract(self):
        """Return a contract's number and the IDs of all its documents."""
        stored = sorted(self.list_stored_versions())
        number = self.random.choice(stored)[1] if stored else None
        return number, sorted({each[0] for each in stored if each[1] == number})

    def hide_by_update(self, target=None):
        number, ids = target or self.choose_stored_contract()
        if ids:
            self.create_reader()
            flags = [f"--filter=document={document_id}" for document_id in ids]
            self.workspace.run_command("update", *flags, "--set=access=restricted", "--confirm")
            self.walled_numbers.add(number)

    def hide_by_id(self):
        number, ids = self.choose_stored_contract()
        if ids:
            self.create_reader()
            self.walled_ids |= {document_id.partition("/annex")[0] for document_id in ids}
            wall = {"filter": {"document": sorted(self.walled_ids)}, "deny": self.principals}
            self.workspace.admin.send_request("PUT", "/v1/walls/ids", wall).expect_json()
            self.walled_numbers.add(number)

    def delete_contract(self):
        number, ids = self.choose_stored_contract()
        if ids:
            self.workspace.run_command("delete", *(f"--filter=document={each}" for each in ids), "--confirm")
            if number not in self.walled_numbers:
                self.exempt_copies |= {(document_id, number) for document_id in ids}

    def take_backup(self):
        directory = self.workspace.directory / f"backup-{len(self.backup_commands)}"
        if self.random.random() < 0.5:
            self.workspace.run_command("backup", "--repository", directory)
            self.backup_commands.append(["restore", "--repository", directory, "--only-missing"])
        else:
            self.workspace.run_command("backup", directory)
            self.backup_commands.append(["load", *directory.glob("passages-*")])

    def restore_backup(self):
        if self.backup_commands:
            arguments = self.random.choice(self.backup_commands)
            self.history.append(f"  {arguments}")
            return self.run_command(arguments)
        return None

    def sync_with_faults(self):
        """Run two syncs and an update at once, and kill a node and perhaps one of the syncs."""
        cluster = self.workspace.cluster
        arguments = [*self.prepare_load("--sync"), "--api-key", self.workspace.admin_secret]
        number, ids = self.choose_stored_contract()
        # An update by ID cannot follow a file that a running sync moves.
        is_in_place = {
            self.get_document_id(path) for path, each in self.contracts.items() if each.number == number
        } == set(ids)
        node_name = self.random.choice(cluster.list_names("node"))

        def run_sync(timeout_s):
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run_command(
                    *arguments, cwd=self.workspace.directory, check=False, timeout_s=timeout_s
                )

        with concurrent.futures.ThreadPoolExecutor() as executor:
            tasks = [
                executor.submit(run_sync, timeout_s) for timeout_s in (600, self.random.uniform(0.03, 0.3))
            ]
            if is_in_place:
                tasks.append(executor.submit(self.hide_by_update, (number, ids)))
            time.sleep(self.random.uniform(0, 0.1))
            cluster.kill_processes(node_name)
            for task in tasks:
                task.result()
        cluster.start_processes(node_name)
        wait_until(
            lambda: "the active controller is" in cluster.read_current_log(node_name), "the node is back"
        )
        wait_until(self.are_replicas_verified, "every replica is verified")

    def move_with_update(self):
        """Rename a file, and hide its old IDs before a random request of the sync, which may then be killed."""
        if self.sync_files() != 0:
            return None
        contracts = self.copy_contracts()
        old_path = self.rename_file()
        if not old_path:
            return None
        self.create_reader()
        number = contracts[old_path].number
        ids = sorted({each[0] for each in self.list_stored_versions() if each[1] == number})
        update_index = self.random.randrange(14)
        kill_index = update_index + self.random.choice([self.random.randrange(16), 1000, 1000])
        updated_counts = []

        def before_request(index, _):
            if index == update_index:
                update = {"filter": {"document": ids}, "set": {"access": "restricted"}, "confirm": True}
                reply = self.workspace.admin.send_request("POST", "/v1/update", update).expect_json()
                updated_counts.append(reply["updated_count"])
            return index < kill_index

        result = run_proxied_load(self.workspace, self.prepare_load("--sync"), before_request)
        self.history.append(f"  {update_index} {kill_index} {updated_counts} {result.stderr[:400]}")
        assert result.returncode in (0, -signal.SIGKILL)
        assert any(each[1] == number for each in self.list_stored_versions())
        if not any(updated_counts):
            return None
        if result.returncode != 0 and self.run_command(self.prepare_load("--sync")) != 0:
            # The old IDs have kept the wall. Follow the advice of the refusal.
            documents = self.workspace.list_documents()
            assert all(documents[each]["access"] == "restricted" for each in ids)
            stored_ids = sorted({each[0] for each in self.list_stored_versions() if each[1] == number})
            self.hide_by_update((number, stored_ids))
        self.walled_numbers.add(number)
        return result.returncode

    def are_replicas_verified(self):
        replicas = list_replicas(self.workspace.admin.get_cluster_state())
        return replicas and all(replica["state"] == "verified" for replica in replicas)

    def check_reader(self):
        passages = list(self.workspace.admin.list_passages())
        expected_ids = sorted(
            passage["id"]
            for passage in passages
            if passage["metadata"]["access"] == "open"
            and passage["metadata"]["document"].partition("/annex")[0] not in self.walled_ids
        )
        visible = list(self.reader.list_passages())
        assert sorted(passage["id"] for passage in visible) == expected_ids
        assert self.reader.count_passages() == len(expected_ids)
        assert sorted(hit["id"] for hit in self.reader.search("goods", k=200)["hits"]) == expected_ids
        exposed = {(each[0], each[1]) for each in list_versions(visible) if each[1] in self.walled_numbers}
        assert exposed <= self.exempt_copies

    def run_steps(self, extra_weights):
        weights = {
            self.add_file: 2,
            self.edit_file: 3,
            self.rename_file: 3,
            self.renumber_file: 2,
            self.swap_files: 1,
            self.remove_file: 1,
            self.revert_files: 2,
            self.sync_files: 9,
            self.load_files: 2,
            self.hide_by_update: 2,
            self.hide_by_id: 0.5,
            self.delete_contract: 1,
            self.take_backup: 2,
            self.restore_backup: 4,
        } | extra_weights
        try:
            for step in [
                self.take_backup,
                *self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT),
            ]:
                self.history.append(step.__name__)
                result = step()
                self.outcomes[step.__name__, result if isinstance(result, int) else None] += 1
                files = {
                    path: (each.number, each.version, each.declared_id)
                    for path, each in self.contracts.items()
                }
                self.history.append(
                    f"  files {files}\n  stored {sorted(self.list_stored_versions())} walled {self.walled_numbers} {self.walled_ids}"
                )
                if self.reader:
                    self.check_reader()
        finally:
            print("\n".join(self.history), self.outcomes, sep="\n")
            self.workspace.admin.send_request("DELETE", "/v1/walls/ids")


@pytest.mark.parametrize("seed", SEEDS)
def test_sequence_exposes_no_walled_contract(workspace, seed):
    Sequence(workspace, seed, f"room{seed}").run_steps({})


@pytest.mark.parametrize("seed", SEEDS[: max(len(SEEDS) // 6, 1)])
def test_sequence_with_faults_exposes_no_walled_contract(workspace, seed):
    sequence = Sequence(workspace, seed, f"faults{seed}")
    sequence.run_steps({sequence.sync_with_faults: 4})


@pytest.mark.parametrize("seed", SEEDS)
def test_sequence_with_updates_during_moves_exposes_no_walled_contract(workspace, seed):
    sequence = Sequence(workspace, seed, f"races{seed}")
    sequence.run_steps({sequence.move_with_update: 25, sequence.add_file: 6, sequence.hide_by_id: 0})
