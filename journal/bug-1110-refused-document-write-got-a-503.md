# Bug 1110: a document write that was certainly refused got a 503

**Found by** two independent testers (models).

**How it showed.** With a full disk or without memory, `/v1/documents` answered "some documents may not be written", while puts and bulk lines got their 429.

**Cause.** The gateway passed on a 429 only before its first batch, but the refusal is that batch's reply.

**Fix.** It passes it on as long as every batch has been refused as overloaded ([bug 1112](bug-1112-applied-document-write-got-a-429.md)). After any other reply, the outcome of the request is still a 503.

**Cost.** None was measured.

**Tests.** `test_full_node_refuses_growth_but_deletes_and_restarts`.
