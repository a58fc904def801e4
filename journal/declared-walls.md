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

## What stays open

A renamed file under `--sync` is a new document with its declared metadata, so a wall that rests on a later update does not follow it.
