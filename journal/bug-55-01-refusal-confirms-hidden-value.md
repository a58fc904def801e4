# Bug 55.1: a refusal confirmed a hidden value

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** An update that set `client=acme, deal=merger` was interrupted. A key with `deny client=acme` then got a 409 for setting
`deal=lease` on that document, and a 200 for `deal=merger`.

**Cause.** The check of [51.1](bug-51-01-change-splits-partly-updated-document.md) asked whether the update would change the other passages, including hidden ones.

**Fix.** A hidden passage always counts as changed. Ignoring hidden passages would let a walled key cut the document in two.

**Cost.** Such a key cannot change the document until the update is complete.

**Still open.** The 409, and the 503 of a read, show that the document has hidden passages. A 200 would instead present a part of a contract as the
whole, so the read was left as it is. `test_walled_read_ignores_the_hidden_part_of_an_update` is expected to fail.

**Failed attempt.** A build ignored hidden passages in both checks. It was run on contracts of 3,000 passages, and removed both signals, but broke two other promises:

- After an interrupted update that lifted a wall, the key's read succeeded with only 764 passages visible, as if they were the contract.
- After one that raised a wall, the key's delete of the document removed 2,492 passages. An admin then read the other 508 with a 200, which is bug 51.1.

A delete by that key can be refused, delete hidden passages, cut the contract, or leave matches that the key still lists. Of these, only the two
deletes show the key nothing, and both lose data. A 404 for the read would show as much as the 503, because lists and searches still return the visible passages.

Without the attempt, the same runs showed how little the key learns. Its 503 has the same text as after an interrupted delete without any hidden passage. The 409 needs a write key,
which also gets the documented 403 for deleting a single passage of that document.

**Test.** `test_refusal_of_a_walled_key_does_not_depend_on_hidden_values` in `tests/api/test_filter_marks.py`.
