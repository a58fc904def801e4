# Splitting a contract into passages

The rules about margins, tables and line spacing were later replaced by [readers for PDF and Word files](file-readers.md).

## Problem

The first splitter ranked each gap by the characters next to it. A footer such as `Page 3 of 12` looked like a paragraph, `12.50` in a table
like a clause, and a clause of less than 80 bytes was joined to the next one. Such a decision needs context that is lines or pages away.

## Design

It now runs in three linear passes: lines with their role (page margin, table row, text), ranked boundaries, and the choice among them.

| Question | Tried | Kept |
|---|---|---|
| Is this line a header or footer? | | A page number; a line that recurs near several form feeds; or short paragraphs between the two halves of a sentence. One page break is enough for the last rule. |
| Is this number a clause? | Any number at the start of a paragraph: plain `pdftotext` prints each cell as a paragraph, and 301 of 870 rows were cut before their price. | A number that could be a price, or stands inside a sentence, has to continue the numbering. |
| Which numbering? | One sequence: the row numbers of a table replaced it, and the next clause was missed. | One for numbers with a single level, and one for the others. |
| Does a heading stay with what follows? | With any deeper clause: 10 clauses were joined to the last cells of a table. | Only with a clause of the same first number. |

Headers and footers stay in the text, since removing a wrong guess would lose words.

## Check

Twelve contracts were assembled from CUAD's paragraphs, with 357 numbered clauses and 870 table rows at known positions. `pandoc` 2.17 turned
them into Word files and back into text. WeasyPrint made PDF files with a header and a footer, half of them justified, for `pdftotext` 22.12.
The rules were adjusted on these files, so the figures are a best case. The MPL 2.0, the GPL 3 and the PDF manual of bzip2 were only read
over; the manual showed that a table of contents needs its dots recognized.

| Input | Clauses joined to earlier text, before | After | Table rows cut, before | After |
|---|---|---|---|---|
| `pandoc --to plain` | 64 | 0 | 58 | 0 |
| `pandoc --to markdown` | 64 | 0 | 58 | 0 |
| `pdftotext` | 38 | 0 | 510 | 0 |
| `pdftotext -layout` | 41 | 0 | 60 | 0 |

In plain `pdftotext` output, only the row numbers of these tables show where a row starts. A table without them can still be cut between
its cells. In a text whose line breaks were removed, a clause is found only after the end of a sentence.

Eighteen degenerate texts of 16 MB, such as 8 million lines of one letter, all split in linear time. The largest needed about 320 MiB.
