// Writes two passages, and searches them. Usage: node dist/example.js [URL]
import { randomUUID } from "node:crypto";
import createClient from "openapi-fetch";
import type { paths } from "./driftless.js";

const client = createClient<paths>({ baseUrl: process.argv[2] ?? "http://127.0.0.1:7700" });
// Every write gets a key, so that it is applied once even if a proxy repeats it.
client.use({
  onRequest({ request }) {
    if (request.method !== "GET" && !request.headers.has("Idempotency-Key")) {
      request.headers.set("Idempotency-Key", randomUUID());
    }
  },
});

const written = await client.POST("/v1/bulk", {
  body: [
    { id: "a", text: "Either party may terminate on notice.", metadata: { type: "license" } },
    { id: "b", text: "Rent is due monthly.", metadata: { type: "lease" } },
  ],
});
if (written.error) throw new Error(written.error.error.message);
// The writes of one request succeed or fail one by one.
for (const { line, message } of written.data.errors) console.error(`write ${line}: ${message}`);

const answer = await client.POST("/v1/search", {
  body: { query: "termination", filter: { type: "license" }, allow_partial: false },
});
if (answer.error) throw new Error(answer.error.error.message);
for (const hit of answer.data.hits) console.log(hit.id, hit.text);
