# Caveats that stay

Every caveat in the docs was reread for a wrong result, a loss or a leak under default settings. The audit log's lost second and the dates that no
range matched were fixed ([access-control.md](access-control.md), [metadata-values.md](metadata-values.md)). These remain.

| Caveat | Why it stays |
|---|---|
| A flipped bit in memory can hide a passage until the scrub finds it | Release `41f7d39` stated the same. A search skips most rows unread, so ruling it out needs every scan twice, or a checksum of all memory per search. ECC memory does that in hardware. |
| A power loss can drop the last audit lines of searches | Each search would wait for a disk. |
| A backup of `41f7d39` restores without keys | It does not record whether its cluster had any. Refusing a target without keys would break the released restore command. Such a target listens only on loopback unless it is `--insecure`, and `restore` says that it needs no key. |
| A restored key works although it was revoked after the backup | The backup cannot know of later changes. |
| `01/03/2024` and `11:00 CET` are text | The order of day and month is unknown, and zone abbreviations are not unique. A guess would match wrong passages. `load` warns. |
| Without `--tls`, local users reach a loopback cluster's internal ports | The released default is plain HTTP. Encrypting only the internal links would add work to every search. |
| A gateway that is cut off with half of the nodes keeps its keys | It cannot tell that from a controller outage. The revocation fails instead of reporting success. |
| A write that is delayed before the gateway's machine looks new | Nothing in it has a trustworthy time. `If-Match` covers it. |
| Searches see both versions of a document during its amendment | Its passages lie on many shards, and the promises are per ID. Atomicity needs a snapshot across shards for every search. |
| A write reveals that a hidden ID is in use | The alternatives are to overwrite the hidden passage, or to acknowledge a write that is dropped. |
| Erasure does not reach backups and audit logs | Backups lie outside the cluster, and audit logs are evidence. |
