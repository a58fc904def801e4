# Pasted characters in `match`

## Problem

Punctuation between words is ignored, so a character that was meant as syntax gave a wrong count without a message. The parser had a list of refused prefixes, which
had been extended once. A tester (a model) found over 20 more inputs: `〝a b〞` was two words, `indemnif！` no root, and `a OR b` with narrow spaces one phrase.

## Options

| Option | Outcome |
|---|---|
| Extend the list | Not built: Unicode has thousands of symbols. |
| Normalize the expression with NFKC | Not built: it covers only the full-width forms, and shifts the positions in errors. |
| **List what an unquoted term may start and end with** | Chosen. The error names the code point, since some are invisible. Quotation marks still allow anything. |

Within a term, only spaces are refused, because other punctuation there makes a phrase, as in `AT&T`.
