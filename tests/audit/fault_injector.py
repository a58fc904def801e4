"""The faults that hit the processes, links and disks of a Deployment."""

import itertools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

FAULT_PERIOD_S = 12
# One round in this many restores etcd instead of losing a disk. The fault model excludes both at once.
RESTORE_ROUND_INTERVAL = 3
# About the duration of a small shard's split, so that a fault can hit each of its stages.
MAX_SPLIT_FAULT_DELAY_S = 1
SUSPENSION_COUNT = 10


class FaultInjector:
    """Injects overlapping faults in rounds. A round loses at most one node's disk, and ends with full recovery."""

    def __init__(self, deployment, administrator, generator, has_restores):
        self._deployment = deployment
        self._administrator = administrator
        self._generator = generator
        self._has_restores = has_restores
        self._lost_node = self._drained_node = None
        # A damaged text can stay undetected, so that disk counts as lost until it is replaced.
        self._is_disk_corrupt = False
        self._snapshot_paths = []
        self._round_count = 0

    def save_etcd_snapshot(self):
        self._snapshot_paths.append(self._deployment.directory / f"etcd-{len(self._snapshot_paths)}.snapshot")
        self._deployment.save_etcd_snapshot(self._snapshot_paths[-1])

    def run_round(self):
        deployment, administrator = self._deployment, self._administrator
        self._round_count += 1
        is_restore_round = self._has_restores and self._round_count % RESTORE_ROUND_INTERVAL == 0
        if self._is_disk_corrupt and is_restore_round:
            self._lose_disk(self._lost_node)
            administrator.wait_until_healthy()
        if not self._is_disk_corrupt:
            self._lost_node = self._generator.choice(deployment.list_names("node"))
        disk_actions = {lambda: self._lose_disk(self._choose_disk()): 3}
        if self._has_restores:
            disk_actions[self._corrupt_texts] = 1
        actions = {
            self._kill_processes: 3,
            self._kill_all_processes: 0.4,
            self._pause_processes: 3,
            self._partition_network: 3,
            **({self._restore_etcd: 3} if is_restore_round else disk_actions),
            self._copy_disk: 1,
            self._drain_node: 3 if deployment.has_zones else 0.3,
            lambda: deployment.start_processes(deployment.names): 6,
            lambda: deployment.set_cut_links(set()): 2,
        }
        if deployment.has_handovers:
            actions |= {self._terminate_nodes: 5, self._suspend_node_repeatedly: 2, self._drain_node: 2}
        restore_count = administrator.fault_counts["etcd_restore"]
        deadline = time.monotonic() + FAULT_PERIOD_S
        with ThreadPoolExecutor(1) as executor:
            api_faults = executor.submit(administrator.run_api_faults, FAULT_PERIOD_S)
            while time.monotonic() < deadline:
                time.sleep(self._generator.uniform(0, 1.8))
                if administrator.start_splits():
                    time.sleep(self._generator.uniform(0, MAX_SPLIT_FAULT_DELAY_S))
                self._generator.choices(list(actions), actions.values())[0]()
            if is_restore_round and administrator.fault_counts["etcd_restore"] == restore_count:
                self._restore_etcd()
            api_faults.result()
        deployment.set_cut_links(set())
        deployment.start_processes(deployment.names)
        administrator.log_event("heal", None)
        if self._drained_node:
            administrator.cancel_drain(self._drained_node)
            self._drained_node = None
        state = administrator.wait_until_healthy()
        for shard in state["shards"] if deployment.has_zones else []:
            if len({deployment.get_zone(replica["node"]) for replica in shard["replicas"]}) < 3:
                raise AssertionError(f"a shard is in fewer than three zones: {shard}")
        deployment.require_no_crash()
        self.save_etcd_snapshot()

    def _choose_processes(self):
        deployment = self._deployment
        if deployment.has_zones and self._generator.random() < 0.5:
            zone = deployment.get_zone(self._generator.choice(deployment.names))
            return [name for name in deployment.names if deployment.get_zone(name) == zone]
        names = self._deployment.list_names(
            self._generator.choice(["node", "node", "node", "gateway", "controller", "etcd"])
        )
        return self._generator.sample(names, self._generator.choice([1, 1, 1, 1, 2, len(names)]))

    def _kill_processes(self):
        names = self._choose_processes()
        self._deployment.kill_processes(names)
        self._administrator.log_fault("kill", names)

    def _kill_all_processes(self):
        self._deployment.kill_processes(self._deployment.names)
        self._administrator.log_fault("kill_all", None)
        self._deployment.start_processes(self._deployment.names)

    def _terminate_nodes(self):
        names = self._generator.sample(self._deployment.list_names("node"), self._generator.choice([1, 1, 2]))
        self._administrator.log_fault("terminate", names)
        self._deployment.terminate_processes(names)
        if self._generator.random() < 0.7:
            self._deployment.start_processes(names)

    def _suspend_node_repeatedly(self):
        """No suspension reaches the failure timeout, so only the node's own report evicts it."""
        names = [self._generator.choice(self._deployment.list_names("node"))]
        self._administrator.log_fault("slow_node", names)
        for _ in range(SUSPENSION_COUNT):
            self._deployment.send_signal(names, signal.SIGSTOP)
            time.sleep(self._generator.uniform(0.25, 0.5))
            self._deployment.send_signal(names, signal.SIGCONT)
            time.sleep(0.1)

    def _pause_processes(self):
        names = self._choose_processes()
        self._deployment.send_signal(names, signal.SIGSTOP)
        self._administrator.log_fault("pause", names)

    def _partition_network(self):
        generator, names = self._generator, self._deployment.names
        shape = generator.choice(["isolated", "with_gateway", "halves", "one_way", "random_links"])
        side = {
            "with_gateway": [
                generator.choice(self._deployment.list_names(role))
                for role in ("node", "gateway", "controller")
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
        other_name = self._generator.choice(
            self._deployment.list_names("gateway") + self._deployment.list_names("controller")
        )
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
        if data_directory.exists() and not (self._is_disk_corrupt and name == self._lost_node):
            shutil.rmtree(copy_directory, ignore_errors=True)
            shutil.copytree(data_directory, copy_directory)

    def _lose_disk(self, name):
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
        self._is_disk_corrupt &= name != self._lost_node
        self._administrator.log_fault("old_disk" if is_rollback else "empty_disk", name)

    def _corrupt_texts(self):
        """Flip 20 bits in each of up to three text packs of the stopped node."""
        self._deployment.kill_processes([self._lost_node])
        paths = sorted(
            (self._deployment.directory / "data" / self._lost_node).glob("database/texts/*/*.pack")
        )
        paths = [path for path in paths if path.stat().st_size]
        for path in self._generator.sample(paths, min(3, len(paths))):
            content = bytearray(path.read_bytes())
            for _ in range(20):
                content[self._generator.randrange(len(content))] ^= 1 << self._generator.randrange(8)
            path.write_bytes(content)
        self._deployment.start_processes([self._lost_node])
        self._is_disk_corrupt |= bool(paths)
        self._administrator.log_fault("corrupt_texts" if paths else "kill", self._lost_node)

    def _restore_etcd(self):
        """Restore the newest snapshot, or the first one, in which no API key is revoked."""
        path = self._generator.choice([self._snapshot_paths[0], self._snapshot_paths[-1]])
        self._deployment.restore_etcd_snapshot(path)
        self._administrator.log_fault("etcd_restore", path.name)

    def _drain_node(self):
        self._drained_node = self._drained_node or self._generator.choice(self._deployment.list_names("node"))
        self._administrator.send_fault("drain", "PUT", f"/v1/drains/{self._drained_node}")
