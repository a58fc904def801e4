"""Backups, prunes and restores run under load while their processes are killed at random times."""

import contextlib
import itertools
import random
import re
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from support.client import CONNECTION_ERRORS, Client, encode_json_lines
from support.documents import make_clauses, make_document
from support.http_proxy import run_http_proxy
from support.repositories import read_contents
from support.waiting import wait_until

DOCUMENT_COUNT = 24


def load_filler(cluster, count):
    """Texts of 30 KB that are quick to embed, so that a backup has several packs."""
    filler = "".join(random.Random(1).choices(" .,;-", k=30000))
    cluster.client.load_passages(
        [{"id": f"filler-{index}", "text": f"clause {index} {filler}"} for index in range(count)], 200
    )


def count_passages(revision):
    """Every fifth revision deletes the document."""
    return revision % 5 * 7


class DocumentWriter:
    """Writes the revisions of each document one after another, and retries each until it is acknowledged."""

    def __init__(self, cluster):
        self._urls = cluster.urls
        self.is_stopped = threading.Event()
        self.acknowledged = dict.fromkeys(range(DOCUMENT_COUNT), 0)

    def write_revisions(self, documents):
        for document in itertools.cycle(documents):
            revision = self.acknowledged[document] + 1
            clauses = make_clauses(count_passages(revision), f"Party{revision}")
            line = (
                make_document(f"d{document}", clauses, revision=revision)
                if clauses
                else {"id": f"d{document}", "delete": True}
            )
            while not self.is_stopped.is_set() and not self._send_line(line):
                time.sleep(0.05)
            if self.is_stopped.wait(0.01):
                return
            self.acknowledged[document] = revision

    def _send_line(self, line):
        with (
            contextlib.closing(Client(random.choice(self._urls), 30)) as client,
            contextlib.suppress(*CONNECTION_ERRORS),
        ):
            response = client.send_request("POST", "/v1/documents", encode_json_lines([line]))
            return response.status == 200 and not response.parse_json()["errors"]
        return False


def check_documents(contents, start_revisions, end_revisions):
    """Each document is one whole revision that was current at some time during the backup."""
    stored = defaultdict(dict)
    for passage_id, passage in contents.items():
        if match := re.fullmatch(r"d(\d+)#(\d+)", passage_id):
            stored[int(match[1])][int(match[2])] = (passage["text"], passage["metadata"]["revision"])
    for document in range(DOCUMENT_COUNT):
        candidates = [
            {
                index: (text, revision)
                for index, text in enumerate(make_clauses(count_passages(revision), f"Party{revision}"))
            }
            for revision in range(start_revisions[document], end_revisions[document] + 2)
        ]
        assert stored[document] in candidates, document


