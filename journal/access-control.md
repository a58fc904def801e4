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
- **Only searches skip the sync of their audit line.** Lines were synced once a second, so a power loss could hide who had changed a passage or
  a key. Responses now wait for a shared sync, which took a get's median from 1.5 to 1.6 ms to 2.0 to 2.9 ms in three pairs of runs. A busy disk
  would put searches beyond their objective, so their sync follows within 20 ms instead; their median did not change measurably.

## Handshake storms

The first overhead benchmark collapsed: at 2,000 searches/s offered, the secured cluster gave about 300 full answers/s, with
90% of the gateway's time in libcrypto. An open-loop client opens a connection for each request that finds none idle,
handshakes run on the event loop, and their delay makes more requests find none idle.

| Change, each on top of the last | Result |
|---|---|
| The server accepts one connection per 4 ms | Recovers within 8 s at 2,000/s. Still about 360 answers/s at 4,000/s. |
| The client runs at most 4 handshakes, and a request takes the first idle connection | 69% full at 4,000/s |
| The accept interval is three times the loop's processor time since the last accept, up to 40 ms | All full at 2,000/s, in three runs. Not repeated at 4,000/s. |

The wrong guess was that a handshake costs 1 ms. The test machine's OpenSSL configuration prefers P-384, which takes 6 ms.
Forcing X25519 was rejected, because the choice of groups is the administrator's policy. A separate handshake thread would
keep handshakes off the loop altogether, and is the next step if connection rates matter.

## The cost at 7ca3e93

Six alternating runs took 962, 961, 955, 992, 849 and 989 µs an answer without security, and 1,024, 995, 1,039, 914, 1,046 and
1,036 µs with it. The medians differ by 7%, against 3% in three earlier runs; the first three pairs ran beside other benchmarks.
The secured p99 per second was 397 and 101 ms while connections opened, and then 6 to 16 ms in nine of ten seconds and 40 ms in one.
