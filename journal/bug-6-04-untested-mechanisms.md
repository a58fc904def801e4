# Bug 6.4: three safety mechanisms have no test

**Found by** a review of the tests (a model). **Open, and not attempted.**

No test fails without the second listing in `gateway/documents/target_traversal.cpp`, or without the sync of a sealed write-ahead log in
`storage/tables/rocksdb_options.cpp`. No test checks an erasure across a power loss.
