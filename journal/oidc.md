# OpenID Connect

## Problem

A firm has its people and groups in an identity provider. Keys for 9,000 of them go stale, and the audit log should name users.

## Decisions

**cjose verifies signatures.** Debian's libjwt 1.10 cannot read a JWK, and rhonabwy would add GnuTLS beside OpenSSL. The gateway checks the algorithm itself before the
library sees the token. Verified tokens are cached by their hash until they expire or the keys change.

**The tests run Glewlwyd,** which Debian packages and which needs only SQLite. Its real login page is driven in Chromium. Tokens with claims that it would never issue are signed by the
tests with the provider's key.

**Every user reads, and nothing more.** A role claim in the token was rejected, because at many providers an application's owner can set claims. No default access would make the two required
options useless alone.

**A token of an unknown key waits for one fetch.** Refusing it would fail the first requests after each rotation. Its body is read before it is verified, so that is limited to 64 KiB.

**A token without its groups is refused** if it says that they overflowed, since a wall that denies a group would miss it.

**The browser redeems the code at the provider.** A route on the gateway would avoid CORS, but would be the only one to read a body without credentials.

## Not built

Refresh tokens in the dashboard, several issuers, a rate limit for users, and storing the provider's keys so that a gateway can start while it is down.
