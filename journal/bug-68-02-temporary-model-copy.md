# Bug 68.2: a retired model outlasted an erasure in a temporary file

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A controller was killed while it wrote `--active-model-copy`. After the next upgrade and an erasure, `initial.model.tmp-XXXXXX`
still held the retired model and its words.

**Cause.** Nothing removed the temporary files of that path. Those in the directory of models count as retired, and a member removes those of its
state files when it starts.

**Fix.** A controller removes them after each write of the copy, and before it deletes a retired model. If controllers share the path, that can fail
another's write, which is then repeated.

**Test.** `test_erasure_leaves_no_temporary_file_of_the_model_copy` plants such a file, and failed before the fix.
