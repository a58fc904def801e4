# Bug 710: a gateway that started without its identity provider refused every token

**Found by** an independent tester (a model). This is the bug's second trigger.

**How it showed.** After a restart during an outage of the provider, each token got a 503, while the other gateways accepted it.

**Cause.** The signing keys were only in memory.

**Fix.** A gateway writes the provider's configuration and key set to a checksummed file when they change, and every 10 minutes. It uses the file only if its first fetch
fails, so a key that was withdrawn while it was stopped is never accepted when the provider answers. The file must name the configured issuer, and be at most 24 hours old.
Every token's signature and claims are verified as before. Within that day, a stopped gateway is like a running one that cannot reach the provider.

Rejected unbuilt: asking the other gateways needs a new RPC, and does not help when all restart together. Without the age limit, a machine that returns after months would trust retired keys.

**Cost.** If a key is withdrawn while a gateway is stopped, and the provider is down when it starts, that gateway accepts the key until the provider answers. A gateway
with an empty data directory still cannot verify a token during an outage.

**Tests.** `test_gateway_that_starts_while_the_provider_is_down_uses_its_stored_keys`, and `ProviderFileTest`.
