# Bug 31.8: the dashboard dropped or shortened quoted phrases

**Found by** a review of the fix of [bug 2.19](bug-2-19-dashboard-answers.md) (a model).

| Query | Applied phrases | Cause |
|---|---|---|
| `"as is","where is"`, `“as is”“where is”` | Only the first | A quotation could start only after a space. |
| `包含“不可抗力”的条款` | None | The same |
| `“the “$5” fee”`, `« la « date » fixée »` | `the`, and `la` and `fixée` | An inner quotation had to start with a letter or digit. |

**Fix.** A quotation also starts after a separator, another quotation, or a character of a script without spaces. An inner one may start with a
symbol or a bracket, and an inner `«` always opens one.

`rate of -0.5` still excludes `0.5`, and `the '90s and tenants' rights` has a phrase. Both follow the documented rule, and the page says so.

**Cost.** None.

**Test.** `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`.
