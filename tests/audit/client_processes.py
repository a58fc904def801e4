"""The processes that load the passages, run the concurrent clients, and read the final state."""

import contextlib
import gzip
from concurrent.futures import ThreadPoolExecutor

from .feature_workload import FeatureWorker
from .workload import Worker

THREADS_PER_PROCESS = 12
FEATURE_THREADS_PER_PROCESS = 4


def open_record_file(directory, name):
    return gzip.open(directory / f"{name}.record.gz", "at", compresslevel=1)


@contextlib.contextmanager
def open_worker(settings, name, worker_class=Worker, **options):
    with open_record_file(settings.directory, name) as output:
        yield worker_class(settings, name, output, **options)


def run_load_process(settings, process_index, process_count):
    with open_worker(settings, f"load{process_index}") as worker:
        worker.load_passages(process_index, process_count)


def run_client_process(settings, process_index, stop_event):
    """Run half of the threads as writers and half as readers, until stop_event is set."""

    def run_thread(thread_index):
        options = {}
        if thread_index >= THREADS_PER_PROCESS:
            owner = process_index * FEATURE_THREADS_PER_PROCESS + thread_index - THREADS_PER_PROCESS
            options = {"worker_class": FeatureWorker, "owner": owner}
        with open_worker(settings, f"p{process_index}t{thread_index}", **options) as worker:
            if settings.scenario.has_layouts and (process_index, thread_index) == (0, 1):
                worker.run_mass_edits(stop_event)
            else:
                (worker.run_writes if thread_index % 2 else worker.run_reads)(stop_event)

    thread_count = THREADS_PER_PROCESS + FEATURE_THREADS_PER_PROCESS * settings.scenario.has_features
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_thread, range(thread_count)))


def run_final_process(settings, process_index, process_count):
    def run_thread(thread_index):
        worker_index = process_index * THREADS_PER_PROCESS + thread_index
        with open_worker(settings, f"final{worker_index}") as worker:
            worker.read_final_state(worker_index, process_count * THREADS_PER_PROCESS)

    with ThreadPoolExecutor(THREADS_PER_PROCESS) as executor:
        list(executor.map(run_thread, range(THREADS_PER_PROCESS)))
