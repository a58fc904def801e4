# Two billion passages on 96 nodes

## Question

Do 96 six-core nodes and 12 six-core gateways, or 648 cores, serve 6,000 searches/s over 2 billion passages within 50 ms, with TLS, API keys and the audit log?
Where do they saturate, and what do a storm, a lost node and a write burst cost? No smaller cluster has both the width of 32 groups and 65 million passages a node.
[The rehearsal](full-size-rehearsal.md) showed that the data fit.
