# Bug 31.10: the manual again advised loading stored documents again

**Found by** an independent tester of the text fixes (a model). No release had the bug.

**How it showed.** Following the advice brought a deleted contract back without its wall's field, as in bug 26.2.

**Cause.** The notes on page margins were written while that step was being removed.

**Fix.** They say only that a stored document gains its margins with its next amendment.

**Cost.** Until then, phrases miss its margins as they did in the releases.

**Test.** The fault was in the instructions, so it has no test of its own.
