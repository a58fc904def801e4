"""Concurrent search and write load, recorded as a History."""

import contextlib
import multiprocessing
import os
import pickle
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checker import check_history
from .client import CONNECTION_ERRORS, Client
from .corpus import make_queries
from .history import ACKNOWLEDGED, History, Recorder
from .waiting import wait_until

FILTERS = [None] * 6 + [{"group": "0"}, {"group": ["1", "2"]}]
RESULT_COUNTS = [10] * 7 + [1, 3, 40]
RETRY_TIMEOUT_S = 30


def declare_filtered_field(url):
    """Searches filter on it before any write has stored it. Return whether the gateway has succeeded."""
    with contextlib.suppress(*CONNECTION_ERRORS), contextlib.closing(Client(url)) as client:
        return client.send_request("PUT", "/v1/schema/group", {"type": "keyword"}).status == 200
    return False


class Workload:
    """Runs in child processes between start() and stop(), or as a context manager.

    passages must be exactly what the cluster holds. Writes insert, edit and delete, alone and in bulk. They
    are skewed to a few IDs, so that they race. After each one, its client searches for the old and the new
    text. Rates are per second over all threads. Searches follow a fixed schedule.
    """

    def __init__(
        self,
        urls,
        passages,
        seed=0,
        search_rate=100,
        write_rate=30,
        process_count=1,
        searchers_per_process=4,
        writers_per_process=4,
        extra_texts=(),
        query_count=2000,
    ):
        self.history = History()
        self.history.add_loaded_passages(passages)
        self._urls = urls
        self._seed = seed
        self._ids = [passage["id"] for passage in passages]
        self._texts = [passage["text"] for passage in passages]
        self._extra_texts = list(extra_texts)
        self._queries = make_queries(passages, query_count, seed)
        self._process_count = process_count
        self._thread_functions = [self._run_searcher] * searchers_per_process
        self._thread_functions += [self._run_writer] * writers_per_process
        self._search_interval_s = process_count * searchers_per_process / search_rate
        self._write_interval_s = process_count * writers_per_process / write_rate
        self._context = multiprocessing.get_context("fork")
        self._stop_flag = self._context.RawValue("b", False)
        self._counters = self._context.Array("q", 3)  # Answers, full answers, acknowledged writes.
        self._parent_pid = os.getpid()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        wait_until(lambda: any(map(declare_filtered_field, self._urls)), "the field of FILTERS is declared")
        self._directory = tempfile.TemporaryDirectory()
        self._processes = [
            self._context.Process(target=self._run_process, args=(index,), daemon=True)
            for index in range(self._process_count)
        ]
        for process in self._processes:
            process.start()

    def stop(self):
        """Wait for the operations in flight, and merge the records of all processes into history."""
        if self._stop_flag.value:
            return
        self._stop_flag.value = True
        with self._directory:
            for index, process in enumerate(self._processes):
                process.join()
                assert process.exitcode == 0, f"workload process {index} exited with {process.exitcode}"
                self.history.extend(pickle.loads(Path(self._directory.name, str(index)).read_bytes()))

    def get_counters(self):
        """Return the numbers of answers, full answers and acknowledged writes so far."""
        return tuple(self._counters[:])

    def wait_for_progress(self, answer_count=0, full_answer_count=50, write_count=10, **options):
        """Wait until that many further operations have succeeded."""
        increments = (answer_count, full_answer_count, write_count)
        targets = [
            count + increment for count, increment in zip(self.get_counters(), increments, strict=True)
        ]
        wait_until(
            lambda: all(count >= target for count, target in zip(self.get_counters(), targets, strict=True)),
            f"(answers, full answers, acknowledged writes) grow by {increments}",
            **options,
        )

    def read_final_state(self, ids=None):
        """After stop(), on a healed cluster: get ids (default: all), and return the passages that exist."""
        ids = sorted(ids or {write.passage_id for write in self.history.writes})
        with ThreadPoolExecutor(8) as executor:
            batches = executor.map(self._read_passages, (ids[offset::8] for offset in range(8)))
            return [passage for batch in batches for passage in batch]

    def check_promises(self, embedders_by_space, shard_count, max_split_count=0):
        """Read the final state, assert that the history has no violation, and return the final passages."""
        passages = self.read_final_state()
        violations = check_history(self.history, embedders_by_space, shard_count, max_split_count)
        assert not violations, f"{violations}\noperations: {self.history.count_operations()}"
        return passages

    def _read_passages(self, ids):
        recorder = Recorder(self._urls, self.history, random.Random(self._seed))

        def read_passage(passage_id):
            status, passage = recorder.get_passage(passage_id, is_final=True)
            return (status, passage) if status in (200, 404) else None

        replies = [wait_until(lambda key=key: read_passage(key), f"id={key!r} is readable") for key in ids]
        recorder.close()
        return [passage for _, passage in replies if passage]

    def _run_process(self, process_index):
        history = History()
        with ThreadPoolExecutor(len(self._thread_functions)) as executor:
            futures = []
            for thread_index, function in enumerate(self._thread_functions):
                name = f"{self._seed}-{process_index}-{thread_index}"
                generator = random.Random(name)
                futures.append(
                    executor.submit(function, Recorder(self._urls, history, generator), generator, name)
                )
        for future in futures:
            future.result()
        Path(self._directory.name, str(process_index)).write_bytes(pickle.dumps(history))

    def _iterate_schedule(self, interval_s, generator):
        """Yield the delay behind a schedule of one operation per interval_s, until the workload stops."""
        scheduled_time = time.monotonic() + generator.random() * interval_s
        while not self._stop_flag.value and os.getppid() == self._parent_pid:
            time.sleep(max(0, scheduled_time - time.monotonic()))
            yield max(0, time.monotonic() - scheduled_time)
            scheduled_time += interval_s

    def _add_counts(self, *increments):
        with self._counters.get_lock():
            for index, increment in enumerate(increments):
                self._counters[index] += increment

    def _search(self, recorder, query, **options):
        search = recorder.search(query, **options)
        self._add_counts(search.status == 200, search.is_full, 0)

    def _choose_text(self, generator, texts):
        return generator.choice(
            self._extra_texts if self._extra_texts and generator.random() < 0.2 else texts
        )

    def _run_searcher(self, recorder, generator, _name):
        for delay_s in self._iterate_schedule(self._search_interval_s, generator):
            self._search(
                recorder,
                self._choose_text(generator, self._queries),
                k=generator.choice(RESULT_COUNTS),
                search_filter=generator.choice(FILTERS),
                allow_partial=generator.random() < 0.9,
                schedule_delay_s=delay_s,
            )

    def _make_change(self, generator, unique_name):
        """Return (passage_id, text or None, metadata)."""
        draw = generator.random()
        skewed_id = self._ids[int(len(self._ids) * generator.random() ** 2.5)]
        if draw < 0.25:
            return skewed_id, None, {}
        metadata = {"write": unique_name, "group": str(generator.randrange(4))}
        passage_id = f"insert/{unique_name}" if draw < 0.45 else skewed_id
        return passage_id, self._choose_text(generator, self._texts), metadata

    def _run_writer(self, recorder, generator, name):
        for sequence, _ in enumerate(self._iterate_schedule(self._write_interval_s, generator)):
            is_bulk = generator.random() < 0.1
            changes = [self._make_change(generator, f"{name}-{sequence}-{line}") for line in range(5)]
            passage_id, text, _ = changes[0]
            _, old_passage = recorder.get_passage(passage_id)
            retry_timeout_s = RETRY_TIMEOUT_S if generator.random() < 0.8 else 0
            if is_bulk:
                distinct_changes = list({change[0]: change for change in changes}.values())
                writes = recorder.write_bulk(distinct_changes, retry_timeout_s)
            else:
                writes = [recorder.write_passage(*changes[0], retry_timeout_s)]
            self._add_counts(0, 0, sum(write.outcome == ACKNOWLEDGED for write in writes))
            for query in filter(None, (text, old_passage and old_passage["text"])):
                self._search(recorder, query)
            recorder.get_passage(passage_id)
