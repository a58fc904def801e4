# Online shard splits

[docs/internals/splits.md](../docs/internals/splits.md) has the protocol that is built. This entry has the options and the evidence.

## Problem

A cluster kept the shard count of its creation. A shard's size bounds the time of a restart, a move and a backup, and a group needs at least one shard, so ten times
the data needs more shards. Answers must stay full and exact, and no write may stall for over 1 s.

## Options

None of the rejected options was built.

| Question | Option | Verdict |
|---|---|---|
| Who keeps the keys? | The parent keeps one half, and hides and deletes the other | It copies half as much, and IDs stay dense. But a gateway with an old map gets a silently incomplete reply, unless each of a dozen kinds of read checks a generation, and the store's readers hide rows too. |
| | **Two new shards, and the parent ends** | Chosen. An ID always stands for the same keys, so a stale reader gets an error. Both maps can be served at once without hiding anything. |
| How do the children get the data? | Each replica forks its store at one log position | Too slow for 1 s at 5 million passages, unless it is prepared, which is a second replication protocol. |
| | The children replay the parent's log | Conditions, walls and changes by filter are decided on the whole shard, and versions are counted there. It needs full clones, and a log that is never trimmed. |
| | **Each child's primary logs the difference to the parent's replica on its node** | Chosen. No new RPC, and nothing to recover: a new primary compares again. The children embed each text and check it against the logged digest, as for any write. |
| What is the map? | Any set of ranges, with allocated IDs | A restored etcd could give one ID to two ranges, and two maps need not be comparable. |
| | **Shards split in the order of their IDs, and the children of S are B + 2S and B + 2S + 1** | Chosen. The map is three counters, and two maps merge by their maxima. A hot shard cannot be split out of turn, which hashing makes unnecessary. |
| A failed cutover | Unseal the parent | Every stage would need an attempt number, also against a restored etcd. |
| | **Stages only rise** | Chosen. The children are on the parent's nodes, so whatever stops them stops the parent too. |
| Changes by filter | Copy the running ones | Their counts and the IDs for the audit log would have to be divided. |
| | **The seal waits for them** | Chosen. Only finished records are inherited, and the lower child keeps their counts. |
| Floors and the schema | Move them to a child | A second handover, of the one state that every search reads. |
| | **Shard 0 stays, without passages** | Chosen. |
