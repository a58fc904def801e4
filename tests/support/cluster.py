"""A local cluster of real processes, managed through `driftless cluster` and signals."""

import contextlib
import json
import os
import shutil
import signal
from pathlib import Path

from .binary import find_defect_report, run_driftless
from .client import CONNECTION_ERRORS, Client
from .ports import PortRange
from .waiting import wait_until


def read_command_line(pid):
    """Return the command line of pid, which is empty for a process that has exited."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().decode(errors="replace")
    except OSError:
        return ""


def read_state(task_directory):
    return (task_directory / "stat").read_text().rpartition(")")[2].split()[0]


def has_exited(pid):
    """True once every thread of pid is gone, and with them its sockets and file locks."""
    try:
        return read_state(Path(f"/proc/{pid}")) == "Z" and len(os.listdir(f"/proc/{pid}/task")) <= 1
    except OSError:
        return True


def is_paused(pid):
    """True once every thread of pid has stopped. Until then, threads still serve requests and change files."""
    try:
        states = [read_state(path) for path in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:  # A thread has just exited.
        return False
    return set(states) == {"T"}


def list_replicas(cluster_state):
    return [replica for shard in cluster_state["shards"] for replica in shard["replicas"]]


class Cluster:
    """Each option is a flag of `cluster up`: shards=4 gives `--shards 4`, True a bare flag, None nothing.

    A list repeats its flag. As a context manager it starts the cluster, and calls close() on exit.
    """

    def __init__(self, directory, base_port=None, **options):
        self.directory = Path(directory).resolve()
        self.options = options
        self._ports = PortRange([base_port]) if base_port else PortRange()
        self._stopped_names = set()
        self._log_offsets = {}  # By name: where the output of the latest stopped process ends.
        self._clients = {}

    def __enter__(self):
        try:
            self.start_all()
        except BaseException:
            self._kill_remaining_processes()
            self._ports.release()
            raise
        return self

    def __exit__(self, *_):
        self.close()

    @property
    def base_port(self):
        return self._ports.base_port

    @property
    def urls(self):
        return self.read_manifest()["gateways"]

    @property
    def client(self):
        """The client of the first gateway."""
        return self.get_client(0)

    def get_client(self, gateway_index):
        if gateway_index not in self._clients:
            self._clients[gateway_index] = Client(self.urls[gateway_index])
        return self._clients[gateway_index]

    def run_command(self, *arguments, **options):
        """Run a client command against the first gateway."""
        return run_driftless(*arguments, "--url", self.urls[0], **options)

    def read_manifest(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def write_manifest(self, manifest):
        (self.directory / "cluster.json").write_text(json.dumps(manifest, indent=1))

    def update_process(self, name, **fields):
        """Edit one entry of cluster.json. The next start of that process uses an edited argv."""
        manifest = self.read_manifest()
        next(process for process in manifest["processes"] if process["name"] == name).update(fields)
        self.write_manifest(manifest)

    def list_names(self, *roles):
        """Return the names of the processes with one of the roles, or of all processes."""
        processes = self.read_manifest()["processes"]
        return [process["name"] for process in processes if not roles or process["role"] in roles]

    def get_process(self, name):
        return next(process for process in self.read_manifest()["processes"] if process["name"] == name)

    def get_data_directory(self, name):
        return Path(self.get_process(name)["data_directory"])

    def read_log(self, name):
        return Path(self.get_process(name)["log_file"]).read_text(errors="replace")

    def read_current_log(self, name):
        """Return what the process has logged since its latest start."""
        return self.read_log(name)[self._log_offsets.get(name, 0) :]

    def is_running(self, name):
        return str(self.directory) in read_command_line(self.get_process(name)["pid"])

    def issue_certificate(self, hosts):
        """Replace the certificate that the processes load at their next start by one that also lists hosts."""
        directory = self.directory / "tls"
        arguments = ["--authority", directory, "--output", directory, "--host", ",".join(hosts)]
        run_driftless("certificates", "create", *arguments)

    def start_all(self):
        """Run `cluster up`, which also resumes an existing directory."""
        arguments = ["--directory", self.directory, "--base-port", self.base_port]
        for name, value in self.options.items():
            flag = "--" + name.replace("_", "-")
            if value is True:
                arguments.append(flag)
            elif isinstance(value, list):
                arguments += [f"{flag}={element}" for element in value]
            elif value is not None and value is not False:
                arguments += [flag, value]
        run_driftless("cluster", "up", *arguments)
        self._stopped_names.clear()

    def stop_all(self):
        run_driftless("cluster", "down", "--directory", self.directory)
        self._record_exits(self.list_names())

    def start_processes(self, *names):
        for name in names:
            run_driftless("cluster", "start", "--directory", self.directory, name)
            self._stopped_names.discard(name)

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        """Signal all the processes first, then wait until they have exited."""
        pids = self._signal_processes(names, signal_number)

        def have_all_exited():
            pids[:] = [pid for pid in pids if not has_exited(pid)]  # Another process may reuse a free pid.
            return not pids

        wait_until(have_all_exited, f"{names} exit", interval_s=0.01)
        self._record_exits(names)

    def pause_processes(self, *names):
        pids = self._signal_processes(names, signal.SIGSTOP)
        wait_until(lambda: all(map(is_paused, pids)), f"{names} are paused", interval_s=0.001)

    def resume_processes(self, *names):
        self._signal_processes(names, signal.SIGCONT)

    def wait_for_state(self, predicate, description, **options):
        """Return the first cluster state that satisfies predicate, from any gateway.

        It skips the outdated and incomplete copy that a gateway returns while no controller answers it.
        """
        last_state = None

        def poll_state():
            nonlocal last_state
            for url in self.urls:
                with contextlib.closing(Client(url, 5)) as client, contextlib.suppress(*CONNECTION_ERRORS):
                    response = client.send_request("GET", "/v1/cluster")
                    if response.status == 200:
                        last_state = response.parse_json()
                        return last_state["active_controller"] and predicate(last_state) and last_state
            return None

        try:
            return wait_until(poll_state, description, **options)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; directory={self.directory}, last state={last_state}") from None

    def wait_until_verified(self, **options):
        """Wait until every replica is verified and every running gateway gives a full answer."""

        def is_verified(state):
            replicas = list_replicas(state)
            return replicas and all(replica["state"] == "verified" for replica in replicas)

        # Until a restarted node has sent a heartbeat, the state describes the replicas of its predecessor.
        names = set(self.list_names("node")) - self._stopped_names
        wait_until(
            lambda: all("the active controller is" in self.read_current_log(name) for name in names),
            "every running node has reached a controller",
            **options,
        )
        self.wait_for_state(is_verified, "every replica is verified", **options)
        self.wait_for_full_answers(**options)
        return self.wait_for_state(is_verified, "every replica is verified", **options)

    def wait_for_full_answers(self, **options):
        def is_answer_full(url):
            body = {"query": "agreement", "allow_partial": False}
            with contextlib.closing(Client(url, 5)) as client, contextlib.suppress(*CONNECTION_ERRORS):
                return client.send_request("POST", "/v1/search", body).status == 200
            return False

        gateways = zip(self.list_names("gateway"), self.urls, strict=True)
        urls = [url for name, url in gateways if name not in self._stopped_names]
        wait_until(lambda: all(map(is_answer_full, urls)), f"{self.directory} gives full answers", **options)

    def can_write_all_shards(self):
        paths = [f"/v1/passages/{index}" for index in range(30)]
        return all(self.client.send_request("PUT", path, {"text": "notice"}).status == 200 for path in paths)

    def list_defects(self):
        """Describe each process that exited by itself, and each defect report in a log."""
        defects = []
        for name in self.list_names():
            log = self.read_log(name)
            if name not in self._stopped_names and not self.is_running(name):
                defects.append(f"{name} exited unexpectedly; its log ends with:\n{log[-2000:]}")
            if report := find_defect_report(log):
                defects.append(f"{name} logged:\n{report}")
        return defects

    def close(self):
        """Stop every process, then fail on a crash or on a defect report in any log."""
        try:
            defects = self.list_defects()
            self.resume_processes(*filter(self.is_running, self.list_names()))
            self.stop_all()
            defects = defects or self.list_defects()
        finally:
            for client in self._clients.values():
                client.close()
            self._kill_remaining_processes()
            self._ports.release()
        assert not defects, f"defects in {self.directory}:\n" + "\n".join(defects)

    def remove_data(self):
        """Delete the data directories of a stopped cluster, and keep its logs."""
        for name in self.list_names():
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def _record_exits(self, names):
        self._stopped_names.update(names)
        self._log_offsets |= {name: len(self.read_log(name)) for name in names}

    def _signal_processes(self, names, signal_number):
        for name in names:
            assert self.is_running(name), (
                f"{name} is not running; its log ends:\n{self.read_log(name)[-2000:]}"
            )
        pids = [self.get_process(name)["pid"] for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        return pids

    def _kill_remaining_processes(self):
        """Kill what a failed `cluster up` or `cluster down` left, by the pids in cluster.json."""
        if (self.directory / "cluster.json").exists():
            for name in filter(self.is_running, self.list_names()):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.get_process(name)["pid"], signal.SIGKILL)
