# Bug 54.1: a superscript TM was joined to its word

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** A converted Word file had `GlumetzaTM`, so `contains` missed `Glumetza`.

**Cause.** The filter from the fix of 48.5 joined every superscript of two or more letters.

**Fix.** It joins only the ordinal suffixes `st`, `nd`, `rd`, `th`, `er` and `re`, in any letter case. Joining every superscript after a digit
would still have joined a mark to a name such as `B12`.

**Cost.** Any other superscript is a word of its own, as it was before 48.5.

**Test.** `test_other_superscripts_are_not_joined_to_their_words` in `tests/cli/test_converted_files.py`, which failed before.
