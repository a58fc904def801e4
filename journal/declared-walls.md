# Walls by declaration

## Problem

`load` decided whether a file belonged behind a wall by comparing its passages with the stored ones. That took 1,700 lines, caused 34 bugs, and
visited every row of every shard for each group of files. It still failed both ways: a seventeenth draft left its wall, and a second version was
refused on a cluster without any key. It also missed the plain cases, a new file without `--metadata` and a reload with outdated metadata.

## Decisions

**A file names every wall field.** The alternative was a registered label for each document, changed only by a relabel. That breaks every wall
of 0.2.0, which may test any field. Naming the fields keeps them. Amendments must name them too: in a renumbered data room, a path holds another
contract, and the kept value would be the wrong one. The refusal tells a walled writer which fields other walls use, but no value.

**`load` lifts no wall, and a put still may.** 0.2.0 documents that a put lifts a wall by giving the field another value, and its OpenAPI file
documents `Wall-Removal: refuse` as that default. So `load` sends a new value, `strict`. Both modes are one comparison: a write is refused if some
condition of some wall hides a baseline and shows the new metadata. The baseline is the stored metadata under `strict`, and the new metadata plus
the omitted stored fields under `refuse`. Conditions count singly, because a second reason to hide a passage may be removed later.

**Shards know only the names of wall fields.** Before, each batch carried up to 8 KiB of conditions for each field, which every replica parsed,
and longer walls took a second path that parsed all walls for each request. Now a shard skips any put that changes a wall field, unless the
gateway has checked it against that very stored metadata. The gateway compiles each condition once. The cost is one read before a put, once any wall
exists. Sending the put first and reading only after a refusal would save it, but the refusal is a recorded outcome of the request's ID.

**A new wall stops only the requests that it concerns.** Every new wall used to fail all running writes, so two threads that created keys starved
a load. A request now remembers the replacements that it has accepted. After it has its ticket, it tests only those against the new walls. It also
fails if a wall uses a new field, which can happen only once for each field.

**The same file from another directory amends its document.** Otherwise that reload would create a second document without the later wall. The
file's source is looked up under every spelling of its path, about 25 point reads that do not grow with the corpus. A filter on `document_source`
was the other option, and was not built: each of 400 shards would parse thousands of values for each group of files.

**A sync stores its state in the documents.** A state file would be lost or shared wrongly between machines. Comparing texts in the gateway needs
no state, but converts and uploads every PDF each night, and would refuse a file every night once an update has walled its document.
Packing the two new digests into `document_source` as a list was rejected, because a delete by that value would match the whole load.

**Legacy walls are converted by the gateways.** A restore and an upgrade both leave keys with earlier value rules, and shards refuse reads during a
restore, so one background task serves both. It evaluates each condition under both rules on the distinct stored values. Only values within a
condition's intervals can differ from an absent field, so the time is a sum and not a product of walls and values. Adding the offending values to
the wall as exclusions would keep the key usable, but would also hide their equal spellings, and so give wrong counts without any message.

## Measurements

All on three busy cores. With 400 shards, alternately, 300 files took 0.54, 0.67 and 0.51 s, against 12.3, 12.0 and 11.3 s with 0.2.0. That includes
the gain from keeping a document on one shard, which was not measured by itself. With 9,000 keys that each deny 50 values, a put that keeps its wall
fields took 4 ms. One that drops a wall field took 57 ms (one run), because it is tested against each condition on that field. An index over all
conditions would have to be rebuilt or updated for each new key, and was not built.

## An edited file behind a later wall

A directory has one `--metadata`, so every sync refused an edited file that an update had walled, and the only flag that ended the refusal lifted the wall.

| Option | Outcome |
|---|---|
| Apply only the declared fields that have changed since the last load | Not built: after an update that opened a document, its next version would stay open although the source declares a wall. |
| Keep the stored wall in every load | Not built: a value that someone types for one file would be ignored silently. |
| Keep it for every line of a sync | Not built: a file that takes the name of a moved one would overwrite the only record of that move, and be hidden without a message. |
| **Keep it in the sync's last pass, where the gateway would otherwise refuse** | Chosen. The moves are complete by then. The gateway tests the result against the stored and the declared metadata, so it is behind the walls of both. |

A file that is renamed and edited while another takes its name still looks like an edit and a new file. The sync used to exit with 1 for the second, after it had loaded the first.

## Attachments

A wall on an e-mail's ID left its attachments visible. The manual advised a wall on `document_source` instead, which a rename lifted; that now counts as a wall on the ID.

| Option | Outcome |
|---|---|
| Let `document=X` match the IDs that start with `X/` | Not built: `lease` and `lease/annex` may be unrelated, and released walls would change. |
| Let every filter match the attachments | Not built: a count by document would disagree with its own filter, and a delete by ID would need all shards. |
| Refuse or expand a new wall that names an e-mail | Not built: a wall may precede the load, as the remedy for a moved file requires. |
| **An attachment declares its name, from which walls derive its e-mail's ID** | Chosen. It uses the attributes that only walls test, and changes no stored format. |

A privileged cover letter may have open attachments, so an update or a delete of the e-mail alone stays possible, with a confirmation. One by a single ID reads its
document first, and asks the other shards only if the digest counts several documents.
