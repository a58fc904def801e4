# Revoking a certificate

**Problem.** A member certificate is an admin key and opens every internal port. After one leaked, the only remedy was a new authority, with new certificates
and a stop of every process.

| Option | Verdict |
|---|---|
| A deny list in the replicated key table | Rejected. It does not reach etcd, and a thief who is a member could keep a process from learning it. |
| A separate admin certificate | Rejected. The internal ports give a member everything that the HTTP API does, so it would protect nothing. |
| Short lifetimes | Rejected. They need an online authority, and a restart for each renewal. |
| **An X.509 revocation list in each TLS directory** | Chosen. etcd reads the same file, and it is distributed like the certificates. |

OpenSSL's own check of such lists was not used. It needs the key usage `cRLSign`, which existing authorities lack, it runs only during a handshake, and it
refuses everyone once the list expires. Instead each connection holds a flag for its peer's certificate, which every read and write loads.

The authority keeps a copy of each certificate, because the original is often gone with its machine.

**Limits.** A revocation holds on a machine only once the file has arrived there, which the gauge `driftless_revoked_certificates` shows. etcd checks only new
connections.

**Tests.** `tests/security/test_certificate_revocation.py`. Version 0.2.0 has no such command.
