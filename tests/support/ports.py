"""Reserves loopback port ranges, safely among concurrent test processes."""

import random
import socket

from .waiting import wait_until

PORTS_PER_RANGE = 100
# Below the kernel's ephemeral range, so that no outgoing connection takes a reserved port.
BASE_PORTS = range(16000, 32600, PORTS_PER_RANGE)


def is_port_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


class PortRange:
    """Owns PORTS_PER_RANGE ports from base_port until release() or the exit of this process."""

    def __init__(self, base_ports=BASE_PORTS):
        # Tests that need the same range run one after another.
        self.base_port = wait_until(
            lambda: self._reserve_range(base_ports), "a port range is free", timeout_s=600
        )

    def release(self):
        self._lock.close()

    def _reserve_range(self, base_ports):
        for base_port in random.SystemRandom().sample(base_ports, len(base_ports)):
            # An abstract socket name is a lock that the kernel releases when its owner dies.
            self._lock = socket.socket(socket.AF_UNIX)
            try:
                self._lock.bind(f"\0driftless-test-ports-{base_port}")
                if all(is_port_free(base_port + offset) for offset in range(PORTS_PER_RANGE)):
                    return base_port
            except OSError:
                pass
            self._lock.close()
        return None
