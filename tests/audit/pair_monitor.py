"""Sums `driftless_index_pairs_total` over the nodes and their restarts, to prove that searches were pruned."""

import collections
import http.client
import re
import threading
import time
import urllib.request

PAIR_PATTERN = re.compile(r'^driftless_index_pairs_total\{kind="(\w+)"\} (\S+)$', re.MULTILINE)
PRUNED_PERIOD_S = 5


class PairMonitor:
    """Polls the nodes' metrics_urls. The counts are lower bounds, because a kill loses the last increments."""

    def __init__(self, metrics_urls):
        self._counts = {url: collections.Counter() for url in metrics_urls}
        for url in metrics_urls:
            threading.Thread(target=self._poll_node, args=(url,), daemon=True).start()

    def get_counts(self):
        return sum(self._counts.values(), collections.Counter())

    def wait_until_pruned(self, timeout_s):
        """Return after PRUNED_PERIOD_S in which layouts covered more pairs than were scanned."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            previous_counts = self.get_counts()
            time.sleep(PRUNED_PERIOD_S)
            increments = self.get_counts() - previous_counts
            if increments["covered"] > increments["scanned"]:
                return
        raise TimeoutError(f"searches do not use layouts after {timeout_s} s: {self.get_counts()}")

    def _poll_node(self, url):
        previous_values = collections.Counter()
        while True:
            time.sleep(0.5)
            try:
                with urllib.request.urlopen(url, timeout=1) as response:
                    samples = PAIR_PATTERN.findall(response.read().decode())
            except (OSError, http.client.HTTPException):
                continue
            values = collections.Counter({kind: int(float(value)) for kind, value in samples})
            has_restarted = bool(previous_values - values)
            self._counts[url] = self._counts[url] + (values if has_restarted else values - previous_values)
            previous_values = values
