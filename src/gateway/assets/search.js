// Runs the search of the current history entry, and shows its pages.
import { requestText } from "./api.js";
import { createElement, getElement } from "./elements.js";
import { createHitRow, createWordMatcher } from "./hits.js";
import { buildRequest, fillForm, readForm } from "./search_form.js";
import { formatSearchLink, loadSearch, saveSearch } from "./search_history.js";

const PAGE_HIT_COUNT = 10;
// A re-ranked answer has no cursor, and the same order for every k up to this one.
const RERANKED_HIT_COUNT = 50;
const MAX_LISTED_SHARD_COUNT = 20;

// The search on display. A reply for any other is dropped.
let currentSearch = null;

// Metadata keeps its numbers as their source text, because a JavaScript number would round 9007199254740993.
function parseAnswer(text) {
  const answer = JSON.parse(text);
  const exact = JSON.parse(text, (_, value, context) => (typeof value === "number" ? (context?.source ?? value) : value));
  answer.hits.forEach((hit, index) => (hit.metadata = exact.hits[index].metadata));
  return answer;
}

function renderStatus(className, textContent) {
  Object.assign(getElement("search-status"), { className, textContent });
}

function renderAnswerStatus({ partial, shards, took_ms: tookMs }) {
  const prefix = getElement("hits").hasChildNodes() || shards.searched === 0 ? "" : "No results. ";
  if (!partial) {
    renderStatus("full", `${prefix}Full answer from all ${shards.total} shards in ${tookMs.toFixed(1)} ms.`);
    return;
  }
  const listed = shards.excluded.slice(0, MAX_LISTED_SHARD_COUNT).map(({ shard, reason }) => `${shard} (${reason})`);
  const unlistedCount = shards.excluded.length - listed.length;
  renderStatus(
    "partial",
    `${prefix}Partial answer: ${shards.searched} of ${shards.total} shards were searched, so better matches may exist. ` +
      `Left out: ${listed.join(", ")}${unlistedCount > 0 ? ` and ${unlistedCount} more` : ""}.`,
  );
}

async function fetchHits(search) {
  const k = search.request.rerank ? RERANKED_HIT_COUNT : PAGE_HIT_COUNT;
  const answer = parseAnswer(await requestText("v1/search", { ...search.request, k, cursor: search.cursor }));
  search.pendingHits = answer.hits;
  search.cursor = answer.next_cursor;
  // Later pages do not bring back what a partial page has left out.
  search.answer = search.answer?.partial ? search.answer : answer;
}

const isFormEdited = () => currentSearch !== null && String(readForm()) !== currentSearch.formState;

// Further pages belong to the search on display, so they are offered only while the form shows that search.
function renderMoreButton() {
  getElement("more-hits").hidden = isFormEdited() || !(currentSearch?.cursor || currentSearch?.pendingHits.length > 0);
}

function renderPage(search) {
  const hits = search.pendingHits.splice(0, PAGE_HIT_COUNT);
  const rows = hits.map((hit) => createHitRow(hit, search.isQueryWord));
  const isFirstPage = !getElement("hits").hasChildNodes();
  getElement("hits").append(...rows);
  if (!isFirstPage) {
    rows[0]?.focus({ preventScroll: true });
  }
  renderMoreButton();
  hits.flatMap((hit) => Object.keys(hit.metadata)).forEach((name) => search.fieldNames.add(name));
  getElement("field-names").replaceChildren(...[...search.fieldNames].map((value) => createElement("option", { value })));
  renderAnswerStatus(search.answer);
}

async function showNextPage() {
  const search = currentSearch;
  if (search.isFetching) {
    return;
  }
  let error;
  if (search.pendingHits.length === 0) {
    renderStatus("muted", "Searching…");
    search.isFetching = true;
    error = await fetchHits(search).catch((reason) => reason);
    search.isFetching = false;
  }
  if (search === currentSearch && error) {
    renderStatus("error", `The search failed: ${error.status === 409 ? "the model has changed, so search again" : error.message}`);
  } else if (search === currentSearch) {
    renderPage(search);
  }
}

export function clearSearch() {
  currentSearch = null;
  getElement("hits").replaceChildren();
  getElement("field-names").replaceChildren();
  getElement("more-hits").hidden = getElement("search-link").hidden = true;
  getElement("search-link").removeAttribute("href");
  fillForm(new URLSearchParams());
  renderStatus("muted", "");
}

function runSavedSearch() {
  const parameters = loadSearch();
  clearSearch();
  fillForm(parameters);
  if (parameters.has("q")) {
    const request = buildRequest(parameters);
    const isQueryWord = createWordMatcher(request.query);
    currentSearch = { request, isQueryWord, formState: String(readForm()), pendingHits: [], fieldNames: new Set() };
    Object.assign(getElement("search-link"), { hidden: false, href: formatSearchLink() });
    showNextPage();
  }
}

const form = getElement("search-form");
form.addEventListener("submit", (event) => {
  event.preventDefault();
  saveSearch(readForm());
  runSavedSearch();
});
["input", "change"].forEach((type) => form.addEventListener(type, renderMoreButton));
form.addEventListener("filter-removed", () => {
  renderMoreButton();
  if (isFormEdited() && form.checkValidity()) {
    form.requestSubmit();
  }
});
getElement("more-hits").addEventListener("click", showNextPage);
addEventListener("popstate", runSavedSearch);
runSavedSearch();
