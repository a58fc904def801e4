// The search box.
import { createElement, getElement, requestJson } from "./common.js";

let latestSearchNumber = 0;

function createHitRow({ id, score, text, metadata }) {
  const fields = Object.entries(metadata).map(([name, value]) => `${name}: ${value}`);
  return createElement(
    "li",
    {},
    createElement("b", { className: "hit-id" }, id),
    createElement("small", {}, ["", `score ${score.toFixed(3)}`, ...fields].join(" · ")),
    createElement("p", { className: "hit-text", dir: "auto" }, text),
  );
}

function describeAnswer({ partial, shards, took_ms: tookMs }) {
  if (!partial) {
    return { className: "full", textContent: `Full answer from all ${shards.total} shards in ${tookMs.toFixed(1)} ms.` };
  }
  const excluded = shards.excluded.map(({ shard, reason }) => `${shard} (${reason})`).join(", ");
  return {
    className: "partial",
    textContent:
      `Partial answer: ${shards.searched} of ${shards.total} shards were searched, so better matches may exist. ` +
      `Left out: ${excluded}.`,
  };
}

function renderResult(status, hits = []) {
  Object.assign(getElement("search-status"), status);
  getElement("hits").replaceChildren(...hits.map(createHitRow));
}

export async function submitSearch(query) {
  const searchNumber = ++latestSearchNumber;
  renderResult({ className: "muted", textContent: "Searching…" });
  const result = await requestJson("v1/search", { query }).then(
    (answer) => [describeAnswer(answer), answer.hits],
    (error) => [{ className: "error", textContent: `The search failed: ${error.message}` }],
  );
  if (searchNumber === latestSearchNumber) {
    renderResult(...result);
  }
}
