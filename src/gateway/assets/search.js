// Runs the search of the current history entry, and shows its pages.
import { parseExactJson, requestText, retryRateLimited } from "./api.js";
import { DocumentVersions } from "./document_versions.js";
import { createElement, getElement } from "./elements.js";
import { hideFieldValues } from "./field_values.js";
import { createHitRow } from "./hits.js";
import { createWordMatcher } from "./passage_text.js";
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

function describeExcludedShards({ exclusionReasons, shardCount }) {
  const listed = [...exclusionReasons].slice(0, MAX_LISTED_SHARD_COUNT).map(([shard, reason]) => `${shard} (${reason})`);
  const unlistedCount = exclusionReasons.size - listed.length;
  return (
    `Partial answer: ${shardCount - exclusionReasons.size} of ${shardCount} shards were searched, so better matches may exist. ` +
    `Left out: ${listed.join(", ")}${unlistedCount > 0 ? ` and ${unlistedCount} more` : ""}.`
  );
}

// The warning of a partial list is a part of every status, for as long as the list is on display.
function renderStatus(className, text) {
  const textContent = currentSearch?.isPartial ? `${text} ${describeExcludedShards(currentSearch)}`.trim() : text;
  Object.assign(getElement("search-status"), { className: currentSearch?.isPartial ? "partial" : className, textContent });
}

function renderAnswerStatus({ isPartial, exclusionReasons, shardCount, tookMs }) {
  const sentences = getElement("hits").hasChildNodes() || exclusionReasons.size === shardCount ? [] : ["No results."];
  if (!isPartial) {
    sentences.push(`Full answer from all ${shardCount} shards in ${tookMs.toFixed(1)} ms.`);
  }
  renderStatus("full", sentences.join(" "));
}

// Returns the next page. A re-ranked answer is fetched again for each, because a new wall may hide some of its hits.
async function fetchHits(search) {
  const k = search.request.rerank ? RERANKED_HIT_COUNT : PAGE_HIT_COUNT;
  const answer = parseAnswer(await retryRateLimited(() => requestText("v1/search", { ...search.request, k, cursor: search.cursor })));
  const newHits = search.request.rerank ? answer.hits.filter(({ id }) => !search.shownIds.has(id)) : answer.hits;
  const hits = newHits.slice(0, PAGE_HIT_COUNT);
  await search.documentVersions.addHits(hits);
  hits.forEach(({ id }) => search.shownIds.add(id));
  search.cursor = answer.next_cursor;
  search.hasMoreHits = Boolean(search.cursor) || newHits.length > hits.length;
  search.isAtRerankLimit = search.request.rerank && answer.hits.length === k && !search.hasMoreHits;
  search.shardCount = answer.shards.total;
  search.tookMs = answer.took_ms;
  // Later pages do not bring back what a partial page has left out.
  search.isPartial ||= answer.partial;
  answer.shards.excluded.forEach(({ shard, reason }) => search.exclusionReasons.set(shard, search.exclusionReasons.get(shard) ?? reason));
  return hits;
}

const isFormEdited = () => currentSearch !== null && String(readForm()) !== currentSearch.formState;

// Further pages belong to the search on display, so they are offered only while the form shows that search.
function renderMoreButton() {
  getElement("more-hits").hidden = isFormEdited() || !currentSearch?.hasMoreHits;
}

function renderNotes({ request, fieldNames, isAtRerankLimit }) {
  const notes = request.match ? [`Only passages that match: ${request.match}`] : [];
  if (typeof request.collapse === "string" && getElement("hits").hasChildNodes() && !fieldNames.has(request.collapse.normalize())) {
    notes.push(`No hit has the field “${request.collapse}”, so every passage is listed.`);
  }
  getElement("search-notes").textContent = notes.join(" ");
  getElement("rerank-limit").hidden = !isAtRerankLimit;
}

function renderPage(search, hits) {
  const rows = hits.map((hit) => createHitRow(hit, search));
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
  renderAnswerStatus(search);
}

async function showNextPage() {
  const search = currentSearch;
  if (search.isFetching) {
    return;
  }
  renderStatus("muted", "Searching…");
  search.isFetching = true;
  const { hits, error } = await fetchHits(search).then((hits) => ({ hits }), (error) => ({ error }));
  search.isFetching = false;
  if (search === currentSearch && error) {
    renderStatus("error", `The search failed: ${error.status === 409 ? "the model has changed, so search again" : error.message}.`);
  } else if (search === currentSearch) {
    renderPage(search, hits);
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
  if (!parameters.has("q") && !parameters.has("match")) {
    return;
  }
  const request = buildRequest(parameters);
  const isQueryWord = createWordMatcher(request.query);
  currentSearch = {
    request,
    isQueryWord,
    formState: String(readForm()),
    shownIds: new Set(),
    exclusionReasons: new Map(),
    fieldNames: new Set(),
    documentVersions: new DocumentVersions(),
  };
  Object.assign(getElement("search-link"), { hidden: false, href: formatSearchLink() });
  showNextPage();
}

function runSavedSearch() {
  const parameters = loadSearch();
  fillForm(parameters);
  runSearch(parameters);
}

// Filling the form again would replace the filter row that has the keyboard focus.
function runFormSearch() {
  saveSearch(readForm());
  runSearch(readForm());
}

const form = getElement("search-form");
form.addEventListener("submit", (event) => {
  event.preventDefault();
  runFormSearch();
});
["input", "change"].forEach((type) => form.addEventListener(type, renderMoreButton));
form.addEventListener("filter-removed", () => {
  renderMoreButton();
  if (isFormEdited()) {
    runFormSearch();
  }
});
getElement("more-hits").addEventListener("click", showNextPage);
// The link is for copying. Following it would put the search in the browser's saved history.
getElement("search-link").addEventListener("click", (event) => event.preventDefault());
["popstate", "repeat-search"].forEach((type) => addEventListener(type, runSavedSearch));
runSavedSearch();
