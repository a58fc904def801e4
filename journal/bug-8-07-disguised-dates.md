# Bug 8.7: some dates escaped refusal, conversion and equality

**Found by** an independent tester of the clients (a model).

**How it showed.** `Fri 01/03/2024`, or a no-break space before the time, was stored as written. The output of `ctime` was no date. A delete
with `signed!=2024-03-01` removed them all. `2024-03-01 14:00-15:00` was read with an offset of 15 hours.

**Cause.** A write examined the raw text, while a filter examined the folded text. Only ranges reported values that they could not read.

**Fix.** A write folds the value and skips a weekday, as a filter does. The parser reads `ctime`, JavaScript's zone names and the weekdays
of all seven languages, and no offset west of 12 hours. No list of spellings is complete, so a delete or update that excludes a day is
refused if it would change a passage whose value may mean that day. The tester also saw that folding keeps symbols such as `+` and `®`. They
are no punctuation, and ignoring them would make `$100` equal `€100`, so that stays.

**Cost.** More writes need an order, and more deletes need `confirm`.

**Test.** `test_typography_and_weekdays_do_not_disguise_an_ambiguous_date`, `test_a_day_equals_the_output_of_common_formatters`,
`test_a_range_does_not_read_a_period_as_an_offset` and `test_a_delete_is_refused_if_an_excluded_date_may_be_stored_otherwise` in
`tests/api/test_dates.py`.
