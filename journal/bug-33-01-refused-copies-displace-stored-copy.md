# Bug 33.1: from the ninth copy in one load on, a contract left its wall

**Found by** an independent tester of the fixes for documents (a model). The fix of [28.3](bug-28-03-copy-within-one-load.md) had caused it,
and no release has it.

**How it showed.** `merger.txt` was stored with `client=acme`, and one `load --documents` had 12 copies of it without that field. Copies 9 to 12
were stored, and a key that denies `acme` read them.

**Cause.** Every earlier line became a candidate, even one that would be refused. Those displaced the stored document from the 8 that are compared.

**Fix.** A line now becomes a candidate under the lock, once it is accepted, and with the ID that it really writes (`copy_table.h`). The best
stored matches are always compared. A first fix only ranked the stored documents once more without the request's lines. Refused copies could
then still displace an amendment in the same load.

**Cost.** Each line is ranked twice, the second time under the lock. This was not timed.

**Test.** `tests/cli/test_copies_in_one_load.py`.

**Kept on purpose.** A file is also compared with a text that an earlier file of the same load has replaced. Two loads would accept it. That text was behind
its wall when the load began, so the refusal stays.
