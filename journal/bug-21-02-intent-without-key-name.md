# Bug 21.2: the intent of a key's creation did not name the key

**Found by** a developer's review of the code (a model), from a tester's lead.

**How it showed.** Only the outcome's line described a created or imported key. A gateway that stopped before it would leave a key that no line names.

**Cause.** The router records the intent of an administrator's command before its body is parsed.

**Fix.** Both routes sync a second intent with `created_key` or `imported_keys` before they commit. The intents of other commands still hold only
their method and path.

**Cost.** One more line and sync for each creation or import.

**Test.** `test_intent_names_a_new_key` in `tests/security/test_audit_log.py`.
