# The full-size run of 0.4.0

## Question

Do the pacing of background work, the hedged searches and the changes for faults hold p99 at 50 ms, or at 1.25 times the bare messages, on 2 billion passages? How does 0.3.0 do on the
same machines and data? Does a node survive a drift of 30% of its vectors, and how much faster is the load? Only the full size has both 32 groups and 65 million passages a node.
[One group](full-size-rehearsal.md#one-group-before-the-run-of-040) rehearsed the scripts, and showed that the data fit.
