# Bug 1092: a bulk write to a full disk timed out instead of getting its 429

## Found by

An independent tester (a model).

## How it showed

During a load into full disks, `status` showed that a shard "did not acknowledge the write within 10 s", with "no reply before the deadline". The client was told that the write might still be applied.

## Cause

The gateway retries a bulk or document write for 10 s after an overload, and a full disk counted as one. It sent the batch up to ten times a second, the last time with a few milliseconds left.
That attempt timed out, which turned a certain refusal into an unknown outcome.

## Fix

A full disk's refusal goes to the client at once, unless an earlier attempt has an unknown outcome. After any other overload, the gateway starts no attempt with less than a second left.

The gateway recognizes the refusal by its text, which one header defines for both sides. A new error code would need a cluster version in each reply.

## Cost

An overloaded bulk write gets its 429 after 9 s instead of 10.

## Tests

`test_full_node_refuses_growth_but_deletes_and_restarts` has a bulk write.
