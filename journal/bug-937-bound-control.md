# Bug 937: a bound content control lost or replaced its text

## Found by

An independent tester (a model).

## How it showed

`Acme Ltd shall` was stored as `Acme Ltdshall`. A value was cut at a CDATA section, a list's code replaced its text, and a hidden control was stored.

## Cause

The fix of bug 607 trimmed the bound value, read only its first piece, and wrote it even if no run was visible.

## Fix

The value keeps its spaces, and is hidden with its runs. If it has several pieces, or is no item of its drop-down list, the control keeps its stored text.

## Cost

Such a control can have an outdated text, as in 0.3.0.

## Tests

`test_bound_control_has_the_text_that_it_shows`.
