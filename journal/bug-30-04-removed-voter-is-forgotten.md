# Bug 30.4: a restarted gateway waited for a removed node, and no key could be revoked

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model).

**How it showed.** Half of the key voters died and were replaced while no gateway ran. The operator removed one, and the gateway restarted
before the voters had changed. Every revocation then got a 503, although all remaining nodes were running.

**Cause.** The old voters are dropped once a majority of them has answered or is removed. A gateway knew of a removal only if it had seen the
node disappear from its own view, and kept that in memory.

**Fix.** The cluster's record already has the names of the removed nodes, and the view now carries them to the gateways.

**Cost.** A gateway's `view` holds up to 1,000 more names. The statement that a node has stopped for good now lasts as long as etcd's record
of it, as that of a lost disk does.

**Test.** `test_restarted_gateway_knows_that_a_former_voter_is_removed` in `tests/security/test_key_quorums.py`.
