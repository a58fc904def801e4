# Mistyped filters and the spellings of a name

## Problem

`delete --filter 'clinet!=acme'` deleted all 78,660 passages, because a passage without a field passes `!=`. `delete --filter
client=Vandelay` left `vandelay`, which a key's `deny` treats as the same client. And `deny` itself missed `O’Brien` for `O'Brien`.

## Which values are one name

| Option | Result |
|---|---|
| Map typographic characters to ASCII, and collapse white space | Done, before numbers and dates are parsed, so `2024–061` with a dash is the identifier `2024-061`. Alone it misses `Acme, Inc.` for `Acme Inc`. |
| Also drop all punctuation and spaces | Done, except between digits, where it would equate the matters `12-3` and `1-23`. Hiding too much is the safe error for a wall. |
| Also drop accents | Rejected. They are different letters in many languages, and released keys document `acmé` as another client than `acme`. |
| Also drop legal forms, or equate `&` with `and` | Rejected. No list is complete, and `Acme Ltd` and `Acme GmbH` can be different clients. |

The loose form is the sort key of a value in the index, so all spellings are one interval and a wall costs what it did. The spelling follows
the key as a few edits. Storing it whole made the tables half as large again; see [cell-filters.md](cell-filters.md).

## What a delete does about other spellings

| Option | Result |
|---|---|
| Delete them too | Rejected. `=` would mean one thing in `count` and another in `delete`, so a count would no longer preview a delete. |
| Delete the exact matches, and warn | Rejected. A script ignores the warning, and the erasure is incomplete. |
| Refuse until confirmed, and offer `any_of_folded` | Done. It also covers `!=`, where another spelling would be deleted although the user meant to keep it. |

`document` is exempt, because two spellings of an ID are two documents.

## Design

The checks are ordinary counts and lists under the caller's wall, so they cannot reveal a hidden field or spelling, and need no new
message. The operator `exists` was added for them. A field that most shards have is found by the first eight.

A dry run reports a refusal instead of failing, because the count is what a user needs in order to decide on a confirmation.

The cost is that a delete which removed the last passages with its field is refused when it is repeated. Accepting an unknown field in a
positive condition would avoid that, but then `clinet=acme` would report a successful erasure of nothing.
