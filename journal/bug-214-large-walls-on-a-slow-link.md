# Bug 214: large walls and a slow link to etcd blocked every revocation

**Found by** an independent tester (a model).

**How it showed.** With 130 walls of 240 KB and 100 Mbit/s to etcd, each revocation got a 503 after a controller's restart, and the key kept working.

**Cause.** The controller read 200 entries in one request with a timeout of 3 s, and started over after each timeout. etcd limits a page only by its number of entries.

**Fix.** A list starts with 8 entries. It doubles the page, up to 256, after one that had at most 1 MiB and took at most 750 ms. It repeats a failed page with a sixteenth of the
entries, and gives up only when a single entry fails. Keys and the controller's state are read in the same way.

Rejected unbuilt: a longer timeout would also delay the move from a paused member, and fixed pages of 8 would take 2,500 requests for 20,000 small walls.

**Cost.** Five more requests for a long list. Without any etcd member, a list fails after two or three requests instead of one.

**Tests.** `tests/security/test_slow_etcd_link.py`, and `repeats_failed_page_with_fewer_entries`.
