# Fitting into other infrastructure

## A certificate for metrics only

etcd trusts the same authority as the members, and knows nothing of our roles. A role in the subject would have kept the
certificate out of RPC, but let it write an admin key into etcd. A second authority would need a new file on every machine.
The certificate therefore has a private extended key usage and no `clientAuth`. OpenSSL and Go refuse it by default, and only
the two HTTP listeners make an exception. Prometheus 2.42 presents it regardless of its usage.

## DNS

Asio resolves all names of an event loop on one thread, so retries for one slow name queued before every other. c-ares would
bypass the system's name service modules, and a fixed pool fills up with enough dead names. Each name now gets one thread
while its lookup runs, which concurrent connections share. Literal addresses take no thread.

## etcd's authentication

The JSON gateway takes no user from a certificate, and with authentication enabled it refuses any certificate that has a
common name. Member certificates now use the organization field, and the controller logs in with a password. The first
version logged in after "user name is empty", and never did under TLS: there etcd 3.4.23 answers "permission denied".

## The drift alert

A standby reports 0 alarms, so after an outage the stored total looked like an increase. The rule now reads only the active
controller, and compares with its last value before the outage, so that a drift during the outage still fires.

## The dashboard's coverage

A probe search would show what searches get, but each open tab would scan the fleet and write queries into the audit log
that nobody typed. The controller reports `searchable` from the read fence's own condition instead. The latency panel adds
the gateway's count of searches that were not full, which covers a gateway that is cut off from healthy nodes.
