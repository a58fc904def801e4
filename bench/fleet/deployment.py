"""The steps that start, load and stop a machine's part of the cluster."""

import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from .machine import Machine, fetch_json


def start_server(machine: Machine, service: str, role: str, name: str, *options: object) -> None:
    command = [
        machine.server_driftless or machine.driftless,
        role,
        f"--name={name}",
        f"--listen={machine.get_address(service, machine.bind_address)}",
    ]
    machine.start_process(
        service, *command, "--insecure", f"--data-directory={machine.data_directory / service}", *options
    )


def make_controller_option(machine: Machine) -> str:
    return f"--controllers={machine.get_address('controller', machine.control_host)}"


def start_gateway(machine: Machine, service: str, index: int, *options: object) -> None:
    start_server(
        machine,
        service,
        "gateway",
        f"{service}-{index}",
        f"--rpc-listen={machine.get_address(service + '-rpc', machine.bind_address)}",
        f"--advertise={machine.get_address(service + '-rpc')}",
        make_controller_option(machine),
        *options,
    )


def start_control_plane(machine: Machine) -> None:
    etcd_url, peer_url = (machine.get_url(service, "127.0.0.1") for service in ("etcd", "etcd-peer"))
    machine.start_process(
        "etcd",
        "etcd",
        f"--data-dir={machine.data_directory / 'etcd'}",
        f"--listen-client-urls={etcd_url}",
        f"--advertise-client-urls={etcd_url}",
        f"--listen-peer-urls={peer_url}",
    )
    start_server(
        machine,
        "controller",
        "controller",
        "controller-0",
        f"--advertise={machine.get_address('controller')}",
        f"--etcd={etcd_url}",
        f"--model={machine.model}",
        f"--shards={machine.shards}",
        f"--replicas={machine.replicas}",
        f"--initial-nodes={len(machine.node_hosts)}",
        "--enable-fault-injection",
        *machine.controller_options,
    )


def start_roles(machine: Machine) -> None:
    port = machine.get_address("results").rpartition(":")[2]
    machine.start_process(
        "results",
        sys.executable,
        "-m",
        "http.server",
        port,
        "--bind",
        machine.bind_address or machine.host,
        "--directory",
        machine.output_directory,
    )
    if "control" in machine.roles:
        start_control_plane(machine)
    if "node" in machine.roles:
        start_server(
            machine,
            "node",
            "node",
            machine.get_node_name(),
            f"--advertise={machine.get_address('node')}",
            f"--metrics-listen={machine.get_address('node-metrics', machine.bind_address)}",
            f"--model={machine.model}",
            make_controller_option(machine),
            *machine.node_options,
        )
    if "gateway" in machine.roles:
        start_gateway(machine, "gateway", machine.gateway_hosts.index(machine.host), *machine.gateway_options)


def load_shards(machine: Machine, shards: list[int]) -> None:
    """Loads through a temporary gateway on this machine."""
    start_gateway(machine, "loader", machine.node_hosts.index(machine.host), f"--model={machine.model}")
    machine.wait_until(lambda: fetch_json(machine.get_url("loader") + "/readyz"), "the loader is ready")
    selection = [f"--shard-count={machine.shards}", f"--shards={','.join(map(str, shards))}"]
    with subprocess.Popen(machine.make_bench_command("corpus", *selection), stdout=subprocess.PIPE) as corpus:
        command = [machine.driftless, "load", "-", f"--url={machine.get_url('loader')}"]
        subprocess.run(command, stdin=corpus.stdout, check=True)
    machine.stop_process("loader")


def load_corpus(machine: Machine) -> None:
    """The control machine assigns each shard to its primary's machine, which generates its passages."""
    if "control" in machine.roles:
        shards = machine.wait_until_verified(0)["shards"]
        primaries = [
            max(shard["replicas"], key=lambda replica: bool(replica["primary"]))["node"] for shard in shards
        ]
        machine.write_result("assignment", {"primaries": primaries})
    start_time = time.monotonic()
    if "node" in machine.roles:
        primaries = machine.fetch_result(machine.control_host, "assignment")["primaries"]
        if own_shards := [shard for shard, node in enumerate(primaries) if node == machine.get_node_name()]:
            load_shards(machine, own_shards)
    if "control" in machine.roles:
        machine.wait_until_verified(machine.count)
        machine.write_result(
            "load", {"passage_count": machine.count, "seconds": round(time.monotonic() - start_time, 1)}
        )
        machine.wait_for_layouts()


def measure_node_size(machine: Machine) -> dict[str, int]:
    (memory_kib,) = re.findall(
        r"RssAnon:\s*(\d+)", Path(f"/proc/{machine.find_pid('node')}/status").read_text()
    )
    usage = subprocess.run(["du", "-sB1", machine.data_directory / "node"], capture_output=True, check=False)
    return {"memory_bytes": int(memory_kib) << 10, "disk_bytes": int(usage.stdout.split()[0])}


def stop_roles(machine: Machine) -> None:
    for path in machine.data_directory.glob("*.pid"):
        machine.stop_process(path.stem)


def remove_cluster(machine: Machine) -> None:
    """Stops the processes, and deletes their data and the results that the next run would wait for."""
    stop_roles(machine)
    for path in machine.data_directory.glob("*.pid"):
        shutil.rmtree(path.with_suffix(""), ignore_errors=True)
    for name in ("assignment", "loss-start", "loss", "node", "restarted"):
        (machine.output_directory / f"{name}.json").unlink(missing_ok=True)
