# Bug 51.3: a bulk line with a reused key and other content was dropped

**Found by** an independent tester of the promises under faults (a model).

**How it showed.** A line had `metadata`, an integer `version` and `"space": "public"`. The same line with `"space": "merger"` and the same
`Idempotency-Key` was acknowledged, and the old value stayed.

**Cause.** The request ID came from the parser of the earlier releases, which takes such a line for a reply of the API and ignores those fields.
Today's parser stores them.

**Fix.** If only the earlier parser takes a line for a reply, the request ID covers the whole line. The IDs of earlier releases are unchanged.
The ID of a line that they refused, such as one with `layout`, now also covers its condition and the effect of `Date-Order`.

**Cost.** With a key, a line that looks like a reply is parsed once more.

**Test.** `test_stored_field_with_the_name_of_a_reply_field_is_content` in `tests/api/test_request_content.py`.