def test_backups_beside_writes_prunes_and_kills_restore_a_state_of_their_time(start_cluster, repository):
    cluster, generator = start_cluster(), random.Random(1)
    load_filler(cluster, 600)
    repository.create_backup(cluster)
    writer, revisions, has_begun = DocumentWriter(cluster), {}, threading.Event()

    interrupted_count = 0

    def kill_commands():
        while not writer.is_stopped.is_set():
            arguments = generator.choice([(cluster, "backup"), (None, "backups", "prune", "--keep-last", 6)])
            with repository.start_command(*arguments) as process:
                time.sleep(generator.uniform(0.05, 0.6))
                process.kill()

    def select_url(path):
        if path == "/v1/backups/create":
            has_begun.set()
        return cluster.urls[0]

    with run_http_proxy(select_url) as url, ThreadPoolExecutor(5) as executor:
        tasks = [
            executor.submit(writer.write_revisions, range(index, DOCUMENT_COUNT, 3)) for index in range(3)
        ]
        tasks.append(executor.submit(kill_commands))
        try:
            for round_index in itertools.count():
                start_revisions = dict(writer.acknowledged)
                has_begun.clear()
                flags = ["--url", url, *["--full"] * (round_index % 2)]
                with repository.start_command(None, "backup", *flags) as process:
                    wait_until(has_begun.is_set, "the command has reached the gateway", interval_s=0.005)
                    time.sleep(generator.uniform(0, 0.3))
                    victim = generator.choice([*cluster.list_names("node"), "gateway-0"])
                    cluster.kill_processes(victim)
                    interrupted_count += process.poll() is None
                    cluster.start_processes(victim)
                    output = process.communicate()[0]
                if process.returncode == 0:
                    revisions[re.search(r"backup (\S+):", output)[1]] = (
                        start_revisions,
                        dict(writer.acknowledged),
                    )
                else:  # A later backup has finished first.
                    assert "a prune has removed it" in output
                cluster.wait_until_verified()
                kept_ids = [
                    each["backup"] for each in repository.list_backups() if each["state"] == "complete"
                ]
                if round_index >= 5 and interrupted_count >= 2 and set(kept_ids[-3:]) & revisions.keys():
                    break
        finally:
            writer.is_stopped.set()
        for task in tasks:
            task.result()

    assert min(writer.acknowledged.values()) >= 2
    complete_ids = [each["backup"] for each in repository.list_backups() if each["state"] == "complete"]
    for backup_id in complete_ids:
        repository.run_command(cluster, "backups", "verify", "--backup", backup_id)
    checked_ids = sorted(revisions.keys() & set(complete_ids))[-2:]
    assert checked_ids
    for backup_id in checked_ids:
        target = start_cluster(shards=3, nodes=1, replicas=1)
        repository.run_command(target, "restore", "--backup", backup_id)
        contents = read_contents(target)
        check_documents(contents, *revisions[backup_id])
        assert sum(passage_id.startswith("filler-") for passage_id in contents) == 600


def test_restore_resumes_after_kills_without_starting_over(start_cluster, directory_repository):
    source, target = start_cluster(shards=32, nodes=1, replicas=1), start_cluster(shards=3)
    load_filler(source, 2500)
    directory_repository.create_backup(source)
    expected = read_contents(source)
    generator = random.Random(1)

    def count_stored_passages():
        return target.wait_for_state(lambda _: True, "a controller answers")["passage_count"]

    for victim in ("node-1", "gateway-0", None):
        start_count = count_stored_passages()
        with directory_repository.start_command(target, "restore", "--merge") as process:
            wait_until(
                lambda count=start_count: count_stored_passages() > count or process.poll() is not None,
                "the restore writes",
                interval_s=0.01,
            )
            time.sleep(generator.uniform(0, 0.1))
            if victim:
                target.kill_processes(victim)
            process.kill()
        if victim:
            target.start_processes(victim)
    directory_repository.run_command(target, "restore", "--merge")
    assert read_contents(target) == expected


def test_resumed_restore_skips_the_packs_that_are_done(start_cluster, directory_repository):
    source, target = start_cluster(shards=16, nodes=1, replicas=1), start_cluster(shards=3)
    source.client.load_passages(
        [{"id": str(index), "text": f"clause {index}", "metadata": {"a": "b"}} for index in range(800)]
    )
    directory_repository.create_backup(source)
    # The restore stops at the last shard, whose index is unreadable.
    (index_path,) = directory_repository.path.glob("indexes/*-15-*")
    content = index_path.read_bytes()
    index_path.write_bytes(b"")
    assert "--merge" in directory_repository.run_command(target, "restore", check=False).stderr
    target.client.send_request("POST", "/v1/count", {}).expect_error(503)
    index_path.write_bytes(content)
    assert (
        "another restore"
        in directory_repository.run_command(target, "restore", "--filter", "a=b", check=False).stderr
    )
    target.stop_all()
    target.start_all()

    output = directory_repository.run_command(target, "restore", "--merge").stdout
    assert 0 < int(re.search(r"(\d+) passages restored", output)[1]) < 100
    assert read_contents(target) == read_contents(source)
