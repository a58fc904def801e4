# Bug 33.7: a long deny list refused a harmless put after a delete in the same request

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** 1 to 5 of 1,000 random bulk lines with repeated IDs got a 409 under a long deny list, and none under a short one.

**Cause.** The check of [5.13](bug-5-13-refusals-of-released-programs.md) followed a request's puts, but not its deletes. It took a put after a
delete for refused, and compared the next put with metadata that was gone.

**Fix.** It follows the deletes too. If the shard skips one, the digest of the metadata does not match, so no put becomes exempt by mistake.

**Cost.** The read before such a request also covers the IDs of its deletes.

**Test.** `test_long_deny_list_refuses_no_put_after_a_delete_in_the_same_request` in `tests/security/test_wall_removal.py`.
