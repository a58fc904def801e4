# Amounts that a number field misread

**Found.** An independent tester (a model) stored amounts as European firms write them in a declared `number` field.

| Value | Was read as | Cause | Now |
|---|---|---|---|
| `T€ 500`, `k€ 500`, `M€ 5`, `2 Mrd€`, `5 mln€` | 500, 500, 5, 2, 5 | Any three letters before a symbol counted as a country, as in `US$`. | Refused. Only listed countries and currency codes may stand there. |
| `50¢` | 50 | The cent sign is in Unicode's category of currency symbols. | Refused |
| `1.500,-` | 1.5 | Its comma passed for the separator of `1,500`, which turned off the refusal of `1.500`. | 1500 in every format |
| `$(200.00)`, Excel's accounting format | Refused | Parentheses had to enclose the symbol. | -200 |

**Rejected.** Reading the scales. `T` is a thousand in German and a trillion in English, and `mil` a thousand in Spanish and a million in English.
A list of forbidden scales would misread the next one that it lacks.
