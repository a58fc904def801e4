# The width of 32 groups on real machines

## Question

Nobody has measured 32 groups, and one machine cannot show the wait for the slowest of 32 others or the cost of tunnels. With small shards, so that
scans cost little: does one tier without fences leave room for the scans within 50 ms at 6,000 searches/s, with TLS, API keys and the audit log? Does it beat
aggregators, and which batch delay is stable up to 15,000 searches/s and with a paused node?

The smallest cluster for that has the fleet's width and gateways, but half its node cores: 96 three-core nodes, 8 eight-core gateways, and four
machines of four cores for the control plane and the clients. It holds 20 million passages on 400 shards × 3.

## First run

Commit `5b1eaa6f`, mixed profile with 35 writes/s, 12 minutes and 72 core-hours. The machines were AMD EPYC virtual machines with tunnels. Each figure is one run of
10 to 25 s, in ms at the clients. None of 2,550 checked answers was wrong, and no answer was partial.

| Variant at 6,000 searches/s | p50 | p99 | Refused | Requests to nodes/s | MB/s into a gateway |
|---|---|---|---|---|---|
| Aggregators | 36 | 114 | 0 | 24,000 | |
| One tier | 28, 23, 26, 23 | 322, 132, 144, 93 | 0.02 to 0.24% | 39,000 to 44,000 | 111 |
| One tier, a node paused | 23 | 127 | 0.4% | | |
| One tier, `--batch-delay-ms 0.25` | 30 | 123 | 0.02% | 25,000 | 113 |
| One tier, k = 1 | 17 | 80 | 0 | 51,000 | 25 |
| The bare prototype without scans, for each of three clients | 14 to 27 | 39 to 69 | | | |

At 12,000 searches/s, 82 to 89% of the answers were full, and 99% with k = 1. The clients' p99 was then 0.7 to 2 s, and the gateways' at most 250 ms.

- **One tier wins the median by about 10 ms.** The p99 values are too noisy to rank the two.
- **The objective is missed by a factor of two before scans cost anything.** A node answered in 2 ms on average, and in at most 10 at p99. A round trip took 7 to 10 ms, and more than 50 at p99.
- **A gateway receives 146 texts, or 148 KB, for each search.** The simulator has no cost for bytes in a tunnel, and predicted 15 and 29 ms. The prototype's replies had at most 42 KB.
- **The hosts withheld 0.2 to 4.3 cores from each gateway,** although the gateways used only 2.5 of their 8. So every wake-up of a thread may cost milliseconds. The prototype's gateway has one thread.
- **Scans without a fence work at this width.** One node query in 200,000 had a conflict, and under 0.04% lacked a floor. Shard 0's group fenced all of its own.
- The gap between the clients' and the gateways' p99 was not profiled. New TLS connections are the first suspect.

## Second run

The gateway can now fetch only the winners' texts, at the price of a second round trip, and the simulator says that this is slower. Only tunnels can decide between the two.
The same cluster also shows whether one thread for each gateway, connections that are opened in advance and clients that weigh gateways by latency shorten the tail.

Commit `8f52d1c2` on new machines of the same sizes, in three zones, 10 minutes and 59 core-hours. Each run took 10 s at 6,000 searches/s, in the order of the table. None of 1,650 checked answers was wrong.

| Variant | p50 | p99 | Refused | Mean round trip | MB/s into a gateway |
|---|---|---|---|---|---|
| Fetch the winners' texts (`--max-spare-texts 48`) | 63 | 213 | 3.5% | 13 | 20 |
| Texts in the replies (1,000) | 47 | 161 | 0.14% | 14 | 111 |
| Fetch, with `--threads 1` | 108 | 272 | 39% | 22 | 13 |
| The bare prototype, three runs of three clients | 19 to 28 | 54 to 97 | | | |
| Texts in the replies, with `--fan-out-threads 4` | 52 | 156 | 4.3% | 17 | 104 |
| Fetch, again | 61 | 184 | 8.4% | 13 | 19 |

- **The guess about bytes was wrong.** A sixth of the bytes left the round trip as long as before, and the fetch added 21 ms. Texts are in the replies again by default.
- **These machines were slower than the first ones.** Even the prototype missed 50 ms, and the hosts again withheld up to 4.8 cores from a gateway. So the two runs cannot be compared, and the gain of the clients' changes is unknown.
- **The product's p99 was about twice the prototype's in both runs.** One thread is too few for a gateway, although it was not fully busy.
- Admission refused up to 8% while three quarters of all cores were idle. It takes the hosts' delays for a queue.

## Next steps

- The time that the hosts withhold grows with a machine's wake-ups, or with its size; the runs do not separate the two. Compare 16 four-core and 32 two-core gateways, and a gateway that polls instead of sleeping.
- Start more gateway and client machines than needed, run the prototype first, and report the withheld time beside each figure. Use the same machines for both.
- Send fewer messages. The prototype sends 26,000 requests/s with a fixed batch every 10 ms, and has no floor reads or threshold updates. Compare `--batch-interval-ms 10`, and count all packets.
- Record each gateway's own latency, and the time that a message waits in its socket, to tell the tunnel's delay from the event loop's.
