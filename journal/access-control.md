# Distributing API keys

## Problem

A revocation has to take effect within 5 s, and a healthy cluster has to keep serving while etcd and the controllers are
down. A gateway that hears nothing from a controller cannot tell these two cases apart. A firm may have one key per
lawyer, so about 9,000.

## Options

| Option | Revocation on a cut-off gateway | Serves without controllers | Cost |
|---|---|---|---|
| Ask etcd on each request | Yes | No | A quorum read per query |
| Keys in the cluster settings that every member gets | No | Yes | About 2 MB to each of 400 nodes per change (estimated) |
| A lease from the controller | Yes | No: 5 s after they stop | None |
| Poll the controller for deltas, and gossip only the revision (chosen) | Yes, if it reaches any process that has heard of it | Yes | 4 small calls per gateway per 250 ms |

Only the last was built; the others fail a requirement by construction. A gateway that sees a newer revision and cannot
fetch it refuses all keys. The case that remains, a gateway cut off together with its nodes, cannot be closed without
giving up service during a controller outage, so the reply to a revocation names the gateways that did not confirm.

## Other decisions

- **The first key.** A secret in a flag or a file needs its own distribution. A member certificate already gives full
  access through the RPC ports, so it also counts as an admin key.
- **Versions leak counts.** A version is a per-shard write counter, so one put would tell a restricted key how many
  passages the shard has seen. A secret offset per ID would still reveal the writes between two of its own. Such keys get
  `null`.
- **Audit lines are written before the response**, with one `write` call. A background queue would lose lines in a crash
  and would need a policy for a full queue. Rotation by size was rejected because it deletes evidence.
