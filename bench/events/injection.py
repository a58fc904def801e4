"""The events. Each function returns when its event has ended, and the cluster may still be recovering."""

import functools
import math
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .local_cluster import NODE_COUNT, LocalCluster, wait_until

FAULTY_NODE = "node-1"
DRIFTED_SHARE = 30 / 400


@dataclass
class Experiment:
    cluster: LocalCluster
    directory: Path
    models: list[Path]  # The first is the cluster's current model.
    shard_count: int
    duration_s: float


def wait_for_duration(experiment: Experiment) -> None:
    time.sleep(experiment.duration_s)


def kill_node(experiment: Experiment) -> None:
    experiment.cluster.stop_process(FAULTY_NODE, signal.SIGKILL)
    wait_for_duration(experiment)
    experiment.cluster.start_missing_processes(FAULTY_NODE)


def suspend_node(experiment: Experiment, suspended_s: float, period_s: float) -> None:
    for _ in range(round(experiment.duration_s / period_s)):
        try:
            experiment.cluster.send_signal(FAULTY_NODE, signal.SIGSTOP)
            time.sleep(suspended_s)
        finally:
            experiment.cluster.send_signal(FAULTY_NODE, signal.SIGCONT)
        time.sleep(period_s - suspended_s)


def pause_node(experiment: Experiment) -> None:
    suspend_node(experiment, experiment.duration_s, experiment.duration_s)


def restart_nodes(experiment: Experiment) -> None:
    for name in experiment.cluster.list_nodes():
        experiment.cluster.stop_process(name, signal.SIGTERM)
        experiment.cluster.start_missing_processes(name)


def drift_shards(experiment: Experiment) -> None:
    """Holds the repairs until every vector of the shards has drifted, so that they start together."""
    drift: dict[str, object] = {
        "kind": "weights",
        "stored_fraction": 1,
        "perturb_stored": True,
        "hold_repair_seconds": 600,
    }
    release: dict[str, object] = {"hold_repair_seconds": 0}
    for fault in (drift, release):
        for shard in range(math.ceil(experiment.shard_count * DRIFTED_SHARE)):
            experiment.cluster.send_request("/v1/faults", fault | {"shard": shard})


def run_backup(experiment: Experiment) -> None:
    experiment.cluster.run_command("backup", "--repository", experiment.directory / "repository", "--full")


def upgrade_model(experiment: Experiment) -> None:
    experiment.models.reverse()
    experiment.cluster.run_command("space", "upgrade", "--model", experiment.models[0], "--wait")


def add_node(experiment: Experiment) -> None:
    cluster, name = experiment.cluster, f"node-{NODE_COUNT}"
    replica_count = len(cluster.list_replicas())
    cluster.start_missing_processes(name, f"--nodes={NODE_COUNT + 1}")

    def is_balanced() -> bool:
        nodes = [replica["node"] for replica in cluster.list_replicas()]
        return len(nodes) == replica_count and nodes.count(name) >= replica_count // (NODE_COUNT + 1)

    wait_until(is_balanced)


# node_added is last, because the node stays.
EVENTS: dict[str, Callable[[Experiment], None]] = {
    "none": wait_for_duration,
    "drift_storm": drift_shards,
    "node_killed": kill_node,
    "node_paused": pause_node,
    "node_suspended_30": functools.partial(suspend_node, suspended_s=0.03, period_s=0.1),
    "node_suspended_90": functools.partial(suspend_node, suspended_s=0.9, period_s=1),
    "rolling_restart": restart_nodes,
    "write_burst": wait_for_duration,  # The load generator sends it.
    "backup": run_backup,
    "model_upgrade": upgrade_model,
    "node_added": add_node,
}
