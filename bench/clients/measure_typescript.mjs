// Runs the workload that compare_clients.py writes to standard input, and prints the elapsed and processor seconds.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { json } from "node:stream/consumers";
import createClient from "../../clients/typescript/node_modules/openapi-fetch/dist/index.mjs";

const { passages, batch_size: batchSize, k, concurrency } = await json(process.stdin);
const client = createClient({ baseUrl: process.argv[2] });
let nextIndex = 0;

async function sendCalls() {
  while (nextIndex < passages.length) {
    const body = passages.slice(nextIndex, (nextIndex += Math.max(batchSize, 1)));
    if (batchSize > 0) {
      const { data } = await client.POST("/v1/bulk", { body, params: { header: { "Idempotency-Key": randomUUID() } } });
      assert.equal(data.acknowledged, body.length);
    } else {
      const query = [...body[0].text].slice(0, 80).join("");
      const { data } = await client.POST("/v1/search", { body: { query, k, timeout_ms: 30000, allow_partial: false } });
      assert.equal(data.hits.length, k);
    }
  }
}

await client.GET("/healthz"); // Loads the HTTP library.
const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
await Promise.all(Array.from({ length: concurrency }, sendCalls));
const { user, system } = process.cpuUsage(startUsage);
console.log(JSON.stringify([(performance.now() - startMs) / 1e3, (user + system) / 1e6]));
