# Bug 3.1: a key exposed a hidden contract by adding a passage to it

**Found by** an independent tester of the gateway (a model).

**How it showed.** A key with `allow office=paris` put `merger.txt#999` with that field. After the administrator's next load of the unchanged file, the
key could read the whole contract. Sharing one clause, or hiding one with `office=null`, had the same effect.

**Causes.** An amendment gave all new passages each field that any stored passage had. And a put checked the wall only against the passage that it
replaced.

**Fix.** A field that is absent or null in some passages, and set in others, is a difference, so the amendment gets a 409 unless it names the field.
The same holds for a put that arrives during the amendment. Before a key with a wall puts or deletes `ID#N`, the gateway reads that document, and
refuses if any of it is hidden. That read takes no lock, and the first rule covers a passage that gets past it.

Refusing only for fields that an existing wall allows by would have kept more programs working. It was rejected, because a key that is created
later would see the contract, and because filters would still find clauses under a value that nobody gave them.

**Cost.** After a put that drops a document's fields, or an update that failed halfway, an amendment has to name those fields. A walled key's write of
`ID#N` reads from every shard, and fails if one is unavailable.

**Test.** `tests/security/test_hidden_documents.py`, and `test_amendment_must_name_a_field_in_which_the_stored_passages_differ` in
`tests/api/test_documents.py`.
