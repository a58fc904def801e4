# Bug 73.1: the advice to delete a document did not name the wall's field

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** In a renumbered data room, a refusal named only `review`, and advised deleting the document at the file's path. The file was then
stored without `matter`, which both documents had had, and left its wall.

**Cause.** The advice of bug 69.6 followed a list of the fields that an amendment needs. After the delete, the file is no amendment and keeps nothing.

**Fix.** With that advice, the message names every field of the copied document that the load does not set. No further file is refused.

**Test.** `test_advice_to_delete_names_the_fields_that_an_amendment_would_keep`, which failed before the fix.
