"""The concurrent clients of an audit."""

import collections
import itertools
import math
import random
import time
from dataclasses import dataclass
from pathlib import Path

from .client import Client
from .dataset import COMMON_TEXT_COUNT, generate_ids
from .metadata import FILTERS, METADATA, PLAIN_FILTERS, PLAIN_METADATA, SHARED_METADATA, is_inside_wall
from .recorder import Recorder, is_unapplied
from .scenario import Scenario

FINAL_TIMEOUT_S = 120
BULK_LINE_COUNT = 1000
# The final exports hold every ID. At most this many are also read one by one.
FINAL_GET_COUNT = 20_000
# Only the initial load writes HIDDEN_IDS, so the key with a wall may never change them.
HIDDEN_IDS = generate_ids(20)
HOT_IDS = generate_ids(len(HIDDEN_IDS) + 48)[len(HIDDEN_IDS) :]
# A write without an idempotency key can stay unknown forever, which weakens the check of its ID.
UNKEYED_IDS = HOT_IDS[:8]
HIDDEN_METADATA_INDEX = next(index for index, metadata in enumerate(METADATA) if not is_inside_wall(metadata))
VISIBLE_METADATA_INDEX = next(index for index, metadata in enumerate(METADATA) if is_inside_wall(metadata))


@dataclass
class Settings:
    urls: list
    secrets: dict
    texts: list
    shard_count: int
    seed: int
    directory: Path
    scenario: Scenario
    # The gateways of another cluster.
    foreign_urls: list

    def __post_init__(self):
        self.ids = generate_ids(self.scenario.id_count)
        self.mutable_ids = self.ids[len(HIDDEN_IDS) :]
        self.text_indexes = {text: index for index, text in enumerate(self.texts)}


@dataclass
class KeyedWrite:
    lines: list
    is_bulk: bool
    unresolved_indexes: set


