# Bug 3.5: the first key left a gateway open, or had a secret that nobody knew

**Found by** an independent tester of client histories, and a design reviewer (both models).

**How it showed.** A partition began during the creation, which returned 200 while another gateway kept serving requests without a key. And a
paused controller committed a creation that had failed with a 503, which locked everybody out.

**Cause.** An error after the commit would have lost the secret, so the gateway ignored a missing quorum. It did lose the secret when the commit's
outcome was unknown. The controller measured a request's age from the time at which it read the socket.

**Fix.**

- A creation succeeds only after the same steps as a revocation.
- A change names the controller's period and a deadline on the controller's clock. Repeating it is harmless, so the gateway does after a lost reply.
- If the key may be stored, the 503 has its `secret`, and `key create` prints it.
- A reply can still be lost with its gateway or its connection. `docs/security.md` has the way back for that, and a test follows it.

**Cost.** A creation that cannot be confirmed takes 8 s or more to fail.

**Tests.** The first three of `tests/security/test_key_changes.py`.

## The temporary key of a restore

**Found by** an independent tester of the tools (a model). After an interrupted `restore`, its temporary admin key stayed active, so the last admin
key with a known secret could be revoked.

**Cause.** Only the process that had created the temporary key knew what it was.

**Fix.** Such a key is recognized by its name, `restore-` and 24 hexadecimal digits. It does not count as the last admin key, and every later run of
`restore` revokes it. The 8 digits of earlier releases could be a date in an operator's own key name, so the operator has to revoke those keys.

**Test.** `test_temporary_key_of_a_killed_restore_is_no_last_admin_key_and_is_revoked` in `tests/backup/test_unfinished_restore.py`.
