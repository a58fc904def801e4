# A token without groups passed a wall that denies a group

**Found by** an independent tester (a model).

**How it showed.** A denied user signed in without the scope of the groups claim, as the dashboard does by default, and read the walled passage. So did a token
with a nested claim, or with Entra's marker for too many groups under another name than `--oidc-groups-claim`.

**Cause.** An absent claim counted as an empty list.

**Fix.** Such a token gets the principal `group:`, which nobody can name, and which each wall that denies a group denies. Nodes of 0.3.0 would ignore
it, so at cluster version 1 the gateway refuses the token while such a wall exists. Refusing it always was rejected, because a provider may omit an
empty claim, and those users would lose all access. Entra's marker counts whenever the configured claim is absent.

**Cost.** A user whose provider omits an empty claim sees nothing behind any wall that denies a group.

**Tests.** `test_token_without_groups_claim_passes_no_wall_that_denies_a_group` in `tests/security/test_oidc.py`, and
`tests/security/test_walls_without_keys.py` for cluster version 1.
