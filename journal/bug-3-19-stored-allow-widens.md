# Bug 3.19: an upgrade widened a stored `allow`

**Found** in the changelog's upgrade steps, by the review of the promises (a model).

**How it showed.** A key of `5c69bda` with `allow signed>=2020` saw only numbers. After the upgrade it saw dates too. The fixes of bugs 2.6,
2.12, 2.22 and 3.2 would each have added such a case.

**Cause.** A key stored its wall as text, without the rules under which an administrator had checked it.

## Options

| Option | Result |
|---|---|
| Evaluate the earlier rules on each distinct value in a search | Rejected. Every existing key would scan a dictionary in every search. |
| Give each old key what all three releases agree on | Rejected. A key of `183e2a3` with a year as a bound would lose every date. |
| Find the release from etcd or the member files | Not possible: `5c69bda` and `183e2a3` write the same formats there. |
| Take the release from the nodes' databases, and mark the values that it read differently | Chosen. |

## Fix

A key with an `allow` stores its [value rules](../docs/internals/formats.md#value-rules), and so does its line in a backup. It sees a
passage only if those rules and the current ones both show it.

**Cost.** An old key can see less than before: a marked value hides its passage even if another element of the list matches. Until a node
has reported, and after restoring an earlier release's backup with an older model, it has stricter rules than it may need. A new key with
the same wall has the current rules.

`41f7d39` compared ranges as doubles, so its exclusive bounds also exclude the values that round to them.

**Test.** `test_no_key_sees_more_after_the_upgrade_or_a_later_restore` in `tests/compatibility/test_released_walls.py` compares with what each
released binary hid. `test_a_restored_key_keeps_the_dates_that_its_release_showed` covers a released backup.
