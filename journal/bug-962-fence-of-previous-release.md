# Bug 962: a gateway of 0.3.0 committed a declaration that it reported as refused

## Found by

An independent tester (a model), in the fixes of this release.

## How it showed

In a mixed cluster, a new gateway revoked a key while an old one checked a declaration. The old one answered 400, and the field was declared.

## Cause

The fence of bug 103 had no cluster version. It made the old driver's abort fail, so that driver checked again, committed, and returned its first failure.

## Fix

A gateway sends no fence before the finalization.

## Cost

Until then, a declaration can overtake a revocation or a wall between its last check and its commit, as in 0.3.0.

## Tests

`test_revocation_sends_no_fence_for_a_pending_declaration`. The tester's script, which needs the real 0.3.0, passes.
