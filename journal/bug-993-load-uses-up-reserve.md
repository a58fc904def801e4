# Bug 993: a load used up the reserve of a small disk

## Found by

An independent tester (a model).

## How it showed

A load filled disks of 1 GiB past their reserve of 64 MiB, and the nodes took all their replicas out of service.

## Cause

Writes are refused only once the nodes have measured their disks, and the controller has told the primaries. Until then a load added 64 MiB of pending writes for each primary, and RocksDB held each several times.

## Fix

A primary's [write window](bug-1003-load-evicts-healthy-replicas.md) admits at most a 32nd of its free disk space a second, and always one write. So a load slows down as it nears the reserve.
A larger reserve would take a fixed amount from small disks, and still depend on the speed of the load.

## Measurements

Three nodes, each on a tmpfs of 1 GiB, and a load of 600,000 passages into four shards. The free space was read every 10 ms.

| Free at the start, MiB | Build | Least free space, MiB | Times that a node left service | Passages stored |
|---|---|---|---|---|
| 300 | Before | 0 | 3 | All, in 34 s |
| | After | 60 | 0 | All, in 44 s |
| 200 | Before | 0 | 6 | 512,014 |
| | After, two runs | 45, 41 | 0 | 515,215 and 517,697 |

## Cost

With 1 GiB free, a primary accepts at most 32 MiB a second, and with 3 GiB at most 96. It needs cluster version 2. The limit follows the primary's own disk, so a node that is fuller than
all its primaries can still fill up. It is then evicted, and the writes continue.

## Tests

`slows_down_as_the_disk_fills_but_never_stops`. The measurement needs the right to mount, so the suite does not repeat it.
