# Bug 1064: an exact copy missed some later walls

## Found by

An independent tester (a model).

## How it showed

A copy was stored open if the wall tested a later and a declared field together, or hid only one passage. So was a copy of an attachment that the same sync amended, and an attached copy in e-mails that had swapped their names.

## Cause

A copy got only the changed fields of one passage. The planner did not look up the new bytes of attachments, and a move to a temporary ID looked up none.

## Fix

The gateway reports a joint wall: the changed fields hide the document, but not by themselves. A copy must then declare the other wall fields alike, or is refused. So is a copy of a document whose passages differ.
All writes of the planner now pass through one function that looks up the copies.

Giving every copy all wall fields of the original was rejected, because it would label a template with another client. If a changed field has both a wall of its own and a joint one, a copy gets only the first.

## Cost

Two more wall checks for each listed document with a later wall.

## Tests

`test_copy_stays_behind_a_later_wall_that_also_tests_a_declared_field`, `test_copy_of_a_file_with_one_walled_passage_is_refused`, `test_copy_of_an_attachment_that_the_same_sync_amends_gets_its_wall` and
`test_swap_of_mails_stores_no_attached_copy_outside_its_wall`.
