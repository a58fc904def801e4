# Bug 2.22: NFC dropped a letter, and `[7, "7"]` collapsed apart from `7`

**Found by** an independent tester of the search path (a model).

**U+11A7.** A Hangul syllable with and without this vowel after it was one value in filters and groups. utf8proc takes the vowel for an empty
final consonant. It composes with nothing, so `normalize_text` splits the text before it. A folded comparison still ignores it there, because
a `deny` may not hide less than it did.

**`[7, "7"]`.** The list had two attributes with one group key, and `collapse` summed the hashes of both. `extract_attributes` keeps one
attribute for each value.

**Cost.** None.

**Test.** `test_a_list_of_equal_values_collapses_with_that_value` in `tests/api/test_value_properties.py`, and
`FilterTest.keeps_a_hangul_vowel_that_composes_with_nothing`.
