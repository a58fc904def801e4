# Bug 960: a full disk or a lost majority left an update half done

## Found by

An independent tester (a model), in the fixes of this release.

## How it showed

While one shard had full disks, or one replica after `--lost`, an update changed the other shards. After any later write of that shard, each retry got a 409.

## Cause

The fixes of bugs 202 and 107 each added a refusal of a change's start that the survey did not foresee. It is bug 112 again.

## Fix

The survey fails in both states, so the change starts nowhere. A shard whose disks fill after the survey accepts the start, and only the steps wait. The status of a change needs a majority
too, so that none is reported as finished from one disk.

The limit of 32 running changes is a third refusal of that kind. That is [bug 998](bug-998-change-limit-leaves-update-half-done.md).

## Cost

A dry run fails in these states too.

## Tests

`test_update_starts_on_no_shard_while_one_is_full` and `test_survey_of_an_update_fails_while_a_shard_lacks_its_majority`.
