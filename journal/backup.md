# How a backup reads a live shard

[backup-repository.md](backup-repository.md) covers the backups that the nodes write. This page is about exports.

A backup must hold every write that was acknowledged before it began, survive failovers, and restore into any
shard count.

| Option | Verdict |
|---|---|
| Copy RocksDB checkpoints | Tied to the shard count and the storage format, and needs a path on every node. Not built. |
| Page through a pinned snapshot | One point in time per shard, but a failover restarts the shard, and the pin holds back compaction. Not built. |
| Page by ID, without state | Resumable anywhere, but texts are stored by version, so every passage is a random read. Not built. |
| Page by version, without state | Chosen. Sequential, and versions are equal on all replicas. |

The catch is that an edit moves a passage to a new version. Stopping at the version where the backup began would
drop every passage that is edited before its page is read. So the export runs to the current end, and a passage
may occur twice; the restore applies lines in order. Each page takes a read fence, so a page from another replica
is never older than the one before. The export ends as long as it is faster than the shard's writes: 150,000
passages/s were measured, against a load rate of 66,000.

The files are ordinary passage files, so `restore` is a checksum pass followed by `load`. That decided gzip over
zstd. Compression runs on all cores, one gzip member per page. Pages of eight shards alternate in the files, so
that a restore into the same shard count does not write to one shard at a time.

With 5 million passages in one shard, a backup is limited by fetching one page at a time: on a busy machine the
node's export thread used about 40% of a core. Splitting a shard into version ranges would overlap the pages. It
was not built, because the restore takes more than twice as long, and it runs at the rate of `load`.

## One snapshot for each shard

Each page used to take a new view, so the command had to find and export again every document that changed meanwhile. That listed all IDs a
second time, doubled the audit log's growth, and could go on forever. With a document on one shard, one view for each shard is enough.

A pinned view lives on one replica. Continuing on another at a later position could divide a document, so the command starts that shard over.
One file for each shard would make that easy, but a restore would then write one shard at a time. The pages stay interleaved, and those of a
lost snapshot are cut out of the files at the end. The server chooses the snapshot's ID: with the client's, a retried first page could pin two
different states under one ID.

With 100,500 passages on four shards, a backup beside amendments took 0.4 s instead of 1.3 s, the same as an idle one. It added less than 1 byte
for each passage to the audit log instead of 48, because a line now names documents.
