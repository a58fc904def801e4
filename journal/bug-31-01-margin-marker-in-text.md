# Bug 31.1: the splitter added characters to a contract's text

**Found by** a reviewer of the fix of [bug 15.2](bug-15-02-phrase-misses-numbered-margin.md) (a model). No release had the bug.

**How it showed.** A passage with a header or footer was no longer part of its file, although the manual lets only CRLF and form feeds change. A
program could not locate a hit in the source. A line of a contract that ended with U+205F or with ``^`|~`` was skipped by phrases: `SHALL`, `NOT`,
`BE LIABLE` matched `shall be liable`.

**Cause.** The splitter marked margins by appending U+205F to their lines, and the matcher saw that as four ASCII characters.

**Fix.** The margins' offsets follow the stored text, in bytes that are invalid in UTF-8. Replies and text digests omit them. A backup has them
in the field `layout`, an object, which earlier passage files could not have.

| Rejected | Reason |
|---|---|
| A metadata field | The passages of a document must have equal metadata, and filters would see it. |
| A field in the write and storage messages | Packs, checksums, repairs and handovers pass a text as one string, and each would have to carry it. |
| An invalid byte at the end of each line | It separates tokens, so a vector could differ from that of the returned text. |

**Cost.** A put of a passage, or loading the output of `list`, drops its margins, so a phrase across one is missed until the document is loaded again.

**Test.** `test_replies_have_the_exact_text_of_a_document_with_margins`, `test_margins_survive_an_update_and_a_backup` and
`test_count_follows_the_phrase_rules` in `tests/search/test_phrase_rules.py`.
