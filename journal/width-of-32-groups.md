# The width of 32 groups on real machines

## Question

Nobody has measured 32 groups, and one machine cannot show the wait for the slowest of 32 others or the cost of tunnels. With small shards, so that
scans cost little: does one tier without fences leave room for the scans within 50 ms at 6,000 searches/s, with TLS, API keys and the audit log? Does it beat
aggregators, and which batch delay is stable up to 15,000 searches/s and with a paused node?

The smallest cluster for that has the fleet's width and gateways, but half its node cores: 96 three-core nodes, 8 eight-core gateways, and four
machines of four cores for the control plane and the clients. It holds 20 million passages on 400 shards × 3.
