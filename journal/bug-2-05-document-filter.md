# Bug 2.5: `document=ID` had two meanings

**Found by** independent testers of the gateway and of the clients (models).

**How it showed.** A clause was copied with its metadata from `template#1` to `lease#1`. Deleting `document=template` then deleted it. After a put
without the field, a count of `document=lease` missed a passage that a delete covered.

**Cause.** Reads compared the stored field. Updates and deletes took the union of that and the passages `ID#N`.

**Fix.** The index derives `document` from the ID of a passage `ID#N` (`src/common/passages/document_attributes.h`), so filters, groups and collapsing
agree, and the second way of selecting is gone. Walls still test the stored field. Otherwise the upgrade would have shown `part#1`, with the stored
`document=secret`, to a key that denies that value.

Refusing or completing such puts was rejected. It would leave the passages that are already stored inconsistent.

**Cost.** A program that names its passages `X#N`, and stores another value than `X` in `document`, has to rename that field. Such a passage has two
index terms for it.

**Test.** `tests/api/test_document_field.py`, and `test_wall_on_document_tests_the_stored_field` in `tests/security/test_hidden_documents.py`.
