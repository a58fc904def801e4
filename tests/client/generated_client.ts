// Calls the API through the generated types, without a cast. test_typescript_client.py compiles and runs it.
import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "./driftless.js";

const client = createClient<paths>({ baseUrl: process.argv[2] });

function getData<Data>(result: { data?: Data; error?: unknown }): Data {
  assert.ok(result.data !== undefined, JSON.stringify(result.error));
  return result.data;
}

getData(await client.PUT("/v1/schema/{field}", { params: { path: { field: "fee" } }, body: { type: "number" } }));

const id = "a/b ?#合同";
const { version } = getData(
  await client.PUT("/v1/passages/{id}", { params: { path: { id } }, body: { text: "Kündigung", metadata: { tags: ["x", 1] } } }),
);
const stored = getData(await client.GET("/v1/passage", { params: { query: { id } } }));
assert.deepEqual([stored.text, stored.metadata, stored.version], ["Kündigung", { tags: ["x", 1] }, version]);

const bulk = getData(await client.POST("/v1/bulk", { body: [{ id, delete: true }, { id: "blank", text: " " }] }));
assert.deepEqual([bulk.acknowledged, bulk.errors.map((error) => error.line)], [1, [2]]);
const missing = await client.GET("/v1/passage", { params: { query: { id } } });
assert.equal(missing.error?.error.resource, "passage");

const refused = await client.POST("/v1/bulk", { body: [{ id: "blank", text: " " }] });
assert.match(refused.error?.error.message ?? "", /blank/);
// @ts-expect-error: openapi-fetch would encode the JSON Lines as one string.
const encodedTwice = await client.POST("/v1/bulk", { body: '{"id": "c", "text": "Rent."}\n' });
assert.equal(encodedTwice.response.status, 400);

const documents = [1, 2].map((fee) => ({ id: `msa-${fee}`, text: "Seller shall indemnify for negligence.", metadata: { fee } }));
assert.equal(getData(await client.POST("/v1/documents", { body: documents })).passage_count, 2);

const selection = { filter: { fee: { gte: 1 } }, match: "indemnif! /5 negligence" };
const { results } = getData(
  await client.POST("/v1/searches", {
    body: { searches: [{ query: "indemnity", ...selection, scope: "document", collapse: "document", highlight: true, timeout_ms: 30000 }] },
  }),
);
assert.ok("hits" in results[0]);
assert.deepEqual(results[0].hits.map((hit) => [hit.id, hit.highlights?.[0].start]), [["msa-1#0", 13], ["msa-2#0", 13]]);

const page = getData(await client.POST("/v1/list", { body: { ...selection, sort: { field: "fee", direction: "desc" } } }));
assert.deepEqual(page.passages.map((passage) => passage.id), ["msa-2#0", "msa-1#0"]);
assert.equal(getData(await client.POST("/v1/update", { body: { filter: { fee: 1 }, set: { fee: 3 } } })).updated_count, 1);
assert.equal(getData(await client.POST("/v1/delete", { body: { filter: { fee: 3 } } })).deleted_count, 1);
assert.equal(getData(await client.POST("/v1/count", { body: { contains: "shall indemnify" } })).count, 1);

const { secret } = getData(await client.POST("/v1/keys", { body: { name: "root", role: "admin" } }));
const admin = createClient<paths>({ baseUrl: process.argv[2], headers: { Authorization: `Bearer ${secret}` } });
const walls = [{ name: "fees", filter: { fee: 2 }, deny: ["key:bob"] }];
assert.equal(getData(await admin.POST("/v1/walls", { body: walls })).acknowledged, 1);
assert.equal(getData(await admin.GET("/v1/cluster")).shards[0].replicas[0].state, "verified");
