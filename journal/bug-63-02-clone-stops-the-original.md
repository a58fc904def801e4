# Bug 63.2: a declaration in a copy of the cluster stops the original (open)

**Found by** an independent tester of the core (a model).

**How it showed.** A test site ran on copies of etcd and of two running nodes, on the original's network. Its operator ran the `nodes remove --lost`
that its `status` printed. Shards of the original then stopped, and `status` offered no command. After
[bug 63.1](bug-63-01-clone-relays-into-the-original.md), it had printed one that named a node twice, and worked.

**Cause.** The copy's configurations have the address and the incarnation of the original's third node. That node accepts a newer configuration from
any peer of its cluster, and so leaves the original's epoch.

**Why it is open.** The copy has the original's ID and certificates, so two processes run under each name, which X5 excludes from the promises. The
third node gets the same messages when the controllers have moved and its two peers have been replaced, and must then follow them. The check of
bug 63.1 on replication messages would keep it from learning of that failover from its peers, so it was not built. The manual now says to run such a copy on
another network.

**Test.** `test_declaration_in_a_clone_of_running_nodes_does_not_stop_the_original` is expected to fail. It waits for the original to adopt
the copy's epoch, because in some runs the shards recover from that.
