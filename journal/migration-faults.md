# An independent test of the migration

The tester had not written the migration. Real binaries of the releases wrote five shards of contract passages on four nodes, with a walled key. Their replies
to 74 requests were recorded: searches with collapse, re-ranking, filters and cursors, counts with groups, lists, gets and document reads. Two readers then compared
each full answer of the new binary with those, while a writer sent deletes and puts. One fault was injected in each run, once `status` showed a chosen stage.

## Faults without a find

A node that was empty, had its old disk, or stayed on it throughout; pauses of a node, a gateway and the controller; a gateway that slept through the migration;
etcd from before or during it; all directories rolled back; only the nodes rolled back, whereupon the shards wait; a drain, a drift, an erasure and a model upgrade.
Stale entity tags got a 412, and a restore that 0.2.0 had left unfinished was refused to readers and could be resumed.
A stage of this small cluster lasts well under a second, so some faults struck a stage late. Only a document's `digest` changed, which makes a reader start again.

## Finds

**A phrase across two passages was missed until the switch.** `excludes` counted 9 passages instead of 8.

| Option | Verdict |
|---|---|
| Match within passages only, as 0.2.0 did | A full answer would contradict the manual, and change at the switch. |
| Fetch successors from other shards | A second matcher, for the minutes of one upgrade |
| **Refuse several words and `/N` under the legacy map** | Chosen. Single words, and clusters of one shard, are unaffected. |

**Stored texts lost their matches around page labels.** 0.2.0 skipped `Page 3` when it read a text, and recorded no margin for a put. Of 4,000 generated
texts, 0.2.0 matched 1,302, and the new binary missed 1,085 of those. Adding margins during the migration would change text hashes, and would not reach
restored backups. The tokenizer therefore skips the same 13 labels again, and joins a hyphenated word across an optional symbol. It now misses none, and matches 405 more:
the samples were labels with a no-break space, and others follow a soft hyphen. The cost of that scan for line breaks was not measured.

**One lost text stopped the migration for good.** The copy failed on it, the remedy for a lost text is to write or delete its passage, all writes were refused,
and the earlier release could no longer open the data. Dropping the passage automatically would end the chance to put the file back, so a `DELETE` of just such a
passage now becomes a migration step. A passage that stays needs its text in the sweep if it has no digest, so the copy reads those too.

## Left open

- A phrase down a column of flattened text, which 0.2.0 guessed. It would need a reading for each column in the token graph and in the index.
- 0.2.0 could resume a phrase at each line of a recorded margin. A margin is now skipped as a whole.
- If a text is damaged after its copy was sent and before that progress is logged, deleting the passage leaves the copy behind. The census then normally
  blocks the migration, and shows the copy if no other passage leaves that shard. A text that is damaged during a repeated copy cannot be deleted. The step should
  first delete the copy on its destination. Neither case was reproduced, and the migration's simulation does not have the step.
- Creating a key with a wall took 10 s during a blocked migration. Its barriers are writes, which the frozen shards presumably refuse until the timeout.
