# Keeping a proxy from repeating writes

## Problem

A write that gets a 4xx status is promised not to be applied. With the example settings, nginx repeated a PUT or DELETE on the other gateway
when the first one's response was lost. The repetition of a conditional PUT then got a 412, although the first attempt was stored. A test that
drops the response between the real nginx and a gateway shows it.

HAProxy's example uses `mode tcp`, which repeats only connection attempts, and the same test passes with it. The Python client and the command
line repeat a write under one idempotency key, and the client reports a rejection after a lost response as an unknown outcome.

| Option | Verdict |
|---|---|
| Let nginx add `Idempotency-Key: $request_id` | Not built. The repetition could still get a 429 or a 401, and deletes of keys and nodes take no such key. |
| `proxy_next_upstream off` for every request | Not built. One search in each `fail_timeout` would get a 502 while a gateway is down. |
| Turn it off by path | Not built. nginx matches the normalized path, so the ID `../search` would select the wrong rule. |
| **Turn it off for PUT and DELETE, in a named location** | Chosen. nginx never repeats a POST that it has sent. A PUT that finds its gateway down gets a 502, which clients repeat. |

The test also showed that one broken connection to each gateway made nginx take all of them out for 10 s, so the example sets `max_fails=3`.
