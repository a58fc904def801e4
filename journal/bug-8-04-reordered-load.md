# `load` reordered two writes of one document

**Found by** a second independent tester of the clients (a model).

**How it showed.** In `load --documents changes.jsonl lease.txt`, the first file deleted `./lease.txt`. Both lines were acknowledged, and the contract
was gone.

**Cause.** `load` ordered its concurrent requests only by the ID that a new file would get, and not by the others that it may amend.

**Fix.** A line waits for the earlier requests that write any of its IDs or possible duplicates.

The tester also suspected that two separate loads of one file can both pass the check for duplicates, which takes no lock. In 13 trials with `183e2a3`,
one was always refused. The race would expose nothing new: a copy without the wall's field is also stored if its load simply runs first.

**Cost.** One hash lookup for each of those IDs.

**Test.** `test_file_follows_an_earlier_write_of_any_of_its_ids` in `tests/cli/test_file_identity.py`.
