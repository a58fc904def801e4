"""The commands of docs/operations.md, each in a network namespace of its own."""

import os
import shutil
import signal
import subprocess

from support.network import LOOPBACK_SETUP, Host, run_script
from support.waiting import wait_until

RPC_PORT, HTTP_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT = 13000, 13001, 13002, 13003
EXIT_TIMEOUT_S = 60
# They have hosts and directories of their own, and the --name of the first process of their role.
LEFTOVER_NAMES = ["controller-leftover", "node-leftover", "gateway-leftover"]


def run_etcdctl(*arguments):
    environment = {**os.environ, "ETCDCTL_API": "3"}
    subprocess.run(["etcdctl", *arguments], env=environment, check=True, capture_output=True, timeout=60)


class Deployment:
    """Needs support.network.ISOLATION_PREFIX, which also ends the processes when the audit exits."""

    def __init__(self, binary, directory, scenario):
        run_script(LOOPBACK_SETUP + "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._scenario = scenario
        self.has_zones = scenario.has_zones
        self.has_handovers = scenario.has_handovers
        self._process_counts = {"etcd": 3, "controller": 2, "node": scenario.node_count, "gateway": 3}
        self.names = [name for role in self._process_counts for name in self.list_names(role)]
        self.directory = directory
        self.binary = binary
        self._leftover_names = LEFTOVER_NAMES if scenario.has_leftovers else []
        self._hosts = {name: Host(index) for index, name in enumerate(self.names + self._leftover_names)}
        self._processes = {}
        self._cut_links = set()
        self.urls = self._list_addresses("gateway", HTTP_PORT, "http://")
        self.metrics_urls = [f"{url}/metrics" for url in self._list_addresses("node", HTTP_PORT, "http://")]
        self.foreign_urls = []
        (directory / "logs").mkdir()
        if scenario.has_leftovers:
            self.foreign_urls = [f"http://{self._hosts['gateway-leftover'].address}:{HTTP_PORT}"]
            self._run_replaced_cluster()
        self.start_processes(self.names)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def get_zone(self, name):
        return f"zone-{int(name.split('-')[1]) % 3}"

    def get_pid(self, name):
        return self._processes[name].pid

    def restart_leftovers(self):
        self.kill_processes(self._leftover_names)
        self.start_processes(self._leftover_names)

    def list_names(self, role):
        return [f"{role}-{index}" for index in range(self._process_counts[role])]

    def start_processes(self, names):
        """Start those of names that were killed, and resume the others."""
        self.require_no_crash()
        for name in names:
            if name not in self._processes:
                with open(self.directory / "logs" / f"{name}.log", "ab") as log:
                    command = self._hosts[name].command_prefix + self._build_command(name)
                    self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.send_signal(names, signal.SIGCONT)

    def kill_processes(self, names):
        self.require_no_crash()
        self.send_signal(names, signal.SIGKILL)
        for name in self._processes.keys() & names:
            self._processes.pop(name).wait()

    def terminate_processes(self, names):
        """Send SIGTERM, and require a clean exit."""
        self.require_no_crash()
        self.send_signal(names, signal.SIGTERM)
        self.send_signal(names, signal.SIGCONT)
        for name in self._processes.keys() & names:
            try:
                exit_code = self._processes[name].wait(EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                raise AssertionError(f"{name} still runs {EXIT_TIMEOUT_S} s after SIGTERM") from None
            del self._processes[name]
            # A process that has just started has no signal handler yet.
            if exit_code not in (0, -signal.SIGTERM):
                raise AssertionError(f"{name} exited with code {exit_code} after SIGTERM")

    def send_signal(self, names, signal_number):
        for name in self._processes.keys() & names:
            self._processes[name].send_signal(signal_number)

    def require_no_crash(self):
        for name, process in self._processes.items():
            if process.poll() is not None:
                raise AssertionError(f"{name} exited by itself with code {process.returncode}")

    def set_cut_links(self, links):
        """Drop the packets of exactly these (sender, receiver) pairs. Clients still reach every gateway."""
        changes = [("add", link) for link in links - self._cut_links] + [
            ("delete", link) for link in self._cut_links - links
        ]
        run_script(
            "\n".join(
                f"ip rule {action} from {self._hosts[sender].address} to {self._hosts[receiver].address} blackhole"
                for action, (sender, receiver) in changes
            )
        )
        self._cut_links = links

    def save_etcd_snapshot(self, path):
        endpoint = self._list_addresses("etcd", ETCD_CLIENT_PORT, "http://")[0]
        run_etcdctl(f"--endpoints={endpoint}", "snapshot", "save", path)

    def restore_etcd_snapshot(self, path):
        names = self.list_names("etcd")
        self.kill_processes(names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
            run_etcdctl("snapshot", "restore", path, *self._build_etcd_member_arguments(name))
        self.start_processes(names)

    def _run_replaced_cluster(self):
        """Run a cluster that the leftovers join, then delete all its other processes and their data."""
        replaced_names = [name.replace("leftover", "0") for name in self._leftover_names]
        other_names = [name for name in self.names if name not in replaced_names]
        names = other_names + self._leftover_names
        self.start_processes(names)
        paths = [self.get_data_directory(name) / "view" for name in names if not name.startswith("etcd")]
        wait_until(lambda: all(path.exists() for path in paths), "every process has joined")
        command = [self.binary, "search", "lease", "--require-full", "--url", self.foreign_urls[0]]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "answers are full")
        self.kill_processes(other_names)
        for name in other_names:
            shutil.rmtree(self.get_data_directory(name))

    def _build_etcd_member_arguments(self, name):
        peer_urls = dict(
            zip(self.list_names("etcd"), self._list_addresses("etcd", ETCD_PEER_PORT, "http://"), strict=True)
        )
        return [
            f"--name={name}",
            f"--data-dir={self.get_data_directory(name)}",
            f"--initial-advertise-peer-urls={peer_urls[name]}",
            "--initial-cluster=" + ",".join(map("=".join, peer_urls.items())),
        ]

    def _list_addresses(self, role, port, scheme=""):
        return [f"{scheme}{self._hosts[name].address}:{port}" for name in self.list_names(role)]

    def _build_command(self, name):
        role, address = name.split("-")[0], self._hosts[name].address
        data_directory = self.get_data_directory(name)
        if role == "etcd":
            client_url, peer_url = (f"http://{address}:{port}" for port in (ETCD_CLIENT_PORT, ETCD_PEER_PORT))
            return [
                *("etcd", "--pre-vote", f"--listen-peer-urls={peer_url}"),
                *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
                *self._build_etcd_member_arguments(name),
            ]
        command = [
            self.binary,
            role,
            "--name=" + name.replace("leftover", "0"),
            f"--data-directory={data_directory}",
        ]
        if self.has_zones:
            command.append(f"--zone={self.get_zone(name)}")
            if role == "controller":
                etcd_zones = ",".join(map(self.get_zone, self.list_names("etcd")))
                command += [f"--etcd-zones={etcd_zones}", "--rebuild-timeout-seconds=3"]
        if role == "controller":
            return [
                *(*command, f"--listen={address}:{RPC_PORT}", "--enable-fault-injection", "--replicas=3"),
                *(f"--shards={self._scenario.shard_count}", f"--initial-nodes={self._scenario.node_count}"),
                "--etcd=" + ",".join(self._list_addresses("etcd", ETCD_CLIENT_PORT, "http://")),
            ]
        command.append("--controllers=" + ",".join(self._list_addresses("controller", RPC_PORT)))
        if role == "gateway":
            return [
                *command,
                f"--listen={address}:{HTTP_PORT}",
                f"--rpc-listen={address}:{RPC_PORT}",
                "--threads=2",
                *self._scenario.gateway_arguments,
            ]
        # With the short log, some replicas catch up by snapshot.
        log_limit = ["--max-log-mib=1"] if name in self.list_names("node")[::2] else []
        return [
            *command,
            f"--listen={address}:{RPC_PORT}",
            f"--metrics-listen={address}:{HTTP_PORT}",
            "--node-threads=2",
            *log_limit,
        ]
