"""Injects random, overlapping faults into a PartitionableCluster, within the fault model."""

import contextlib
import itertools
import shutil
import time

from .binary import run_driftless
from .client import CONNECTION_ERRORS, Client
from .drift import DRIFTS
from .etcd import replace_etcd_member
from .waiting import wait_until

MAXIMUM_ACTIVE_FAULTS = 3
# Relative frequencies. Each kind is a method of Nemesis named inject_<kind>.
FAULT_WEIGHTS = {
    "kill": 5,
    "pause": 3,
    "partition": 5,
    "wipe": 2,
    "rollback": 2,
    "full_disk": 1,
    "drain": 0.5,
    "drift": 3,
    "upgrade": 0.3,
}
RELATIVE_GAPS = (0.02, 0.15, 0.4, 0.8, 1.5, 3.13)  # Their mean is 1.
ROLE_WEIGHTS = {"node": 7, "gateway": 1, "controller": 1.5, "etcd": 1.5}


class Nemesis:
    """Each inject_<kind> method returns (description, undo function or None), or None if it cannot apply.

    In each round at most one node and one etcd member lose a disk, and the next round starts only after
    every replica has caught up. So at most a minority of a shard's disks is lost at once.
    """

    def __init__(self, cluster, generator, kinds, upgrade_models, log):
        self.fault_counts = dict.fromkeys(kinds, 0)
        self._cluster = cluster
        self._generator = generator
        self._upgrade_models = upgrade_models
        self._log = log
        self._active_faults = []
        self._busy_names = set()
        self._roles_with_lost_disk = set()
        self._lost_etcd_names = []
        self._drained_names = set()

    def run_round(self, duration_s, mean_gap_s):
        """Inject and undo faults for duration_s, one step per mean_gap_s, then heal everything."""
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            if self._generator.random() < len(self._active_faults) / MAXIMUM_ACTIVE_FAULTS:
                self._undo_fault(self._generator.randrange(len(self._active_faults)))
            else:
                self._inject_fault()
            time.sleep(mean_gap_s * self._generator.choice(RELATIVE_GAPS) * self._generator.uniform(0.5, 1.5))
        while self._active_faults:
            self._undo_fault(0)
        while self._lost_etcd_names:
            replace_etcd_member(self._cluster, self._lost_etcd_names.pop())
        while self._drained_names:
            path = f"/v1/drains/{self._drained_names.pop()}"
            wait_until(lambda path=path: self._send_request("DELETE", path) == 200, f"DELETE {path} succeeds")
        self._roles_with_lost_disk.clear()

    def inject_kill(self):
        names = self._choose_names()
        if not names:
            return None
        self._cluster.kill_processes(*names)
        for name in names:
            if self._generator.random() < 0.3 or not self._get_copy_path(name).exists():
                self._copy_disk(name)
        return self._hold_processes(names, self._cluster.start_processes)

    def inject_pause(self):
        names = self._choose_names()
        self._cluster.pause_processes(*names)
        return names and self._hold_processes(names, self._cluster.resume_processes)

    def inject_partition(self):
        names = self._cluster.list_names()
        nodes = self._cluster.list_names("node")
        shape = self._generator.choice(("isolate", "split", "one_way", "from_peers", "from_control", "links"))
        side = self._generator.sample(nodes, self._generator.choice((1, 1, 2)))
        if shape == "split":
            # A gateway stays with the cut-off nodes, so that stale replicas receive requests.
            side += [self._generator.choice(self._cluster.list_names("gateway"))]
            side += [name for name in self._cluster.list_names("controller", "etcd") if self._flip_coin(0.3)]
        elif shape == "isolate":
            side = self._choose_names() or side
        others = {"from_peers": nodes, "from_control": self._cluster.list_names("controller")}.get(
            shape, names
        )
        links = [(sender, receiver) for sender in side for receiver in others if receiver not in side]
        reversed_links = [(receiver, sender) for sender, receiver in links]
        if shape == "one_way":
            links = self._generator.choice((links, reversed_links))
        elif shape == "links":
            side = links = [link for link in itertools.permutations(names, 2) if self._flip_coin(0.1)]
        else:
            links += reversed_links
        self._cluster.cut_links(links)
        return f"{shape} {side}", lambda: self._cluster.restore_links(links)

    def inject_wipe(self):
        return self._replace_disk(use_copy=False)

    def inject_rollback(self):
        return self._replace_disk(use_copy=True)

    def inject_full_disk(self):
        """Half of the time the node also restarts on the full disk."""
        names = [name for name in self._cluster.list_names("node") if name not in self._busy_names]
        if not names:
            return None
        name = self._generator.choice(names)
        if should_restart := self._flip_coin(0.5):
            self._cluster.kill_processes(name)
        is_full = self._cluster.fill_disk(name)
        if should_restart:
            self._cluster.start_processes(name)
        return is_full and self._hold_processes([name], self._cluster.free_disk)

    def inject_drift(self):
        fault = DRIFTS[self._generator.choice(sorted(DRIFTS))] | {"seed": self._generator.randrange(3)}
        shard = {"shard": self._generator.randrange(self._cluster.options["shards"])}
        shard["stored_fraction"] = self._generator.choice((0, 0.01, 1))
        gateway = {"gateway": self._generator.choice(self._cluster.list_names("gateway"))}
        replica = shard | {"replica": self._generator.randrange(self._cluster.options["replicas"])}
        targets = self._generator.choice(([shard], [replica], [gateway], [gateway, shard]))
        statuses = [(target, self._send_request("POST", "/v1/faults", fault | target)) for target in targets]
        return any(status == 200 for _, status in statuses) and (f"{fault} {statuses}", None)

    def inject_drain(self):
        """Replicas leave the node until the round ends, and then return."""
        name = self._generator.choice(self._cluster.list_names("node"))
        self._drained_names.add(name)
        return self._send_request("PUT", f"/v1/drains/{name}") == 200 and (name, None)

    def inject_upgrade(self):
        url = self._generator.choice(self._cluster.urls)
        with contextlib.closing(Client(url, timeout_s=2)) as client, contextlib.suppress(*CONNECTION_ERRORS):
            response = client.send_request("GET", "/v1/cluster")
            if response.status == 200 and (state := response.parse_json())["target_space"] is None:
                space = next(space for space in self._upgrade_models if space != state["space"])
                arguments = ("space", "upgrade", "--model", self._upgrade_models[space], "--url", url)
                return run_driftless(*arguments, check=False).returncode == 0 and (f"to {space}", None)
        return None

    def _inject_fault(self):
        kinds = list(self.fault_counts)
        [kind] = self._generator.choices(kinds, [FAULT_WEIGHTS[kind] for kind in kinds])
        # Every kind comes early, so that a short run covers them all.
        if (unused_kinds := [kind for kind in kinds if not self.fault_counts[kind]]) and self._flip_coin(0.7):
            kind = self._generator.choice(unused_kinds)
        if fault := getattr(self, f"inject_{kind}")():
            description, undo = fault
            self.fault_counts[kind] += 1
            self._log(f"{kind} {description}")
            if undo:
                self._active_faults.append((f"{kind} {description}", undo))

    def _undo_fault(self, index):
        description, undo = self._active_faults.pop(index)
        undo()
        self._log(f"undo {description}")

    def _send_request(self, method, path, body=None):
        """Return the status from a random gateway, or None without a reply."""
        client = Client(self._generator.choice(self._cluster.urls), timeout_s=2)
        with contextlib.closing(client), contextlib.suppress(*CONNECTION_ERRORS):
            return client.send_request(method, path, body).status
        return None

    def _flip_coin(self, probability):
        return self._generator.random() < probability

    def _list_candidates(self):
        """Return (a random role, its processes that are neither stopped nor paused)."""
        [role] = self._generator.choices(list(ROLE_WEIGHTS), list(ROLE_WEIGHTS.values()))
        unavailable_names = self._busy_names.union(self._lost_etcd_names)
        return role, [name for name in self._cluster.list_names(role) if name not in unavailable_names]

    def _choose_names(self):
        _, names = self._list_candidates()
        count = self._generator.choice((1, 1, 1, 1, 1, 2, 2, len(names)))
        return self._generator.sample(names, min(count, len(names)))

    def _hold_processes(self, names, restore_processes):
        self._busy_names.update(names)

        def undo():
            restore_processes(*names)
            self._busy_names.difference_update(names)

        return " ".join(names), undo

    def _get_copy_path(self, name):
        return self._cluster.directory / "old-disks" / name

    def _copy_disk(self, name):
        if name not in self._cluster.list_names("etcd") and self._cluster.get_data_directory(name).exists():
            shutil.rmtree(self._get_copy_path(name), ignore_errors=True)
            shutil.copytree(self._cluster.get_data_directory(name), self._get_copy_path(name))

    def _replace_disk(self, use_copy):
        role, names = self._list_candidates()
        names = [name for name in names if not use_copy or self._get_copy_path(name).exists()]
        if not names or role in self._roles_with_lost_disk:
            return None
        if role in ("node", "etcd"):
            self._roles_with_lost_disk.add(role)
        name = self._generator.choice(names)
        self._cluster.kill_processes(name)
        shutil.rmtree(self._cluster.get_data_directory(name), ignore_errors=True)
        if use_copy:
            shutil.copytree(self._get_copy_path(name), self._cluster.get_data_directory(name))
        if role == "etcd":
            self._lost_etcd_names.append(name)
            return name, None
        return self._hold_processes([name], self._cluster.start_processes)
