# Documents, and passages by filter

## Where documents are split

In the gateway, so that the command line, the Python client and plain HTTP share one splitter. The cost: a proxy's body limit bounds a
document. Behind nginx's default of 1 MiB, 530 of 531 real documents loaded, and the German civil code was refused by name.

[document-splitting.md](document-splitting.md) has the splitter's rules.

## Replacing a document

Its passages are hashed to all shards, and there are no transactions across shards.

| Option | Result |
|---|---|
| Delete all, then write | Not built. Searches miss the contract meanwhile, and a crash loses it. |
| Keep the passage count in passage 0 | Not built. A crash between the two steps leaves a tail that nothing finds. |
| Write, then delete by filter what lies beyond the new end | Built first. Two concurrent, acknowledged amendments left a mix of both, within ten tries in each of two runs. |
| The same, then compare the stored versions with the written ones, and repeat after a random delay | Released, and wrong. [document-order.md](document-order.md) has its faults and its successor. |

## The order of a list

By version, a list would be a sequential read, but a client that edits what it lists would see those passages again, forever. By ID, each
page has to find the next IDs among all matches, which is quadratic over a whole list. A segment therefore sorts its rows by ID when it is first
paged, at 2 bytes a row. Doing that for the open segment too took 100,000 of 5 million passages through the command line from 3.6 s to 2.5 s
(one run each, with other changes in between).

## Delete

The gateway lists 256 IDs of a shard and logs their deletes with the filter as a condition, so that a passage which was moved to another
matter meanwhile survives. One log entry that holds only the filter would be atomic per shard, but searches wait for the entries before them,
so a large delete would stall that shard.

## Timings

Medians in ms of `bench/clients/measure_contracts.py`, at 5 million passages in 8 shards with one replica, beside 100 mixed searches a second.
Servers and clients share 8 virtual AMD EPYC cores. Alone, those searches have a p99 of 15 to 17 ms.

| Operation | HTTP | Command line | Python | Worst p99 of the searches |
|---|---|---|---|---|
| Count 2.5 million passages | 3 | 35 | 3 | 17 |
| List 50; 100,000 | 5; 3,079 | 39; 2,473 | 5; 2,973 | 18 |
| Delete 50; about 48,000 | 24; 1,825 | 57; 1,748 | 27; 1,650 | 25 |
| Collapse by contract; by a field with two values | 7; 146 | 39; 178 | 7; 150 | 23 |
| Amend a contract of 100 passages | 24 | 64 | 26 | 17 |
| Write 200 such contracts; one of 17,770 passages | 1,267; 1,040 | 745; 1,454 | 1,209; 1,160 | 65 |
