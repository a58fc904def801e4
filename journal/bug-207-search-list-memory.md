# Bug 207: one list of searches took gigabytes of a gateway's memory

## Found by

An independent tester (a model).

## How it showed

A `/v1/searches` of 480 searches with `k` = 1,000 passed 3 GiB on passages with 8 KB of metadata.

## Cause

A reservation was charged at most half of its budget, so that the largest request could succeed. A lone request was therefore never refused, however large it grew.

## Fix

A reservation is charged in full, and one that exceeds the whole budget gets a 413. A list of searches keeps answers up to 128 MiB, and gives each further search a 429 without running it. The manual
already tells clients to repeat those, so a list of any size still completes.

Failing the whole list with a 413 was rejected, because a client cannot know the size of its answers beforehand.

## Cost

A single search whose hits and body together exceed 512 MiB, such as 100 groups of 100 passages of 64 KB, now gets a 413.

## Tests

`test_search_list_defers_the_searches_beyond_its_size_limit` and `charges_a_large_reservation_in_full_and_refuses_one_above_the_capacity`.
