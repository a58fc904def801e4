# Bug 1066: the sync of an edited file reset a wall field that no wall named yet

## Found by

An independent tester (a model).

## How it showed

An update set `matter=osprey`, and a sync of the edited file reset it. The wall that was then set on that value hid nothing.

## Cause

The gateway kept a stored wall field only if the declared value would lift an existing wall.

## Fix

It keeps each wall field that the file declares as before, unless that would leave a wall which the declared value has. A document that joins a source, or gets a copy's wall, still keeps only the values that hide more,
since no update has set them.

## Cost

Three more wall checks for each document that a sync amends.

## Tests

`test_edit_keeps_an_updated_wall_field_that_no_wall_names_yet`.
