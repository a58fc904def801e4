# The readers against independent ones

## The problem

Each reader bug so far came from one written input. Issue 59 asks for a comparison on at least 100 public files of each format, by words and by sentences.
[file-readers.md](file-readers.md) has only sentences, of Word and PDF files.

## Method

The files are the test documents of Apache POI and Tika, pandoc, mammoth, python-docx, pdfplumber, pdf.js, MimeKit, talon, the Ruby gem mail, mail-parser and
mail-mime-parser, Mozilla's legal-docs, and three collections of e-mail templates. None is in this repository. Many are damaged on purpose. `build/bench/read_files`
read them. Two PDFs of over 1,500 pages, a decompression bomb, pdf.js's files above 1.5 MB and its 54 generated benchmark files were left out of the table.

A word is a run of letters and digits, or one Chinese or Japanese character, after NFKC and case folding. Each distinct word of a file's reference counts once. It
is *absent* if the passages lack its letters, and *regrouped* if they have them with other word boundaries. A sentence has at least eight words, starts with no
lowercase letter, and ends with a full stop. It is missed unless one passage has its words in succession, without a barrier. That matcher is a script, and not the
cluster's. A model read samples of the differences in each file, because the reference is often the one that errs.

| Files | Reference | Compared | Words | Absent | Regrouped | Sentences | Missed |
|---|---|---|---|---|---|---|---|
| 205 text files | Python's decoder | 201 | 100,241 | 0 | 0 | 8,389 | 32 |
| 462 Word files | pandoc | 373, then 376 | 61,161 | 10 | 7 | 7,140 | 12 |
| The same | LibreOffice's print, through `pdftotext` | 394, then 400 | 63,679 | 1,485, then 1,473 | 2,407, then 2,400 | | |
| 309 e-mails | Python's `email`, and Chromium for the last alternative | 262 | 13,842 | 836, then 664 | 106, then 83 | 468 | 40, then 7 |
| 123 HTML bodies | Chromium's `innerText` | 123 | 10,403 | 0 | 37, then 0 | 509 | 1 |
| 207 PDFs | `pdftotext` in its default order | 152 | 58,217 | 28 | 198, then 193 | 5,734 | 107, then 105 |
| 1,058 PDFs of pdf.js | The same | 440, then 442 | 40,427 | 27, then 28 | 287, then 279 | 4,581 | 94, then 92 |
| 436 Word files as LibreOffice prints them | pandoc, on the Word file | 362 | 45,744 | 29 | 106 | 4,979 | 56, then 49 |
| 4 more, in Arabic and Persian | The same | 4 | 15,287 | 1,121, then 93 | 1,204, then 1,177 | 2,155 | 1,902, then 1,461 |

The files that were not compared were refused by name, or have no reference. Most refused PDFs are tiny tests of drawing, without text outside the stamp zone.

## What it showed

| Kind | Files | Fix |
|---|---|---|
| The HTML alternative has text that the plain one lacks. It was dropped without a word. | 10 of 262 e-mails gained paragraphs | Its paragraphs with three successive words that the plain body lacks become notes. |
| Word's imported files, embedded objects and EMF pictures | 23 of 462 gained text | [Bug 615](bug-615-unread-content.md) |
| A `<span>` that a style sheet shows as a block: `200Agents` | 7 of 123 | Selectors of names, classes and IDs are matched. |
| Arabic lam and alef in reverse order | All 4 | [Bug 1050](bug-1050-arabic-ligature.md) |
| `hy per` at a change of font, and `messagepersists` in a recognized scan | 3 and 2 | Two lowercase parts join if their gap is below 0.035 of the height, in any font. |
| Two spaces in a justified line were taken for the gap between cells, which cut the sentence. | 6 | Twice the line's own space, before a letter, is no such gap unless a neighboring row has it too. |
| A sentence cut before `« Annuler »`, or in Chinese after a line with digits | 2 and 1 | The opening mark counts with its word, and a Chinese line that reaches the edge continues. |
| A form without the font ZapfDingbats was refused as damaged. | 2 | That message of Poppler is ignored. |
| A PDF's attached files were not mentioned. | | A warning, as for the other attachments of an e-mail |

Storing both alternatives whole would double every e-mail, and preferring HTML would change the text of every stored one.

## What remains

- Absent Word text is hidden, deleted or computed anew by LibreOffice. Over 1,200 of the differences from its print are `pdftotext`'s own Arabic.
- In the e-mails, 663 of the 664 are header lines that Python takes for the body, or parts that a warning names.
- The missed sentences of text files are in one Welsh corpus, at its passages' ends. In the sampled PDFs, most are headings or footnote marks that `pdftotext` joins to a
  sentence. Text at an angle and overlaid text still break. So did a sentence below the affiliations of a paper, which were taken for footnotes, and justified lines of two or three words.
- Arabic from LibreOffice is poor: bug 1050 remains, and many words are split.

## What failed

Joining all touching words of one size fused `Hello World` around a space without width. Separating all words from a gap of 0.02 split small capitals. So the rule
holds only between lowercase letters. A stricter limit for overlaps split the words of a font with wrong widths.

## Check on other layouts

`bench/ingest/print_layouts.py --seed 11` printed 20 PDFs with columns and tables, on which no rule was developed. The fixes changed none of their counts of words and sentences.

## Cost

The 1,759 PDFs took 39.7 s before and 38.0 s after, without the rendering of sparse pages (bug 615), the Word files 1.6 and 1.7 s, and the e-mails 1.3 and 1.0 s, in one run on a busy machine.

## Variants

23 variants each of a text, a Markdown and an e-mail file (line ends, byte order marks, Unicode forms and others) showed no silent loss. An e-mail whose lines end
with CR alone was refused as truncated, and the message now names that cause. Nor did 69 variants of a manifest and 43 of a passage file.

## Stored documents

Release 0.3.0 loaded all these files, and this build synced them. 38 of about 1,840 documents kept their text with the warning of bug 930. In those that were read, the causes were
struck text, table headers and superscripts that 0.3.0 had dropped, header fields, and some of the PDFs whose words now have another order. Form values and ligatures are recorded as both omitted and added text,
which lets the sync accept their new positions. It kept the text of none of the 50 documents from the new tests.
