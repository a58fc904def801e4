# Bug 905: concurrent `certificates revoke` commands lost revocations

## Found by

An independent tester (a model).

## How it showed

Eight concurrent commands exited with 0, and four of the certificates still worked. Concurrent first `certificates create` commands made several authorities.

## Cause

Both commands read and rewrote the authority's files without a lock.

## Fix

Both hold a lock on the authority's directory, and wait up to a minute for it.

## Cost

Commands on one authority run one at a time.

## Tests

`tests/security/test_concurrent_certificates.py`.
