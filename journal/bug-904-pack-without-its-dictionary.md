# Bug 904: a copy of a pack from before an erasure is unreadable without its dictionary

## Found by

An independent tester (a model).

## How it showed

An operator put an older copy of a pack back, but not its `*.dictionary` files. 7,191 intact texts were then unreadable, until those files were put back too. With a second replica, the node repairs the pack by itself.

## Cause

An erasure replaces a dictionary that has words of deleted passages, and deletes its files. The copy's texts are coded with it.

## Fix

None. To decode the copy, either the node must keep the old codes, or the copy must have them.

| Option | Why not |
|---|---|
| Keep the old dictionary | It has the erased words. |
| Keep it with the erased symbols blanked | Its codes are assigned in sorted order, so each gap lies between two neighbors. In a dictionary of 34,258 symbols of CUAD, those gave away a median of 3 leading bytes of a symbol, and 4 or more for 38%. The node would also keep one for each replacement, and check them all at each erasure. |
| Store the dictionary in each pack | That dictionary had 141 KB, and its packs 895 and 1,230 KB. A full one costs [70 bytes a text](symbol-coding.md#a-dictionary-that-many-packs-share), where a text has 114. Existing copies would not gain. |

## Cost

None.

## Tests

`test_intact_copy_of_a_pack_is_readable_after_an_erasure` passes with the dictionary files, and is expected to fail without them.
