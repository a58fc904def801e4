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

The IDs are the suffixes of the absolute path, each with five prefixes, so a file at depth 6 costs each shard about 30 seeks instead of 3. That
was not timed. They are read but not locked, since files with one name would otherwise wait for each other.

An amendment is compared only with IDs that match more of the path than its own. Otherwise `nda.txt` and `globex/nda.txt`, with different
clients, could not be reloaded without metadata.

## Not covered

A moved or copied file, a first load through a symbolic link that the second does not use, and IDs such as `a//b.txt` or `../../../../b.txt`
that `5c69bda` stored, when the second load spells the path differently.
