# Bug 507: attachments left their e-mail

## Found by

An independent tester (a model).

## How it showed

A refused e-mail's attachments were stored under another client's e-mail, a new attachment was stored outside its e-mail's wall, and a removed one
stayed without stopping an update of the e-mail.

## Cause

Each line chose its ID and was accepted by itself.

## Fix

An attachment has the planned ID of its e-mail, is sent after the gateway has accepted that, and amends its metadata if it is new. A sync deletes the
lost attachments even beside an unreadable one, and another load counts them in the digest. [sync-planner.md](sync-planner.md) has the design and the
timings.

## Cost

Attachments wait for their e-mails, in at most 64 MiB.

## Tests

In `tests/cli`: `test_refused_mail_stores_no_attachment`, `test_removed_attachment_stops_an_update_until_a_sync_deletes_it` and
`test_load_adds_no_attachment_outside_the_later_wall_of_its_mail`.
