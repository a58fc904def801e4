"""The steps that start and stop a machine's part of the cluster."""

import shutil
import sys

from .machine import Machine
from .resource_log import LOG_FILE_NAME
from .sampler import RESOURCE_FILE_NAME


def start_server(machine: Machine, service: str, role: str, name: str, *options: object) -> None:
    command = [
        machine.server_driftless or machine.driftless,
        role,
        f"--name={name}",
        f"--listen={machine.get_address(service, machine.bind_address)}",
        *(machine.list_tls_options() or ["--insecure"]),
    ]
    machine.start_process(service, *command, f"--data-directory={machine.data_directory / service}", *options)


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
    tls_options = []
    if tls := machine.tls_directory:
        tls_options = ["--client-cert-auth", f"--trusted-ca-file={tls / 'ca.crt'}"]
        tls_options += [f"--cert-file={tls / 'member.crt'}", f"--key-file={tls / 'member.key'}"]
    machine.start_process(
        "etcd",
        "etcd",
        f"--data-dir={machine.data_directory / 'etcd'}",
        f"--listen-client-urls={etcd_url}",
        f"--advertise-client-urls={etcd_url}",
        f"--listen-peer-urls={peer_url}",
        *tls_options,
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


def start_usage_sampler(machine: Machine) -> None:
    services = {"node": "node-metrics", "gateway": "gateway"}
    urls = [f"{role}={machine.get_url(services[role])}/metrics" for role in machine.roles if role in services]
    interval_s = max(0.2, machine.step_seconds / 5)
    arguments = [
        machine.data_directory,
        machine.output_directory,
        interval_s,
        machine.tls_directory or "",
        *urls,
    ]
    machine.start_process("sampler", sys.executable, "-m", f"{__package__}.sampler", *arguments)
    if "control" in machine.roles:
        urls = [
            f"{host}={machine.get_url('results', host)}/{RESOURCE_FILE_NAME}" for host in machine.list_hosts()
        ]
        arguments = [machine.output_directory / LOG_FILE_NAME, 2 * interval_s, *urls]
        machine.start_process("resource-log", sys.executable, "-m", f"{__package__}.resource_log", *arguments)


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
    start_usage_sampler(machine)
    if "control" in machine.roles:
        start_control_plane(machine)
        machine.write_result("started.signal", {"is_started": True}, is_printed=False)
    # A server that starts earlier could join the controller of a cluster that is being removed.
    machine.fetch_result(machine.control_host, "started.signal", 0.5)
    start_servers(machine)


def start_servers(machine: Machine) -> None:
    if "node" in machine.roles:
        start_server(
            machine,
            "node",
            "node",
            machine.get_node_name(),
            f"--advertise={machine.get_address('node')}",
            f"--metrics-listen={machine.get_address('node-metrics', machine.bind_address)}",
            f"--model={machine.model}",
            *(
                [f"--zone=zone-{machine.node_hosts.index(machine.host) % machine.zones}"]
                if machine.zones
                else []
            ),
            make_controller_option(machine),
            *machine.node_options,
        )
    if "gateway" in machine.roles:
        start_gateway(machine, "gateway", machine.gateway_hosts.index(machine.host), *machine.gateway_options)


def stop_roles(machine: Machine) -> None:
    for path in machine.data_directory.glob("*.pid"):
        machine.stop_process(path.stem)


def remove_cluster(machine: Machine) -> None:
    """Stops the processes, and deletes their data and the files that the next run would wait for."""
    stop_roles(machine)
    for path in machine.data_directory.glob("*.pid"):
        shutil.rmtree(path.with_suffix(""), ignore_errors=True)
    for path in machine.result_directory.glob("*.signal.json"):
        path.unlink()
