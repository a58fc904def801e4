# Bug 318: an earlier key saw new attachments, and a second subject passed a wall

**Found by** two independent testers (models), each once. The tests below reproduce both triggers on the unfixed build.

**How it showed.** After an upgrade, an earlier key with `allow document=mail.eml` read a passage of the document `mail.eml/bid.pdf` that had `document_attachment=bid.pdf`.
A token with `sub=bob@example.com` and `uid=00u4f7` passed `deny user:00u4f7`.

**Cause.** Since 0.3.0, a wall tests an attachment by the ID of its e-mail too. The conversion of earlier walls tests each field alone, so it never saw that pair.
A user had only the principal of the token's subject.

**Fix.** A node adds `document_attachment` to the values of `document`, so the conversion disables such a key, like any other that would see more.
A token's `uid`, `oid`, `preferred_username` and `email` become aliases, which only `deny` tests.

| Rejected unbuilt | Reason |
|---|---|
| Count only the attachments that `load` has stored | Existing walls would show the attachments that other programs have written. |
| Let aliases satisfy `allow_only` | Existing walls would show more, and some providers let users choose those claims. |
| An option that names the subject's claim | Okta's ID token has no `uid`, and the default would stay unsafe. |

**What remains.** A key that 0.3.0 has converted has the same record as one that 0.3.0 created, which must see attachments, so no rule can disable only the first.
A token that carries none of a person's other names cannot be linked to them, so the manual says which name to deny. A node of 0.3.0 ignores aliases, so until the finalization
a token that a wall denies only by an alias gets a 401, which `test_token_without_groups_or_with_an_alias_is_refused_until_every_node_can_deny_it` shows.

**Cost.** Up to four more principals in a user's requests to the nodes. A user whose alias equals another person's denied subject is denied too.

**Tests.** `test_legacy_key_sees_no_passage_that_now_counts_as_an_attachment`, and `test_deny_knows_the_other_names_of_a_user_and_allow_only_does_not`.

`test_key_converted_by_the_previous_release_sees_no_attachment` shows what remains. It needs the binary of 0.3.0 too, and is expected to fail. It passes without the field `document_attachment`.
