# Bug 3.7: a default `cluster up` could be used without a key

**Found by** an independent tester of the tools (a model).

**How it showed.** Without any secret, a local user started a node that received replicas, read the walls with `etcdctl`, and stored an admin
key of their own. One request with a browser's cross-site headers emptied etcd.

**Cause.** Only `--tls` gave the internal ports any authentication, and it also changed the API's URL.

**Fix.** Every local cluster uses mutual TLS for RPC and for both ports of etcd. The new `--plain-http` keeps the API and the metrics on plain
HTTP, on loopback only, so the README's commands are unchanged. `cluster up --insecure` is the way out for tools that need the open ports.
etcd's passwords were not chosen, because they cover neither its peer port nor RPC. Unix sockets would have changed every address.

etcd stores its members' peer URLs, so flags alone cannot move an existing cluster to TLS. `cluster up` updates and restarts one member after
another, and records the remaining ones in `cluster.json`.

**Cost.** Internal traffic of a local cluster is encrypted, and `cluster.json` has version 2. The metrics ports of nodes and controllers stay
readable for local users. No real browser was tried.

**Tests.** The first two of `tests/operations/test_local_cluster_safety.py`. The first failed before the fix, and the second uses a new flag.
