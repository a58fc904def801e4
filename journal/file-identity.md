# A file that is loaded from another directory

## Problem

A text file's ID is its path as given. `contracts/lease.txt`, loaded again from inside `contracts`, became the second document `lease.txt`.
It had none of the first one's metadata, so a key with a `deny` on that metadata could read it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Make every ID an absolute path | Breaks the released `document=lease.txt`, and does not find stored relative IDs. |
| Store the absolute path in the metadata | Stored documents lack it, it shows readers the writer's directories, and it differs between machines. |
| Compare the texts | An amended file has another text, and contracts from one template have the same. |
| Amend any stored ID that is a suffix of the path | `globex/lease.txt` would overwrite a `lease.txt` that is Acme's contract. |
| List the stored IDs in the command line | A walled key sees only some, and a grouped count ends at 100,000 documents. |
| **Send each ID that the file may have, and refuse if one has a field that the file would not get** | Chosen. |

The IDs are the suffixes of the absolute path, each with five prefixes, so a file at depth 6 has about 30 of them instead of 3.
They are read but not locked, since files with one name would otherwise wait for each other.

An amendment is compared only with IDs that match more of the path than its own. Otherwise `nda.txt` and `globex/nda.txt`, with different
clients, could not be reloaded without metadata.

## Cost

Each ID first cost every shard a seek. Most of them lie in a few gaps between the stored IDs, so one seek without an upper bound now rules out
all IDs before the next stored key. That seek gives up after 16 tombstones, or a large delete would make it slow.

The table has the processor seconds of the nodes and the gateway for a first load of 5,000 files at depth 8, with 10 passages each, into 100
shards of three replicas. The builds alternated on six cores of a busy machine. The first also lacks other changes of that day.

| `6ae5135`, without the comparison | A seek for each ID | Now |
|---|---|---|
| 9.2, 9.3, 7.3 | 61.2, 51.5, 43.0 | 20.2, 17.0, 15.3 |

The rest was not profiled. Every shard still receives every ID.

## Not covered

A moved or copied file, a first load through a symbolic link that the second does not use, and IDs such as `a//b.txt` or `../../../../b.txt`
that `5c69bda` stored, when the second load spells the path differently.
