// The contract search: runs the search of the current history entry, and shows its total, its facets and its hits.
import { addTypedRanges, clearFacets, renderActiveFilters, renderFacets } from "./contract_facets.js";
import { createContractRow, isUserField } from "./contract_hits.js";
import { buildSearch, describeError, fetchBestHits, fetchContracts, fetchCount, fetchSchema, hashText, listFilters } from "./contract_requests.js";
import { convertHitToRow, saveRows } from "./csv_export.js";
import { DocumentVersions } from "./document_versions.js";
import { formatCount, getElement } from "./elements.js";
import { loadSearch, saveSearch } from "./search_history.js";
import "./sign_in.js";

const PAGE_HIT_COUNT = 10;
const MAX_EXPORTED_HIT_COUNT = 1000;

// The search on display. A reply for any other is dropped.
let currentResults = null;
// The types of the declared fields, and "keyword" for the others that a hit has had. A search without hits keeps its facets.
const fieldTypes = new Map();
// The texts of "More like this", by their hashes.
const likedTexts = new Map();

const formatAmount = (count, noun) => `${formatCount(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;

function renderStatus(className, textContent) {
  Object.assign(getElement("search-status"), { className, textContent });
}

// Runs one step for the search on display, and shows its error.
async function runStep(results, description, step) {
  try {
    await step(() => results === currentResults);
  } catch (error) {
    if (results === currentResults) {
      renderStatus("error", `${description} failed: ${describeError(error)}.`);
    }
  }
}

// The description of a clause only ranks, so the total depends on the terms and the filters alone.
function describeTotal(parameters, contractCount, passageCount) {
  if (contractCount === 0) {
    return passageCount === 0 ? "No contract matches" : formatAmount(passageCount, "passage");
  }
  const contracts = formatAmount(contractCount, "contract");
  if (!parameters.has("match")) {
    return `${contracts}, the closest in meaning first`;
  }
  const verb = contractCount === 1 ? "matches" : "match";
  return parameters.get("scope") === "document" ? `${contracts} ${verb}` : `${contracts} ${verb}, in ${formatAmount(passageCount, "passage")}`;
}

// An amendment can move a contract to a page that has already been fetched.
function renderListStatus({ cursor, hits, contractCount }) {
  const isIncomplete = !cursor && hits.length < contractCount;
  const notice = `The list has only ${formatCount(hits.length)} of them. The contracts have changed, so search again.`;
  renderStatus(isIncomplete ? "error" : "done", isIncomplete ? notice : "");
}

// A hidden button would make the list look complete, and a disabled one would lose the keyboard focus.
function renderMoreButton(textContent, isBusy = false) {
  Object.assign(getElement("more-hits"), { textContent, ariaDisabled: String(isBusy) });
}

async function showNextPage(results, isCurrent) {
  renderMoreButton("Searching…", true);
  renderStatus("muted", "Searching…");
  let answer;
  try {
    answer = await fetchBestHits(results.search, { k: PAGE_HIT_COUNT, cursor: results.cursor });
    await results.documentVersions.addHits(answer.hits);
  } finally {
    if (isCurrent()) {
      renderMoreButton("More results");
    }
  }
  if (!isCurrent()) {
    return;
  }
  results.hits.push(...answer.hits);
  const rows = answer.hits.filter(({ id }) => id !== results.parameters.get("like")).map((hit) => createContractRow(hit, results));
  getElement("hits").append(...rows);
  if (results.cursor) {
    rows[0]?.focus({ preventScroll: true });
  }
  results.cursor = answer.next_cursor;
  getElement("more-hits").hidden = !results.cursor;
  renderListStatus(results);
  const names = answer.hits.flatMap((hit) => Object.keys(hit.metadata));
  names.filter((name) => isUserField(name) && !fieldTypes.has(name)).forEach((name) => fieldTypes.set(name, "keyword"));
}

async function showSummary(results, isCurrent) {
  const { parameters } = results;
  const counts = await Promise.all([fetchCount(parameters, { distinct: "document" }), fetchCount(parameters)]);
  if (isCurrent()) {
    const [contractCount, passageCount] = counts.map(({ count }) => Number(count));
    getElement("total").textContent = describeTotal(parameters, contractCount, passageCount);
    results.contractCount = contractCount;
    if (!results.cursor) {
      renderListStatus(results);
    }
    getElement("export-hits").hidden = passageCount === 0;
    getElement("export-contracts").hidden = contractCount === 0;
    const fields = [...fieldTypes].map(([field, type]) => ({ field, type }));
    renderFacets(fields, { parameters, hasContracts: contractCount > 0 || passageCount === 0, runSearch });
  }
}

// After a failure, the ranges in use stay, since one of them may be its cause.
function renderRanges(parameters) {
  const names = new Set(listFilters(parameters).filter(({ operator }) => operator !== "is").map(({ field }) => field));
  renderFacets([...names].map((field) => ({ field, isOpen: true })), { parameters, runSearch });
}

function findSimilar({ id, text }) {
  const parameters = new URLSearchParams(currentResults.parameters);
  ["q", "match", "scope"].forEach((name) => parameters.delete(name));
  parameters.set("like", id);
  parameters.set("like_hash", hashText(text));
  likedTexts.set(hashText(text), text);
  runSearch(parameters);
  scrollTo(0, 0);
}

function showSearch(parameters) {
  getElement("query").value = parameters.get("q") ?? "";
  getElement("match").value = parameters.get("match") ?? "";
  getElement("scope").value = parameters.get("scope") ?? "passage";
  ["hits", "total", "facets"].forEach((id) => getElement(id).replaceChildren());
  ["more-hits", "export-hits", "export-contracts"].forEach((id) => (getElement(id).hidden = true));
  currentResults = ["q", "match", "like"].some((name) => parameters.has(name)) ? { parameters, hits: [], documentVersions: new DocumentVersions(), findSimilar } : null;
  getElement("results").hidden = currentResults === null;
  if (currentResults === null) {
    return;
  }
  const results = currentResults;
  renderActiveFilters(parameters, runSearch);
  renderStatus("muted", "Searching…");
  runStep(results, "The search", async (isCurrent) => {
    const [search, declarations] = await Promise.all([buildSearch(parameters, likedTexts), fetchSchema()]);
    if (isCurrent()) {
      results.search = search;
      declarations.forEach(({ field, type }) => fieldTypes.set(field, type));
      await showNextPage(results, isCurrent).catch((error) => {
        if (isCurrent()) {
          renderRanges(parameters);
        }
        throw error;
      });
    }
    if (isCurrent()) {
      // The error replaces the total, where a later page does not erase it.
      await showSummary(results, isCurrent).catch((error) => {
        if (isCurrent()) {
          getElement("total").textContent = `The count failed: ${describeError(error)}.`;
          renderRanges(parameters);
        }
      });
    }
  });
}

function runSearch(parameters) {
  saveSearch(parameters);
  showSearch(parameters);
}

// The filters stay. A new description or new terms replace "More like this".
function readForm() {
  const parameters = addTypedRanges(new URLSearchParams(currentResults?.parameters ?? loadSearch()));
  const [q, match] = [getElement("query").value.trim(), getElement("match").value.trim()];
  const [like, likeHash] = ["like", "like_hash"].map((name) => q === "" && match === "" && parameters.get(name));
  for (const [name, value] of Object.entries({ q, match, like, like_hash: likeHash, scope: getElement("scope").value === "document" && "document" })) {
    value ? parameters.set(name, value) : parameters.delete(name);
  }
  return parameters;
}

function addExport(buttonId, fileName, fetchRows) {
  getElement(buttonId).addEventListener("click", () => {
    const results = currentResults;
    renderStatus("muted", "Exporting…");
    runStep(results, "The export", async (isCurrent) => {
      const [rows, note = ""] = await fetchRows(results);
      if (isCurrent()) {
        saveRows(fileName, rows);
        renderStatus("done", `Saved ${formatAmount(rows.length, "row")} as ${fileName}. ${note}`.trim());
      }
    });
  });
}

function clearPage() {
  showSearch(new URLSearchParams());
  fieldTypes.clear();
  likedTexts.clear();
  clearFacets();
}

addExport("export-hits", "hits.csv", async ({ search, hits: shownHits }) => {
  const { hits } = await fetchBestHits(search, { k: MAX_EXPORTED_HIT_COUNT, highlight: search.scope === "document" });
  const formatHit = (hit) => JSON.stringify([hit?.id, hit?.text, hit?.metadata]);
  if (shownHits.slice(0, MAX_EXPORTED_HIT_COUNT).some((hit, index) => formatHit(hit) !== formatHit(hits[index]))) {
    throw new Error("the hits on display have changed, so search again");
  }
  return [hits.map(convertHitToRow), hits.length === MAX_EXPORTED_HIT_COUNT ? "That is the limit for hits, so more may match. The contract list has no limit." : ""];
});
addExport("export-contracts", "contracts.csv", async ({ parameters }) => [
  (await fetchContracts(parameters)).map(({ value, count }) => new Map(Object.entries({ document: value, count }))),
]);
getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch(readForm());
});
getElement("scope").addEventListener("change", () => currentResults && runSearch(readForm()));
getElement("more-hits").addEventListener("click", ({ target }) => {
  if (target.ariaDisabled !== "true") {
    runStep(currentResults, "The search", showNextPage.bind(null, currentResults));
  }
});
addEventListener("unauthorized", () => {
  clearPage();
  getElement("key-form").hidden = false;
  getElement("page").hidden = true;
});
["popstate", "repeat-search"].forEach((type) => addEventListener(type, () => showSearch(loadSearch())));
// The back-forward cache would bring back the hits and the key of a user who has signed out.
addEventListener("pagehide", clearPage);
addEventListener("pageshow", (event) => event.persisted && location.reload());
showSearch(loadSearch());
// Shows the sign-in form before the first search. A search reports any other error.
fetchSchema().catch(() => {});
