# Bug 1094: a load ignored the memory limit

## Found by

A developer (a model), in a test of a node near its limit.

## How it showed

A node whose control group's files stated 768 MiB took 4 million passages and reached 1,217 MiB. It passed the limit at 1.2 million. Afterwards it needed 745 MiB, and 1,072 to restart.

No kernel enforced that limit, because no memory controller of version 2 was available. The node read a mock of `memory.max` and `memory.stat`, which followed its anonymous memory every 20 ms.
So the page cache and the kernel's reclaim are untested.

## Cause

Moves, splits, upgrades and merges checked the free memory, but writes checked only the disk.

## Fix

The rules for a full disk now cover memory. The write window admits a 32nd of the smaller of both a second. A node is full if less than half of its reserve of memory is free,
or would be during a restart. Half, because an upgrade pauses at the whole reserve, and should do so before writes are refused.

The estimate of a restart takes the smaller of the vector files and 129 bytes a passage. The files alone grow during an update or an upgrade, and would refuse writes on nodes of the manual's sizing.

## Measurements

One node with four threads and four shards, short texts, and one run each. Sizes are anonymous memory in MiB.

| Limit | Build | Work | Peak | Peak of a restart |
|---|---|---|---|---|
| 768 | Before | A load, which stored all 4 million | 1,217 | 1,072 |
| 768 | Without the 256 MiB for buffers | A load, refused at 2.75 million | 801 | 818 |
| 1,024 | The same | A load, refused at 3.67 million | 1,111 | |
| 1,024 | After | A load, refused at 2.71 million | 976 | 930 |
| 1,024 | After | A load of 2.5 million | 920 | 961 |
| | | Then an update of half, in 45 s | 1,042 | |
| | | Then a drift of 30% of each shard | 1,015 | |

So an update can still exceed the limit of a small node that is nearly full, which remains with bug 204. Slowing updates down 256 MiB earlier gave a peak of 1,011 MiB, and took 105 s.
That was not kept, because the gain is within the spread of these runs. The spikes of about 200 MiB were not profiled. Small merges and the builds of the word index start without a check.

## Cost

A node with 1 GiB takes 2.7 million passages, although more would fit between restarts. A node of the manual's sizing, with 24 GiB, reaches the limit at about 89 million by the formula.
Other programs that leave a machine without memory now cause 429s, and `status` names the node.

## Tests

`test_node_without_memory_refuses_puts_but_deletes` and `refuses_writes_after_which_the_nodes_could_not_restart`.
`test_sample_yields_memory_to_other_processes_by_default` now shows its 2 MiB of free memory to the gateway alone.
