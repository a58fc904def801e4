# Bug 203: a model upgrade without room took nodes down in a loop

## Found by

An independent tester (a model).

## How it showed

With 22% of its disk free, a node failed 12 times a minute until `space abort`. With too little memory it was killed after each restart.

## Cause

Nothing checked the room beforehand, and the build of the new space resumed whatever had ended it.

## Fix

The controller refuses an upgrade that does not fit on a running node, with the [estimates of bug 202](bug-202-rebuild-fills-disks.md). Data can grow after that check, and the new model's vectors
may be larger. So a node also pauses the build near its reserves, and divides the flush of the new layouts to fit in the free memory.

| Passages | Steady memory, MiB | Peak | Steady disk, MiB | Peak |
|---|---|---|---|---|
| 4 million | 1,115 | 2,673 (2.40 times) | 1,670 | 2,167 (1.30 times) |
| 12 million | 2,352 | 6,018 (2.56 times) | 4,215 | 5,812 (1.38 times) |

These single runs had no limit. For the sizing's 11.4 and 22.9 GiB, they extrapolate to 29 GiB of memory and 32 GiB of disk. The check demands about 30 and 35.

My first check was too lenient. With 6 million passages and a mocked `/proc/meminfo` of 2,400 MiB, it admitted an upgrade that paused at 61%. The node stayed at 2,121 MiB, `status` named
the shortage, and `space abort` freed the memory. With 2,900 MiB the upgrade completed, but peaked at 3,155 MiB. The check now counts the memory in use and the reserve, and so demands about 3,100 MiB there.
Builds now also leave room for the rows that restores have yet to put. I did not repeat those two runs afterwards, and ran none in a real control group.

## Cost

An upgrade may be refused during a large merge, whose memory counts as used, and then succeeds a little later.

## Tests

`NodeCapacityTest.refuses_drain_and_upgrade_that_do_not_fit`, and `test_full_node_refuses_growth_but_deletes_and_restarts`.
