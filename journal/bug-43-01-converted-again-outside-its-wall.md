# Bug 43.1: a Word file that was converted again left its wall

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** A user had loaded `license.txt` by the walk-through of `183e2a3`, and hidden it by a field. The new commands wrote `license.docx.txt`, which `load`
accepted without that field.

**Cause.** The fixes of 38.3 and 38.5 changed both the name and the line breaks, so neither the ID nor any passage matched.

**Fix.** `x.txt` is a possible duplicate of `x.pdf.txt` and `x.docx.txt`, like `x.txt.gz`.

**Cost.** Another contract with such a name needs the fields of `x.txt` too.

**Test.** Two cases of `test_copy_needs_the_fields_of_the_stored_document` in `tests/cli/test_file_identity.py`.
