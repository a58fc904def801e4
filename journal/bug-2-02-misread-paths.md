# `load` changed a document that its argument did not name

**Found by** an independent tester of the clients (a model).

**How it showed.** A link in Globex's room relabeled Acme's contract. `link/../nda.txt` overwrote the unrelated `nda.txt`. The argument `[2024]`
loaded the directory `2024` with another client's metadata.

**Cause.** The canonical path was among the IDs that a file may amend. `lexically_normal` removes `link/..` without reading the link. CLI11 reads a
value in brackets as a list.

**Fix.** The canonical path is only a possible duplicate, which is compared and never written. `..` resolves the link before it. For all commands,
an argument that ends in `]` carries a NUL through CLI11, which a transform removes. Turning off `allow_extra_args` would also disable the lists, but
CLI11 needs it for a positional argument with several values.

**Cost.** A link and its target are two documents. A script that passed `[a,b]` as a list has to pass the values separately.

**Tests.** `tests/cli/test_file_identity.py`: `test_link_to_a_file_does_not_relabel_its_target` and
`test_argument_changes_only_the_document_of_the_file_that_it_names`.
