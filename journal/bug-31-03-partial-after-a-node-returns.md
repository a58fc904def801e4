# Bug 31.3: the first search after a node's return was partial

**Found by** the setup of a tester's script (a model), twice, directly after `cluster up` had returned.

**How it showed.** With one replica a shard: kill a node, search, run `cluster up`, and search again through the same gateway. The second search left
out the node's shards as `unreachable` in 23 of 24 rounds.

**Cause.** A gateway remembers a failed connection until the node's next message, however old it is. As soon as a request to that node was open,
the node counted as down, and the search stopped waiting for the reply that would have cleared it.

**Fix.** A failure that is over 100 ms old counts only once a later request has had no reply for 100 ms, or if the controller reports the shard as
unavailable too.

**Cost.** Without a controller, the first search after a pause waits up to 100 ms longer for a node that does not answer. A search can still be
partial within 100 ms of a failed connection.

**Test.** `test_first_search_after_the_return_of_a_node_is_full` in `tests/search/test_healthy_shards.py`.
