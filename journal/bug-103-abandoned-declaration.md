# Bug 103: an abandoned declaration replaced a later one

## Found by

An independent tester (a model).

## How it showed

A client gave up a declaration at a paused gateway, and declared another date format through a second one. When the first gateway resumed, `dmy` became `mdy`.
A queued declaration also applied after its key's revocation had been acknowledged, which is a part of bug 302. A paused gateway likewise
created an abandoned first key, whose secret nobody had.

## Cause

The driver tested neither the connection nor the key, and started over whenever it found a settled state without its goal.

## Fix

A driver makes its declaration pending at most once, and then checks the connection. Any declaration that begins after the close reads that state or a later
one, and waits or deposes it. A check only before the compare-and-set is not enough: a later declaration that changes nothing leaves the revision as it is.

Checking the connection at the commit instead would be safe too. But a declaration whose check outlasts its client's timeout could then never succeed.

The key and the walls are checked before each attempt to commit. A change that restricts access raises the revision of a pending declaration before it is
acknowledged, so a delayed commit fails and is checked again. All of this uses the existing states, so it needs no cluster version.

A declaration that has waited in the gateway for over 10 s gets a 429, like a write. The creation and the import of keys test the connection before
they go to the controller, as the change of a wall does. A revocation continues without its client.

One case remains. If shard 0 takes no writes during the whole revocation, the fence fails, and the revocation returns after 10 s, as it does for writes. A commit
that was sent before it, and is delayed for longer, can then still apply.

## Cost

A revocation or a new wall reads shard 0 once more, in parallel with its barriers. A deposed declaration gets a 503 instead of repeating itself.

## Tests

`tests/cluster/test_late_writes.py` has the paused gateway. `tests/simulator/schema_test.cpp` closes connections and revokes keys. Without the check of the
connection it fails at seed 26, without the fence at seed 42, and with a driver that starts over at seed 1.
