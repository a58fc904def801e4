# Bug 3.11: an expired member certificate stayed an admin key

**Found by** an independent tester who tried other products' published failures (a model), and again by an independent reviewer of the design (a model).

**How it showed.** A client connected while its member certificate was valid. After the expiry, `GET /v1/keys` still got a 200 on that
connection, and on new ones that resumed its TLS session. Each resumption issued a new ticket.

**Cause.** OpenSSL checks the validity period only in a full handshake, and the gateway trusted the stored result for the life of the session.

**Fix.** A stream notes the earliest expiry in its peer's verified chain, and every read fails after that time. That is one place for HTTP,
RPC, the metrics ports and etcd, in both directions. Session resumption is off, because a resumed session has no chain from which to take
the authority's expiry.

**Cost.** Every TLS connection takes a full handshake. A cluster whose certificates expire stops at that moment, and not at its next
reconnection. The alert for expiring certificates warns before that.

**Test.** `tests/security/test_certificate_expiry.py`, for an open connection and for a resumed session. Both failed before the fix.
