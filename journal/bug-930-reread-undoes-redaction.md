# Bug 930: the first sync after the upgrade undid redactions

## Found by

A review of [sync-planner.md](sync-planner.md) by a model.

## How it showed

Release 0.3.0 loaded 40 files. Five were then changed: by a put that removed a name, one that removed a Cyrillic name, one that swapped two words, a delete of a passage, and an
amendment with all metadata. The first sync undid all five without a warning.

## Cause

That release recorded no hash of the text. Any stored text whose ASCII letters and digits were all in the new one counted as the old reader's.

## Fix

The readers report the text that 0.3.0 did not store (`added_text`), beside the text that only it stored (`omitted_text`). All characters but white space must balance exactly, and the
stored ones must keep their order. A reader that reports too little therefore makes the sync keep the text and name the document.

Consecutive passage versions were not used as evidence: a deleted passage already breaks the balance, and an update by filter also gives new versions.

## Cost

With the same 40 files, which include those of the scripts of bugs 601 and 602, the five changes stay and are named. The other 35 equal a fresh load, and 19 of them got another text.
A fix that reorders or decodes text, or recovers an e-mail's body, needs a load without `--sync`. A put that changed only white space, a page or a clause is still undone.

## Public files

The rule was applied by a script to the output of both releases' readers for 3,360 public documents. It kept the text of 91. The readers now also record struck text, characters of the font Symbol, repeated or newly
decoded header fields, the superscripts of notes, and the table headers that 0.3.0 dropped. That leaves 46, and adds none: 31 of 2,198 Word files, 15 of 786 PDFs and none of 376 e-mails.
Most of the 31 are versions of a few test files. In a cluster, a put that removed struck text stayed, with the warning.

The rest have reordered PDF words, a footnote that follows another passage now, equations, or another choice of Word's alternative content. Accepting any order would also undo an amendment that swaps two amounts.

After the fixes of bugs 1130 to 1139, release 0.3.0 loaded 3,478 public and generated documents into a cluster, and a sync kept the text of 50. Before them, it kept 49.

White space is not compared, because the fixed readers join and split words too, and 0.3.0 recorded no hash that would tell that from a put. Each reader would have to record
every such change, which was not tried. Running the old readers beside the new ones would decide all cases, but needs a second copy of them.

## Tests

`tests/unit/cli/reader_version_test.cpp`, and `added_text_test.cpp` and `omitted_text_test.cpp` in `tests/unit/ingest`. The expected failure is `test_first_sync_keeps_a_put_that_changed_only_white_space`.
