# Bug 705: the pages showed two versions of a contract

## Found by

An independent tester (a model).

## How it showed

After an amendment, a context, a later page or "More in this contract" showed new text beside old text or metadata. "More like this" ranked by another clause, an export
had other rows than the page, and re-ranked pages showed passages behind a new wall.

## Cause

A document's digest was taken at the first click, and only contexts compared it. "More like this" fetched a passage by its position. Re-ranked hits were cached.

## Fix

Before a page shows hits, it reads each from its document, which gives the digest of that version. Every later read of the document must have it. If the first read fails, as under
a rate limit, the document's next use confirms the hits instead. A digest in each hit would
save the reads, but changes the search protocol.

"More like this" keeps the text in memory and its hash in the link. An export compares its rows with those on display. Each re-ranked page searches again.

## Cost

One read of a document for each hit, which counts toward a key's `max_rate` and appears in the audit log. It was not timed.

## Tests

`tests/dashboard/test_changes_under_pages.py`.

## A later find

An independent tester (a model) saw old metadata above an amended context in 7 of 10 hits, with a key that has `max_rate`. A hit was confirmed by its text, so a later version with the same text passed.
It is now confirmed by its `version`. `test_context_shows_no_later_version_after_a_refused_first_read` shows that.

That first replaced the comparison of texts, and the next tester found that a caller whom a wall excludes gets no version. A hit is now confirmed by its version, text and metadata together,
which `test_hit_without_a_version_is_confirmed_by_its_content` shows. For such a caller, a later version in which all hits are unchanged still passes after a refused first read, and is then the only one on display.

The last tester found that this comparison took `0.0` for a change, because zero is falsy in JavaScript. `test_context_shows_no_later_version_than_the_hits` now has such values.

It still compares numeric strings as doubles, so without a version it misses a change from `"007"` to `"7"`. Parsing the document's page with `parseExactJson` should fix that, and was not tried.
