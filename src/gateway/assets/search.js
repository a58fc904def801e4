// Runs the search of the current history entry, and shows its pages.
import { parseExactJson, requestText } from "./api.js";
import { createElement, getElement } from "./elements.js";
import { hideFieldValues } from "./field_values.js";
import { createHitRow } from "./hits.js";
import { createWordMatcher } from "./passage_text.js";
import { describeTextConditions } from "./query_syntax.js";
import { buildRequest, fillForm, quoteInput, readForm } from "./search_form.js";
import { formatSearchLink, loadSearch, saveSearch } from "./search_history.js";

const PAGE_HIT_COUNT = 10;
// A re-ranked answer has no cursor, and the same order for every k up to this one.
const RERANKED_HIT_COUNT = 50;
const MAX_LISTED_SHARD_COUNT = 20;

// The search on display. A reply for any other is dropped.
let currentSearch = null;

// Metadata keeps its numbers as their source text.
function parseAnswer(text) {
  const [answer, exact] = [JSON.parse(text), parseExactJson(text)];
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
  search.isAtRerankLimit = search.request.rerank && answer.hits.length === k;
  // Later pages do not bring back what a partial page has left out.
  search.answer = search.answer?.partial ? search.answer : answer;
}

const isFormEdited = () => currentSearch !== null && String(readForm()) !== currentSearch.formState;

// Further pages belong to the search on display, so they are offered only while the form shows that search.
function renderMoreButton() {
  getElement("more-hits").hidden = isFormEdited() || !(currentSearch?.cursor || currentSearch?.pendingHits.length > 0);
}

function renderNotes({ request, fieldNames, pendingHits, isAtRerankLimit }) {
  const notes = describeTextConditions(request);
  if (typeof request.collapse === "string" && getElement("hits").hasChildNodes() && !fieldNames.has(request.collapse.normalize())) {
    notes.push(`No hit has the field “${request.collapse}”, so every passage is listed.`);
  }
  getElement("search-notes").textContent = notes.join(" ");
  getElement("rerank-limit").hidden = !isAtRerankLimit || pendingHits.length > 0;
}

function renderPage(search) {
  const hits = search.pendingHits.splice(0, PAGE_HIT_COUNT);
  const rows = hits.map((hit) => createHitRow(hit, search.isQueryWord));
  const isFirstPage = !getElement("hits").hasChildNodes();
  getElement("hits").append(...rows);
  if (!isFirstPage) {
    (rows[0] ?? getElement("hits").lastElementChild).focus({ preventScroll: true });
  }
  renderMoreButton();
  for (const [name, value] of hits.flatMap((hit) => Object.entries(hit.metadata))) {
    if ([value].flat().some((element) => element !== null)) {
      search.fieldNames.add(name.normalize());
    }
  }
  // After a search without hits, the earlier names help to correct the filter.
  if (search.fieldNames.size > 0) {
    getElement("field-names").replaceChildren(...[...search.fieldNames].map((name) => createElement("option", { value: quoteInput(name) })));
  }
  renderNotes(search);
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

function clearResults() {
  currentSearch = null;
  getElement("hits").replaceChildren();
  getElement("search-notes").replaceChildren();
  getElement("more-hits").hidden = getElement("rerank-limit").hidden = getElement("search-link").hidden = true;
  getElement("search-link").removeAttribute("href");
  renderStatus("muted", "");
  hideFieldValues();
}

export function clearSearch() {
  clearResults();
  getElement("field-names").replaceChildren();
  fillForm(new URLSearchParams());
}

// The form must show the search of the current history entry.
function runSearch(parameters) {
  clearResults();
  if (!parameters.has("q")) {
    return;
  }
  const request = buildRequest(parameters);
  if (request.query.trim() === "" && request.excludes.length > 0) {
    renderStatus("error", "The query only excludes words. Add one to search for.");
    return;
  }
  const isQueryWord = createWordMatcher(request.query);
  currentSearch = { request, isQueryWord, formState: String(readForm()), pendingHits: [], fieldNames: new Set() };
  Object.assign(getElement("search-link"), { hidden: false, href: formatSearchLink() });
  showNextPage();
}

function runSavedSearch() {
  const parameters = loadSearch();
  fillForm(parameters);
  runSearch(parameters);
}

const form = getElement("search-form");
form.addEventListener("submit", (event) => {
  event.preventDefault();
  // Filling the form again would replace the filter row that has the keyboard focus.
  saveSearch(readForm());
  runSearch(readForm());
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
