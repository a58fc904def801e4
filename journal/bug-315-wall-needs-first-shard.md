# No wall could be stored without shard 0

**Found by** an independent tester (a model).

**How it showed.** With shard 0 down, each new wall got a 503, while searches went on showing the other shards.

**Cause.** A wall read the schema only from shard 0. The check for unknown fields also failed without any one shard, even after another had a match.

**Fix.** After 1 s without a reply from shard 0, the gateway asks up to 8 other shards. A declaration commits only once every shard names it as pending,
so a copy without a pending declaration is current. The cached schema was rejected, because it may be older. One match now settles the check for
unknown fields.

**Cost.** While shard 0 is down and a declaration is pending, a wall still gets a 503.

**Tests.** `test_wall_is_stored_while_shard_0_is_down` in `tests/security/test_walls_and_declarations.py`.
