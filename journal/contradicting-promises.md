# Statements of the manual that contradicted each other

## In 0.1.2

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

## In 0.3.0

Two reviewers (models) listed 27 pairs in `069f0b13`: Q1 to Q13 on data and searches, and 1 to 14 on operation and security. A model checked each against the manual and the code of `8841b4e5`.
"Run" means that it also sent the requests to a cluster of that build.

| Pair | Subject | Outcome |
|---|---|---|
| Q1, 8 | Other requests crowd out searches | P16 stands, and the product falls short. Loads, bursts and updates are bugs 803 and 1005. Floods had no row, and are bug 1150. |
| Q2 | A slow shard is left out | Both cases concern a shard without a verified majority, which P3 leaves out as unverified or under repair. The pages now say so. |
| Q3 | A 409 after a partly applied change | An attempt that has changed anything gets a 503 (`change_attempt.cpp`). The 409 goes to a later retry, which has changed nothing. P6 and the table of statuses now tell the two apart. |
| Q4 | A keyed retry undoes a later change | A line is applied at most once, and one that never applied takes effect at the retry, as P12 said. The API's page and the fault model now agree with it. |
| Q5 | Our clients send a key | The TypeScript example does since [bug 702](bug-702-changes-without-a-key.md). The fault model names the three clients. |
| Q6 | A change by filter ends after a timeout | It does on each shard where it has started, which P7 now says. The refused starts that left one half done were bugs 112, 960 and 998. |
| Q7 | Phrases in columns of old data | Fixed as [bug 611](bug-611-phrases-in-plain-text.md). |
| Q8 | The readers drop no word | Charts, embedded files and `LISTNUM` are read since bugs 607 and 615. Hidden and deleted text is no part of the contract. The product falls short for PDFs: split words and sticky notes had no row, and are now listed with bug 606. Reversed ligatures are bug 1050. |
| Q9 | A wall on an e-mail's ID | It covers the attachments. The other sentence was already gone. |
| Q10 | The field `document` | Walls test the ID and the stored value since [bug 304](bug-304-wall-on-document-id.md). The NFD form of an ID does not match it (run), so the page on types was corrected. |
| Q11 | An unknown field, for a key with a wall | Its count succeeds, and its delete gets a 400 that `confirm` overrides. An admin's delete gets the 400 also with `confirm` (run). The page on types now has both. |
| Q12 | The exceptions to "never wrong" | The first paragraph of the guarantees now names [the fault model's limits](fault-model-limits.md) too. |
| Q13 | Every write gives a new version | An equal put or document line does, and an update that changes nothing does not (run). The concepts now say so. |
| 1 | A revoked key on a frozen gateway | [Bug 3.18](bug-3-18-key-lease-clocks.md) has the limit. The page on security and the changelog of 0.3.0 now name it. |
| 2 | A default write lifts a wall | Fixed as [bug 306](bug-306-unsafe-defaults-of-walls.md). A put with `null` and an update both get a 409 (run). |
| 3 | Audit lines before a disclosure, and without keys | Searches respond before their sync, which is [bug 319](bug-319-audit-erasure-and-etcd-connections.md), and the general sentence now points to that. A signed-in user is logged on any cluster. |
| 4 | A lost zone at the end of a move | The stronger statement holds since the [shared vote](zones-and-groups.md#four-voters), which `shared_vote_test.cpp` checks. The exception was outdated. |
| 5 | Full answers during a split | They need a gateway that reaches a controller, which the page on operations now says. Any other answer is marked as partial. |
| 6 | Room for a model upgrade | Settled by [bug 203](bug-203-upgrade-without-room.md): the sizing names the larger nodes, and an upgrade that does not fit is refused. |
| 7 | When a shard is left out | "Healthy" meant none of the four states of a partial answer. The page on scaling now lists them. |
| 9 | A prune fails a running backup | That backup fails, as P9 allows, and no complete one is damaged. P9 now links to the case. |
| 10 | A backup restores by itself | It does. The later walls and revocations only hide more, and come from the latest backup, which no prune removes. If that is damaged, the restore needs consent ([bug 407](bug-407-damaged-later-manifest.md)). |
| 11 | The walls in an export | They are lines of `api-keys.ndjson` (run), which the format now says. |
| 12 | Old data gives the same answers | The valid keys that a restore refused were [bug 403](bug-403-verified-backup-is-unrestorable.md). Phrases and filters change only on purpose, with an upgrade step, which P17 now says. Bugs 111, 119 and 902 list what old data still lacks. |
| 13 | A refused write is logged | No request can read that text, and the next erasure removes it. P6 now says so. |
| 14 | `/readyz` and the metrics certificate | The metrics port needs a certificate for any request, and the API's port serves `/readyz` without one. The table of certificates now has that. |
