# Bug 31.4: `update --remove client=acme` reported success

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The command printed "236 passages updated", and every passage kept its `client`.

**Cause.** It removed the field named `client=acme`, which no passage had. The printed number is that of the filter's matches, as promised.

**Fix.** The command refuses a name with `=` that no passage has. Other absent names stay valid, because `--remove draft` must be repeatable.

**Cost.** One count for such a name. Removing it a second time fails.

**Test.** `test_ambiguous_argument_is_refused` and `test_update_removes_a_field_whose_name_has_an_equals_sign` in `tests/cli/test_arguments.py`.
