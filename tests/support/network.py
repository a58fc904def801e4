"""A cluster whose processes each have a network namespace, so that any link between them can be cut.

The calling process is the router, and must run under ISOLATION_PREFIX. That needs no privileges, leaves the
host's network untouched, and ends every process of the cluster when the caller exits.
"""

import json
import os
import re
import shutil
import signal
import subprocess

from .cluster import Cluster
from .waiting import wait_until

# bash is PID 1, and reaps the orphans of `cluster up`.
ISOLATION_PREFIX = [
    *("unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("bash", "-c", '"$@"; exit', "bash"),
]

# The hosts have addresses in 127.0.0.0/8, which the product accepts without TLS. The kernel routes those
# between namespaces once the loopback device holds only 127.0.0.1.
LOOPBACK_SETUP = """
    ip link set lo up
    ip address add 127.0.0.1/32 dev lo
    ip address delete 127.0.0.1/8 dev lo
    echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
"""
DISK_SIZE = "4g"


def find_isolation_error():
    """Return why this machine cannot run ISOLATION_PREFIX, or None."""
    probe = subprocess.run([*ISOLATION_PREFIX, "true"], capture_output=True, text=True)
    return f"user and network namespaces are unavailable: {probe.stderr}" if probe.returncode else None


def run_script(script, prefix=()):
    subprocess.run(
        [*prefix, "sh", "-ec", script], check=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin"}
    )


class Host:
    """A network namespace with one link to the router."""

    def __init__(self, index):
        self.address = f"127.1.{index}.2"
        router_address = f"127.1.{index}.1"
        self._holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        namespace = f"/proc/{self._holder.pid}/ns/net"
        wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), "the namespace exists")
        self.command_prefix = ["nsenter", f"--net={namespace}"]
        run_script(f"""
            ip link add link{index} type veth peer name uplink netns {self._holder.pid}
            ip address add {router_address}/24 scope global dev link{index}
            ip link set link{index} up
        """)
        host_setup = f"""
            ip address add {self.address}/24 scope global dev uplink
            ip link set uplink up
            ip route add 127.1.0.0/16 via {router_address}
        """
        run_script(LOOPBACK_SETUP + host_setup, self.command_prefix)


def assign_hosts(manifest, addresses):
    """Return manifest with the ports that each process listens on moved to addresses[its name]."""
    addresses_by_port = {
        port: addresses[process["name"]]
        for process in manifest["processes"]
        for port in re.findall(r"listen\S*?[= ]\S*:(\d+)", " ".join(process["argv"]))
    }
    text = re.sub(
        r"127\.0\.0\.1:(\d+)", lambda match: f"{addresses_by_port[match[1]]}:{match[1]}", json.dumps(manifest)
    )
    return json.loads(text)


class PartitionableCluster(Cluster):
    """Takes its command lines from `cluster up`, then runs them, on empty disks, in one Host each."""

    def start_all(self):
        run_script(LOOPBACK_SETUP + "echo 1 > /proc/sys/net/ipv4/ip_forward")
        super().start_all()
        super().stop_all()
        names = self.list_names()
        self._hosts = {name: Host(index) for index, name in enumerate(names)}
        self._children = {}
        addresses = {name: host.address for name, host in self._hosts.items()}
        self.issue_certificate(addresses.values())
        self.write_manifest(assign_hosts(self.read_manifest(), addresses))
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
        for name in self.list_names("node"):
            self._mount_disk(name)
        self.start_processes(*names)
        self.wait_until_verified()

    def stop_all(self):
        for role in ("gateway", "node", "controller", "etcd"):
            self.kill_processes(*filter(self.is_running, self.list_names(role)), signal_number=signal.SIGTERM)

    def start_processes(self, *names):
        for name in names:
            process = self.get_process(name)
            with open(process["log_file"], "ab") as log:
                command = self._hosts[name].command_prefix + process["argv"]
                self._children[name] = subprocess.Popen(command, stdout=log, stderr=log)
            self.update_process(name, pid=self._children[name].pid)
            self._stopped_names.discard(name)

    def start_copy(self, name, host_name):
        """Start a second process of the running node, on a copy of its directory and beside host_name."""
        process, host = self.get_process(name), self._hosts[host_name]
        directory = f"{process['data_directory']}-copy"
        self.pause_processes(name)
        shutil.copytree(process["data_directory"], directory)
        self.resume_processes(name)
        argv = [
            argument.replace(process["data_directory"], directory).replace(
                self._hosts[name].address, host.address
            )
            for argument in process["argv"]
        ]
        with open(f"{process['log_file']}.copy", "ab") as log:
            return subprocess.Popen(host.command_prefix + argv, stdout=log, stderr=log)

    def is_running(self, name):
        if name in getattr(self, "_children", {}):
            return self._children[name].poll() is None
        return super().is_running(name)

    def cut_links(self, links):
        """Silently drop the packets of each (sender, receiver) name pair. Clients still reach everyone."""
        self._change_rules("add", links)

    def restore_links(self, links):
        self._change_rules("delete", links)

    def fill_disk(self, name):
        """Shrink the node's file system to its present usage. Return False if usage grew meanwhile."""
        disk = self.get_data_directory(name).parent
        command = ["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 4096}", disk]
        return subprocess.run(command, capture_output=True).returncode == 0

    def free_disk(self, name):
        subprocess.run(
            ["mount", "-o", f"remount,size={DISK_SIZE}", self.get_data_directory(name).parent], check=True
        )

    def _mount_disk(self, name):
        """Move the node's data directory to a file system of its own."""
        process = self.get_process(name)
        disk = self.directory / "disks" / name
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk], check=True)
        path = str(disk / "data")
        argv = [path if argument == process["data_directory"] else argument for argument in process["argv"]]
        self.update_process(name, argv=argv, data_directory=path)

    def _change_rules(self, action, links):
        addresses = [
            (self._hosts[sender].address, self._hosts[receiver].address) for sender, receiver in links
        ]
        run_script(
            "\n".join(f"ip rule {action} from {source} to {target} blackhole" for source, target in addresses)
        )
