# Caveats that stay

Every caveat in the README, the docs and the command line's warnings was reread for a wrong result, a loss or a leak under default settings.
The first reading fixed the audit log's lost second and the dates that no range matched ([access-control.md](access-control.md),
[metadata-values.md](metadata-values.md)). The second, after format 3, updates and phrases, found the leak below.

## A put could remove a wall

`update --set client=acme` hid a passage from a key with `--deny client=acme`. Loading the original file again replaced the metadata, and
showed the passage to that key without any message. The manual even called a second load safe.

| Option | Verdict |
|---|---|
| Keep every field that a put omits, as an amendment does | Both releases promise that a put replaces a passage. Every program that drops a field would get wrong filter results. |
| Keep the fields that an update has set | Each record and backup needs a list of them, and a wall that an earlier put set is still lost. |
| Refuse a put that drops any field that a wall names | It also refuses puts of passages that nobody is walled from. |
| **Chosen:** refuse a put that omits the field by which a key's wall hides the stored passage | Clusters without walls, and puts that name the field, behave as before. |

The gateway logs the walls' negated conditions with the batch, and each replica decides at the write's log position, so a concurrent update
is covered. Conditions on fields that every put of the batch names are left out. `restore` sends `Wall-Removal: allow`, because a backup can
hold a passage from before and after an update that removed the field. So does the audit's client, whose puts draw their metadata at random.

The audit measured that design with 9,000 keys that deny 10 clients each. A put without `client` then logged every key's list, and took 399 ms and
990 ms of the three nodes' processor time, against 4 and 4 with the field (one run of 20 puts, on a busy machine). A field whose conditions exceed
8 KiB is now sent by name, and all its values count as hidden. Doing that for every field would refuse more puts of released programs. Asking the
shard for the stored values first would add a round trip to every put, and a condition against concurrent updates.

## What remains

| Caveat | Why it stays |
|---|---|
| A put drops omitted fields that hide nothing, including those of a wall whose key is created later | That is the released meaning of a put. `key create` warns if a `deny` matches no passage. |
| Damaged tables on two of a shard's three nodes can block the shard | A node whose database does not open, or whose copy of that shard is damaged, counts as a lost disk, and two are a majority. The third log may lack acknowledged writes, so the shard is left out, answers say so, and nothing is deleted. Damage in a different shard on each node recovers by itself (`test_cluster_recovers_from_a_damaged_table_on_every_node`). |
| A flipped bit in memory can hide a passage until the scrub finds it | Release `41f7d39` stated the same. A search skips most rows unread, so ruling it out needs every scan twice, or a checksum of all memory per search. ECC memory does that in hardware. |
| A power loss can drop the last audit lines of searches | Each search would wait for a disk. |
| A backup of `41f7d39` restores without keys | It does not record whether its cluster had any. Refusing a target without keys would break the released restore command. Such a target listens only on loopback unless it is `--insecure`, and `restore` says that it needs no key. |
| A restored key works although it was revoked after the backup | The backup cannot know of later changes. |
| `restore --merge` overwrites newer passages and their metadata | The flag asks for that. The default refuses a cluster with passages. |
| Without `--tls`, local users reach a loopback cluster's internal ports | The released default is plain HTTP. Encrypting only the internal links would add work to every search. |
| A gateway that is cut off with half of the nodes keeps its keys | It cannot tell that from a controller outage. The revocation fails instead of reporting success. |
| A write that is delayed before the gateway's machine looks new | Nothing in it has a trustworthy time. `If-Match` covers it. |
| Searches see an amendment or an update half done until its reply | The passages lie on many shards, and the promises are per ID. Atomicity needs a snapshot across shards for every search. |
| A phrase must lie within one passage | Every condition selects passages, and the splitter cuts a sentence only if it exceeds 2,000 bytes. |
| A write reveals that a hidden ID is in use | The alternatives are to overwrite the hidden passage, or to acknowledge a write that is dropped. |
| Erasure does not reach backups, audit logs, or the vocabulary of an active model of format 1 or 2 | Backups lie outside the cluster, and audit logs are evidence. A changed vocabulary is another space, so `erase` asks for an upgrade. The default format has no readable words. |
| systemd does not start a process whose volume failed to mount | It must not start on the empty mount point, and `Restart=` does not cover a failed dependency. `Upholds=` would retry, but would also undo `systemctl stop`. |
