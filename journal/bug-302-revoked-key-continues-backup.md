# A revoked key completed its backup

**Found by** an independent tester (a model).

**How it showed.** An admin key was revoked while its repository backup ran. All 300,000 passages were copied afterwards, and the backup succeeded.

**Cause.** The gateway checked the key only at the start of each step of 10 s, and the nodes never did.

**Fix.** Each operation on the repository checks the key first, on the gateway and on the nodes. That covers backups, prunes, verifications and restores
with one rule. A check of only the final reply was rejected, because the copy would still be complete and usable. A node uses its own table of keys,
which may lag if it is cut off. It then ends its upload after 30 s without a request, and no manifest is stored.

**Cost.** A step fails with a 503 when its gateway loses the key lease, and the command repeats it. Before cluster version 2, the nodes finish their
running uploads.

**Tests.** `tests/backup/test_revoked_key.py`.
