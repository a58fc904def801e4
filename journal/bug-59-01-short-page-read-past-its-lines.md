# Bug 59.1: the splitter read past the last line of a document

**Found by** `document_fuzzer`, under UndefinedBehaviorSanitizer. No release had the bug.

**How it showed.** `count_margin_lines` read an element after the last line. Without a sanitizer, the only body line of a short page counted as a margin, which a
phrase may skip.

**Cause.** A page has an empty candidate where only its body remains. A line with only a combining mark is empty after normalization, so the two
counted as a repetition.

**Fix.** Both pages must have a candidate.

**Cost.** None.

**Test.** `RunningMarginsTest.last_line_of_a_short_page_does_not_repeat_a_lone_combining_mark`.
