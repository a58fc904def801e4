# An export's own field `space` was dropped

**Found by** a second independent tester of the clients (a model).

**How it showed.** A line with `metadata`, `"version": 3` and `"space": "acme-merger"` was visible to a key with `--deny space=acme-merger`.

**Cause.** A line was taken for a reply of the API, whose added fields are dropped, by the names of its fields alone.

**Fix.** The fields must be exactly those of a list, a get or a search, with the values that these give: numbers, and the ID of a space. Otherwise all
of them become metadata.

**Cost.** A reply from which a program has removed only some added fields keeps the others as metadata. An export whose only extra field is an integer
`version` equals the output of `list`, and still loses it.

**Test.** `test_line_that_only_resembles_a_reply_keeps_its_fields` in `tests/cli/test_load_failures.py`.
