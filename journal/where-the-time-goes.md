# Where the time goes at full size

## Question

On 2 billion passages and 648 cores, how far is each phase from the hardware's limit, what do the machines do meanwhile, and why are the last ones last? At which rate does the cluster
saturate, and which traffic does it handle worst? Only the full size has both 32 groups and 65 million passages a node. One group of three nodes rehearses the scripts and the load first.

## What the reports of `b8ee14e2` say

[That run](full-size-on-96-nodes.md) kept no processor times of the load, and no finish time for each machine.

| Phase | Took | 50%, 90%, last | Nodes: busy, stolen, idle | Why the last were last |
|---|---|---|---|---|
| Load | 1,611 s | 1,392 s, not recorded, 1,611 s | Not recorded | Not recorded |
| A search at 6,000/s | 17 ms, and 43 ms for the slowest 1% | | 34%, 3%, 63% | Waiting: 20 ms for the nodes' messages, 11 ms between client and gateway, and only 5 ms for the scan |
| A search at 15,000/s | 47 ms, and 94 ms | | 68%, 3%, 29% | Queues on the nodes, of which the busiest used 5.7 of 6 cores |
| Storm | 31.5 s | Not recorded | 62%, 2%, 36% | Not recorded |

A gateway's machine spent 1.2 cores in the gateway and 1.1 on the network path, for 115 KB of replies a search. A program that only sends the messages had a p99 of 28 to 43 ms, and the product 34 to 39.
