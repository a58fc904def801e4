# Clients avoid a slow gateway

## Problem

A client that ignores its open requests sends a slow gateway its full share, so that gateway sets the p99. The Python client stayed on one gateway
until it failed, nginx used round robin, and the benchmark drew a gateway at random.

## Choice

All three prefer the gateway with the fewest open requests.

- A gateway that fails at once has no open requests. The Python client ranks it last for 5 s, and the benchmark counts a failed request as open for 1 s.
  A 429 has the same effect, which the gateway itself prevents: see [admission-by-queueing-delay.md](admission-by-queueing-delay.md).
- In the Python client, the gateway that last answered wins a tie. A single thread therefore keeps one connection, and cannot notice that its gateway is slow.
- The HAProxy example passes TLS through, so it balances connections only. Balancing requests needs `mode http`, with the certificate on the proxy. Not built.

## Measurements

Three real gateways of a development build on a busy machine, 5,000 passages. One gateway was stopped for 300 of every 400 ms. The variants alternated, in runs of 3 s, and
all answers were full. Each cell has the p99 in ms.

| Searches/s | `--round-robin` | Fewest open |
|---|---|---|
| 200 | 304, 302, 301 | 294, 297, 296 |
| 1,000 | 311, 314, 314 | 198, 241, 216 |

The gain is small, because each pause still catches the requests that reveal it, and these were over 1% here. Only a client that also sends a late search to a second gateway would hide a pause.

In the latency simulator, on `narrow-fleet` with one tier at 6,000 searches/s, seeds 1 to 3:

| Gateways | Random: p99 in ms | Fewest open |
|---|---|---|
| All healthy | 49, 42, 44 | 47, 41, 42 |
| One at half speed | 216 (2.7% refused), 46, 56 | 53, 42, 46 |

## Weighting by latency

At 96 real nodes, a few gateways on contended hosts set the p99, and the count of open requests did not avoid them well enough. The benchmark now multiplies that count plus one by a gateway's recent mean latency, which fades
in a second. The Python client multiplies the count itself, so that a single thread still keeps its connection. The benchmark also opens its TLS connections beforehand: it makes only four handshakes at a time, so the requests of a
stall had waited for them. No gain of either change has been measured.

## The exponent

A gateway's open requests are its rate times its latency. So with a cost of open requests times latency, one that takes twice as long still gets a quarter of the others' rate, and sets the p99. In the simulator's
[`oversubscribed`](search-handoffs.md), with two seeds of 3 or 4 s, in ms:

| Exponent of the latency | Half-life | p50 | p99 |
|---|---|---|---|
| 1 | 1 s | 29, 29 | 91, 96 |
| 2 | 1 s | 29, 29 | 87, 90 |
| 4 | 1 s | 30, 31 | 72, 82 |
| 4 | 4 s | 31, 32 | 69, 75 |
| 8 | 1 s | 40, 42 | 111, 114 |
| 4, and a second request to another gateway after 30 ms, for up to 10% | 1 s | 35, 35 | 81, 82 |
| The same after 40 ms | 1 s | 34, 34 | 76, 78 |

The exponent is now 4 and the half-life 2 s, in the benchmark and the Python client. With 4 s, a gateway would be avoided for 20 s after one pause. With 8, the best gateways saturate. The second request only added load, and was deleted. [client-hedging.md](client-hedging.md) has the rule that later replaced it.
