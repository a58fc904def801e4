# Bug 62.1: a renumbered file left its wall

**Found by** an independent tester of the clients (a model).

**How it showed.** A contract with `access=restricted` was moved to the path of one with `access=open`. `load --documents` without `--metadata`
exited with 0, and a key with `--deny access=restricted` read the contract.

**Cause.** The copy check asked only whether the new passages would have each field of the copied document. A field that the amendment kept from
the replaced contract counted, although nobody had chosen its value for this one.

**Fix.** Each field that such an amendment keeps must have the same value in the copied document. That includes a field which the copied document
lacks, because it may satisfy an `allow`. The check covers all fields, since the gateway's list of wall fields has only those of `deny`, and a wall
may be created later.

Two cases are other contracts, and stay accepted: a file that shares only a template, and one that resembles its own document and keeps a passage
that the other document lacks. Without the second, adding the same clauses to two clients' similar contracts would be refused.

**Cost.** If two documents with different values get an identical new text, the second needs `--metadata`. No further data is read.

**Test.** `test_renumbered_file_does_not_keep_the_values_of_the_replaced_contract` and
`test_similar_contracts_of_two_clients_get_the_same_new_clauses` in `tests/cli/test_file_identity.py`.
