# Statements of the manual that contradicted each other

A reviewer of the promises (a model) listed 32 pairs of statements in `183e2a3` that could not both be true. Where the system broke the stronger
one, that was a bug. The README's known issues have those that are open.

| Pair | Subject | Outcome |
|---|---|---|
| Z1 to Z3 | Repeated document writes, updates and deletes | Bug 1.3 |
| Z4 | A restore of etcd together with a lost disk or a wrong clock | Bugs 1.8 and 1.20 |
| Z5 | Wrong answers after a flipped bit or outdated disks | Bugs 1.18 and 1.21 |
| Z6 | A replica answers while it builds its index | It does so only once all its vectors are verified, so the answer is exact. The manual used "verified" both for that and for the displayed state, which also needs the index. Refusing would only make exact answers partial. Such a replica is now shown as `indexing`, which `test_replica_that_answers_while_it_builds_its_index_is_shown_as_indexing` checks. |
| Z7 | Load causes partial answers | Bug 4.10. A shard whose replicas all still build their index is unverified or under repair, so P3 leaves it out. |
| Z8 | An acknowledged write on a replica that is slow to index | The timeout only makes the write visible on the others. The acknowledgement waits for the slow replica or its eviction, as `ScanFence.visibility_timeout_acknowledges_no_write_that_an_in_sync_member_has_not_indexed` shows. A drifted replica answers no search without the write, so P4 holds. The overview of the architecture said "searchable", which cannot hold while a drift stops no write. That statement is corrected, and `test_drifted_replica_takes_a_write_and_gives_no_full_answer_without_it` checks what holds. |
| Z9 | A restarted node without a controller | Bug 4.2 |
| Z10 | One lost disk can need an operator | Bug 4.20. The promise stands, and the README lists the bug. |
| Z11 | A get waits for a failover | The stronger statement holds: with both controllers and one of three nodes killed, eight gets succeeded. The API's page was outdated. |
| Z12 | A revoked key on a paused gateway, or after a restore | Bug 3.18. A backup cannot know of a later revocation. |
| Z13 | Requests without a key | P8 omitted two documented credentials: a member certificate, and none in a cluster that has neither TLS nor a key. Promises A1 and A5 state both. |
| Z14 | Disclosures without an audit line | Bugs 3.12 and 3.13. The last 20 ms of searches before a power loss, and repeated polls, are stated limits. |
| Z15 | Needless refusals of puts | Bug 5.13. A put that names another value changes the wall on purpose. |
| Z16 | Words of passages in etcd | Bug 3.9 |
| Z17 | An erasure that cannot finish | Bug 3.9. It waits instead of succeeding, because it would otherwise destroy the only copy of other passages. |
| Z18 | Released programs and data | Bugs 3.19 and 5.13 |
| Z19 | A rolling upgrade in the package's script | The script points to the changelog's steps. |
| Z20, Z26 | Writes and repairs displace searches | Part of the missed objective, and listed with it |
| Z21 | A range in `allow` skips unreadable dates | An error would name a passage that the key may not see. Promise S8 states that exception. |
| Z22 | Groups and equality of dates | Bug 2.6. Of eight spellings of two days, those that equal only their own text formed groups of their own. |
| Z23 | Loading the output of `list` | Bug 2.7 |
| Z24 | Phrase counts miss contracts | Bug 2.15 |
| Z25 | The status of a write to a missing or hidden passage | The table of statuses names both exceptions. Released clients rely on them. |
| Z27, Z28 | Anchors and tags differ from the brief's wording | Both give what the brief asks for. Comparing with the reference model also finds a majority that drifts alike. |
| Z29, Z30 | The README's rate and instruction set | Corrected to what was measured |
| Z31 | The median under overload | 40 ms is the limiter's aim. The measured medians are higher, which is part of the missed objective. |
| Z32 | Racks | Only the first placement alternates. Placement by rack would be a new feature, so the manual states the limit. |
