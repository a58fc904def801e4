# Bug 4.7: a few small requests exhausted a gateway's memory

**Found by** an independent tester of the gateway (a model).

## How it showed, and why

- Six documents of 16 MiB of one-letter pages, 24 KiB each with gzip, aborted a gateway under a data limit of 2 GiB. The route charged twice
  the body, but the splitter keeps records for each line and punctuation mark.
- A bulk request of 64 MiB whose lines all got a wall's 409 had a response of 654 MiB, and grew the gateway by 2,853 MiB. The limit of 100,000
  errors covered only parsing.
- Four filters of 2 MiB of U+FDFA took 1.5 GB. Limits counted bytes, but this character's 3 bytes decompose into 18 characters.

## The fix

- The documents route charges for the splitter's copies, and for each line break in the body. The splitter allocates its lines once, and keeps
  one bit for each possible header line instead of a string. Its results are unchanged.
- The bulk and documents routes list every failed line with its status and code, but give only 100,000 messages. Dropping entries would have
  made clients take those lines as acknowledged.
- A client's filter may have 2,097,152 characters after decomposition, which are counted without allocation. A higher memory charge would not
  have been enough, because every shard folds the filter again within its read timeout.

## Results and costs

The bulk request's response is 254 MiB, and the gateway grows by 1,239 MiB (851 MiB if no line fails). That is within the gateway's total
bound of 1,632 MiB, but more than the route's charge of 384 MiB.

Under the data limit of 2 GiB, 60 concurrent requests gave these peaks, in one run each:

| Input | Peak, MiB |
|---|---|
| 16 MiB of one-letter pages | 778 |
| 16 MiB of distinct four-letter pages | 733 |
| 16 MiB of Markdown headings | 836 |
| 16 MiB of `a, ` | 892 |
| A delete whose filter has 116,000 times U+FDFA, just below the limit | 378 |

Most of those requests got a 429, and seven deletes a 503. Fewer large documents are split at once: three of 16 MiB of prose, or one of very
short lines. A filter beyond the new limit gets a 400.

**Tests:** the tests of memory, bulk errors and refused filters in `tests/api/test_expensive_requests.py`, which all failed before the fix.
The filter in `tests/api/test_long_filters.py` exceeded the new limit, so that test sends a fifth of it five times as often.