class Worker:
    """One client thread. It repeats a keyed write until each line's outcome is known."""

    def __init__(self, settings, name, output):
        self._generator = random.Random(f"{settings.seed}-{name}")
        self._settings = settings
        self._recorder = self._create_recorder(settings.urls, output)
        self._tags = (f"{name}.{serial}" for serial in itertools.count())
        self._pending_writes = collections.deque()
        self._resolved_writes = collections.deque(maxlen=300)

    def load_passages(self, worker_index, worker_count):
        ids = self._settings.ids
        deadline = time.monotonic() + self._settings.scenario.recovery_timeout_s
        for offset in range(0, len(ids), BULK_LINE_COUNT)[worker_index::worker_count]:
            lines = [self._create_line(passage_id) for passage_id in ids[offset : offset + BULK_LINE_COUNT]]
            for line in lines:
                line["keeps_wall"] = True
                if line["id"] in HIDDEN_IDS:
                    line["metadata"] = HIDDEN_METADATA_INDEX
            self._pending_writes.append(KeyedWrite(lines, True, set(range(len(lines)))))
            self.resolve_pending_writes(deadline)

    def run_mass_edits(self, stop_event):
        """Replace or delete the passages in the order of the load, so that segments and layouts lose rows."""
        ids = self._settings.mutable_ids
        offsets = itertools.cycle(range(0, len(ids), BULK_LINE_COUNT))
        while not stop_event.is_set():
            if not self._pending_writes:
                offset = next(offsets)
                lines = [
                    self._create_line(passage_id, 0.1)
                    for passage_id in ids[offset : offset + BULK_LINE_COUNT]
                ]
                self._pending_writes.append(KeyedWrite(lines, True, set(range(len(lines)))))
            self._attempt_write(self._pending_writes.popleft())
            time.sleep(0.3)
        self.resolve_pending_writes()

    def run_writes(self, stop_event):
        actions = {
            self._write_and_read: 60,
            self._write_bulk: 10,
            self._replay_write: 12,
            self._write_unkeyed: 8,
            self._write_forbidden: 5,
        }
        while not stop_event.is_set():
            if self._pending_writes and self._generator.random() < 0.6:
                self._attempt_write(self._pending_writes.popleft())
            else:
                self._generator.choices(list(actions), actions.values())[0]()
            time.sleep(2 * self._settings.scenario.think_time_s)
        self.resolve_pending_writes()

    def run_reads(self, stop_event):
        while not stop_event.is_set():
            choice = self._generator.random()
            if choice < 20 / len(self._settings.ids):  # An export's cost grows with the number of IDs.
                self._recorder.send_export(self._generator.choice(self._list_shard_ids(with_auxiliary=True)))
            elif choice < 0.03:
                self._recorder.send_get(self._choose_id(), self._generator.choice(["revoked", "anonymous"]))
            elif choice < 0.4:
                self._recorder.send_get(self._choose_id(), self._choose_key())
            else:
                self._search_randomly(self._choose_text())
            time.sleep(self._settings.scenario.think_time_s)

    def _list_shard_ids(self, with_auxiliary):
        """An export of an auxiliary shard, which is split or still being copied, must fail or be complete."""
        state = self._recorder.read_cluster_state() if self._settings.scenario.max_split_count else None
        if not state:
            return range(self._settings.shard_count)
        return [shard["shard"] for shard in state["shards"] + state["auxiliary_shards"] * with_auxiliary]

    def resolve_pending_writes(self, deadline=math.inf):
        deadline = min(deadline, time.monotonic() + FINAL_TIMEOUT_S)
        while self._pending_writes:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{len(self._pending_writes)} writes are unresolved at their deadline")
            self._attempt_write(self._pending_writes.popleft())

    def read_final_state(self, worker_index, worker_count):
        """Get this worker's share of the IDs, export its share of the shards, and search with full answers."""
        send_get, send_search = self._recorder.send_get, self._recorder.send_search
        ids = self._settings.ids[:FINAL_GET_COUNT]
        requests = [(send_get, passage_id) for passage_id in ids[worker_index::worker_count]]
        requests += [
            (self._recorder.send_export, shard)
            for shard in self._list_shard_ids(with_auxiliary=False)[worker_index::worker_count]
        ]
        requests += [
            (send_search, query, 20, 0, {"allow_partial": False})
            for query in range(worker_index, COMMON_TEXT_COUNT, worker_count)
        ]
        deadline = time.monotonic() + FINAL_TIMEOUT_S
        for send_request, *arguments in requests:
            while (record := send_request(*arguments))["status"] not in (200, 404):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"a final read still fails after {FINAL_TIMEOUT_S} s: {record}")

    def _create_recorder(self, urls, output):
        settings = self._settings
        client = Client(urls, self._generator, settings.secrets)
        return Recorder(
            client, settings.texts, settings.text_indexes, output, settings.scenario.export_timeout_s
        )

    def _choose_metadata(self):
        has_features = self._settings.scenario.has_features
        return self._generator.randrange(len(SHARED_METADATA if has_features else PLAIN_METADATA))

    def _choose_id(self):
        return self._generator.choice(
            HOT_IDS if self._generator.random() < 0.4 else self._settings.mutable_ids
        )

    def _choose_text(self):
        is_common = self._generator.random() < 0.2
        return self._generator.randrange(COMMON_TEXT_COUNT if is_common else len(self._settings.texts))

    def _choose_key(self):
        return "walled" if self._generator.random() < 0.2 else "admin"

    def _create_line(self, passage_id, delete_probability=0.0):
        text = None if self._generator.random() < delete_probability else self._choose_text()
        return {"tag": next(self._tags), "id": passage_id, "text": text, "metadata": self._choose_metadata()}

    def _attempt_write(self, write, is_first_attempt=False):
        statuses = self._recorder.send_write(write.lines, write.is_bulk, write.lines[0]["tag"])
        if is_first_attempt and all(map(is_unapplied, statuses)):
            return
        write.unresolved_indexes -= {index for index, status in enumerate(statuses) if status in (200, 400)}
        (self._pending_writes if write.unresolved_indexes else self._resolved_writes).append(write)

    def _write_and_read(self):
        line = self._create_line(self._choose_id(), delete_probability=0.25)
        previous_passage = self._recorder.send_get(line["id"])["passage"] or {}
        self._attempt_write(KeyedWrite([line], False, {0}), is_first_attempt=True)
        for text in (line["text"], previous_passage.get("text")):
            if isinstance(text, int):
                self._recorder.send_search(text, 10, 0, {})
        self._recorder.send_get(line["id"])

    def _write_bulk(self):
        passage_ids = [self._choose_id() for _ in range(self._generator.randint(2, 25))]
        lines = [self._create_line(passage_id, 0.2) for passage_id in passage_ids + passage_ids[:3]]
        lines.insert(1, {**self._create_line(self._choose_id()), "must_reject": "invalid"})
        self._attempt_write(KeyedWrite(lines, True, set(range(len(lines)))), is_first_attempt=True)
        for passage_id in passage_ids[:3]:
            self._recorder.send_get(passage_id)

    def _replay_write(self):
        """Repeat an acknowledged write, which later writes may have replaced."""
        if self._resolved_writes:
            write = self._generator.choice(self._resolved_writes)
            self._recorder.send_write(write.lines, write.is_bulk, write.lines[0]["tag"])
            self._recorder.send_get(write.lines[0]["id"])

    def _write_unkeyed(self):
        self._recorder.send_write([self._create_line(self._generator.choice(UNKEYED_IDS))], False)

    def _write_forbidden(self):
        if self._generator.random() < 0.5:
            line = {
                **self._create_line(self._generator.choice(HIDDEN_IDS), 0.5),
                "metadata": VISIBLE_METADATA_INDEX,
            }
        else:
            line = {**self._create_line(self._choose_id()), "metadata": HIDDEN_METADATA_INDEX}
        self._recorder.send_write(
            [{**line, "must_reject": "wall"}], self._generator.random() < 0.3, key="walled"
        )
        self._recorder.send_get(line["id"])

    def _search_randomly(self, query):
        generator = self._generator
        k = generator.choices([1, 10, 50, 1000], [100, 800, 100, 1])[0]
        filters = FILTERS if self._settings.scenario.has_features else PLAIN_FILTERS
        filter_index = generator.randrange(len(filters)) if generator.random() < 0.5 else 0
        options = {"allow_partial": generator.random() < 0.8, "collapse": generator.random() < 0.15}
        options["timeout_ms"] = generator.choice([20, 200, 1000, 2500])
        key = self._choose_key()
        record = self._recorder.send_search(query, k, filter_index, options, key)
        if (
            record["reply"]
            and record["reply"]["next_cursor"]
            and not options["collapse"]
            and generator.random() < 0.2
        ):
            self._recorder.send_search(query, 10, filter_index, options, key, previous_page=record)
