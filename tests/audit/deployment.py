"""The commands of docs/operations.md, each in a network namespace of its own, and the faults that hit them."""

import itertools
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support.network import LOOPBACK_SETUP, Host, run_script

PROCESS_COUNTS = {"etcd": 3, "controller": 2, "node": 5, "gateway": 3}
SHARD_COUNT = 8
RPC_PORT, HTTP_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT = 13000, 13001, 13002, 13003
FAULT_PERIOD_S = 12


def list_names(role):
    return [f"{role}-{index}" for index in range(PROCESS_COUNTS[role])]


class Deployment:
    """Needs support.network.ISOLATION_PREFIX, which also ends the processes when the audit exits."""

    def __init__(self, binary, directory):
        run_script(LOOPBACK_SETUP + "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.names = [name for role in PROCESS_COUNTS for name in list_names(role)]
        self.directory = directory
        self._binary = binary
        self._hosts = {name: Host(index) for index, name in enumerate(self.names)}
        self._processes = {}
        self._cut_links = set()
        self.urls = self._list_addresses("gateway", HTTP_PORT, "http://")
        (directory / "logs").mkdir()
        self.start_processes(self.names)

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

    def _list_addresses(self, role, port, scheme=""):
        return [f"{scheme}{self._hosts[name].address}:{port}" for name in list_names(role)]

    def _build_command(self, name):
        role, address = name.split("-")[0], self._hosts[name].address
        data_directory = self.directory / "data" / name
        if role == "etcd":
            client_url, peer_url = (f"http://{address}:{port}" for port in (ETCD_CLIENT_PORT, ETCD_PEER_PORT))
            peers = zip(
                list_names("etcd"), self._list_addresses("etcd", ETCD_PEER_PORT, "http://"), strict=True
            )
            return [
                *("etcd", f"--name={name}", f"--data-dir={data_directory}", "--pre-vote"),
                *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
                *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
                "--initial-cluster=" + ",".join(map("=".join, peers)),
            ]
        command = [self._binary, role, f"--name={name}", f"--data-directory={data_directory}"]
        if role == "controller":
            return [
                *(*command, f"--listen={address}:{RPC_PORT}", "--enable-fault-injection", "--replicas=3"),
                *(f"--shards={SHARD_COUNT}", f"--initial-nodes={PROCESS_COUNTS['node']}"),
                "--etcd=" + ",".join(self._list_addresses("etcd", ETCD_CLIENT_PORT, "http://")),
            ]
        command.append("--controllers=" + ",".join(self._list_addresses("controller", RPC_PORT)))
        if role == "gateway":
            return [
                *command,
                f"--listen={address}:{HTTP_PORT}",
                f"--rpc-listen={address}:{RPC_PORT}",
                "--threads=2",
            ]
        # With the short log, some replicas catch up by snapshot.
        log_limit = ["--max-log-mib=1"] if name in list_names("node")[::2] else []
        return [*command, f"--listen={address}:{RPC_PORT}", "--node-threads=2", *log_limit]


class FaultInjector:
    """Injects overlapping faults in rounds. A round loses at most one node's disk, and ends with full recovery."""

    def __init__(self, deployment, administrator, generator):
        self._deployment = deployment
        self._administrator = administrator
        self._generator = generator
        self._lost_node = self._drained_node = None

    def run_round(self):
        deployment, administrator = self._deployment, self._administrator
        self._lost_node = self._generator.choice(list_names("node"))
        actions = {
            self._kill_processes: 3,
            self._kill_all_processes: 0.4,
            self._pause_processes: 3,
            self._partition_network: 3,
            self._lose_disk: 3,
            self._copy_disk: 1,
            self._drain_node: 0.3,
            lambda: deployment.start_processes(deployment.names): 6,
            lambda: deployment.set_cut_links(set()): 2,
        }
        deadline = time.monotonic() + FAULT_PERIOD_S
        with ThreadPoolExecutor(1) as executor:
            api_faults = executor.submit(administrator.run_api_faults, FAULT_PERIOD_S)
            while time.monotonic() < deadline:
                time.sleep(self._generator.uniform(0, 1.8))
                self._generator.choices(list(actions), actions.values())[0]()
            api_faults.result()
        deployment.set_cut_links(set())
        deployment.start_processes(deployment.names)
        administrator.log_event("heal", None)
        if self._drained_node:
            administrator.cancel_drain(self._drained_node)
            self._drained_node = None
        administrator.wait_until_healthy()
        deployment.require_no_crash()

    def _choose_processes(self):
        names = list_names(self._generator.choice(["node", "node", "node", "gateway", "controller", "etcd"]))
        return self._generator.sample(names, self._generator.choice([1, 1, 1, 1, 2, len(names)]))

    def _kill_processes(self):
        names = self._choose_processes()
        self._deployment.kill_processes(names)
        self._administrator.log_fault("kill", names)

    def _kill_all_processes(self):
        self._deployment.kill_processes(self._deployment.names)
        self._administrator.log_fault("kill_all", None)
        self._deployment.start_processes(self._deployment.names)

    def _pause_processes(self):
        names = self._choose_processes()
        self._deployment.send_signal(names, signal.SIGSTOP)
        self._administrator.log_fault("pause", names)

    def _partition_network(self):
        generator, names = self._generator, self._deployment.names
        shape = generator.choice(["isolated", "with_gateway", "halves", "one_way", "random_links"])
        side = {
            "with_gateway": [
                generator.choice(list_names(role)) for role in ("node", "gateway", "controller")
            ],
            "halves": generator.sample(names, len(names) // 2),
        }.get(shape, self._choose_processes())
        links = {(sender, receiver) for sender in side for receiver in names if receiver not in side}
        if shape == "random_links":
            links = set(generator.sample(list(itertools.permutations(names, 2)), 20))
        elif shape != "one_way":
            links |= {link[::-1] for link in links}
        self._deployment.set_cut_links(links)
        self._administrator.log_fault(
            "partition", [shape, sorted(links) if shape == "random_links" else side]
        )

    def _choose_disk(self):
        other_name = self._generator.choice(list_names("gateway") + list_names("controller"))
        return self._lost_node if self._generator.random() < 0.75 else other_name

    def _copy_disk(self):
        name = self._choose_disk()
        self._deployment.kill_processes([name])
        self._save_copy(name)
        self._deployment.start_processes([name])
        self._administrator.log_fault("kill", [name])

    def _save_copy(self, name):
        data_directory, copy_directory = (
            self._deployment.directory / parent / name for parent in ("data", "copies")
        )
        if data_directory.exists():
            shutil.rmtree(copy_directory, ignore_errors=True)
            shutil.copytree(data_directory, copy_directory)

    def _lose_disk(self):
        name = self._choose_disk()
        data_directory, copy_directory = (
            self._deployment.directory / parent / name for parent in ("data", "copies")
        )
        self._deployment.kill_processes([name])
        is_rollback = copy_directory.exists() and self._generator.random() < 0.6
        if not copy_directory.exists():
            self._save_copy(name)
        shutil.rmtree(data_directory, ignore_errors=True)
        if is_rollback:
            shutil.copytree(copy_directory, data_directory)
        self._deployment.start_processes([name])
        self._administrator.log_fault("old_disk" if is_rollback else "empty_disk", name)

    def _drain_node(self):
        self._drained_node = self._drained_node or self._generator.choice(list_names("node"))
        self._administrator.send_fault("drain", "PUT", f"/v1/drains/{self._drained_node}")
