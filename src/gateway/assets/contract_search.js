// The contract search: runs the search of the current history entry, and shows its total, its facets and its hits.
import { clearFacets, renderActiveFilters, renderFacets } from "./contract_facets.js";
import { createContractRow, isUserField } from "./contract_hits.js";
import { buildSearch, fetchContracts, fetchCount, fetchHits, fetchSchema } from "./contract_requests.js";
import { convertHitToRow, saveRows } from "./csv_export.js";
import { formatCount, getElement } from "./elements.js";
import { loadSearch, saveSearch } from "./search_history.js";
import "./sign_in.js";

const PAGE_HIT_COUNT = 10;
const MAX_EXPORTED_HIT_COUNT = 1000;

// The search on display. A reply for any other is dropped.
let currentResults = null;
// The types of the declared fields, and "keyword" for the others that a hit has had. A search without hits keeps its facets.
const fieldTypes = new Map();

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
      renderStatus("error", `${description} failed: ${error.status === 409 ? "the model has changed, so search again" : error.message}.`);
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

async function showNextPage(results, isCurrent) {
  getElement("more-hits").hidden = true;
  renderStatus("muted", "Searching…");
  const answer = await fetchHits(results.search, { k: PAGE_HIT_COUNT, cursor: results.cursor }).finally(() => {
    getElement("more-hits").hidden &&= !(isCurrent() && results.cursor);
  });
  if (!isCurrent()) {
    return;
  }
  const rows = answer.hits.filter(({ id }) => id !== results.parameters.get("like")).map((hit) => createContractRow(hit, results));
  getElement("hits").append(...rows);
  if (results.cursor) {
    rows[0]?.focus({ preventScroll: true });
  }
  results.cursor = answer.next_cursor;
  getElement("more-hits").hidden = !results.cursor;
  renderStatus("done", "");
  const names = answer.hits.flatMap((hit) => Object.keys(hit.metadata));
  names.filter((name) => isUserField(name) && !fieldTypes.has(name)).forEach((name) => fieldTypes.set(name, "keyword"));
}

async function showSummary({ parameters }, isCurrent) {
  const counts = await Promise.all([fetchCount(parameters, { distinct: "document" }), fetchCount(parameters)]);
  if (isCurrent()) {
    const [contractCount, passageCount] = counts.map(({ count }) => Number(count));
    getElement("total").textContent = describeTotal(parameters, contractCount, passageCount);
    getElement("export-hits").hidden = passageCount === 0;
    getElement("export-contracts").hidden = contractCount === 0;
    const fields = [...fieldTypes].map(([field, type]) => ({ field, type }));
    renderFacets(fields, { parameters, hasContracts: contractCount > 0 || passageCount === 0, runSearch });
  }
}

function findSimilar(passageId) {
  const parameters = new URLSearchParams(currentResults.parameters);
  ["q", "match", "scope"].forEach((name) => parameters.delete(name));
  parameters.set("like", passageId);
  runSearch(parameters);
  scrollTo(0, 0);
}

function showSearch(parameters) {
  getElement("query").value = parameters.get("q") ?? "";
  getElement("match").value = parameters.get("match") ?? "";
  getElement("scope").value = parameters.get("scope") ?? "passage";
  ["hits", "total", "facets"].forEach((id) => getElement(id).replaceChildren());
  ["more-hits", "export-hits", "export-contracts"].forEach((id) => (getElement(id).hidden = true));
  currentResults = ["q", "match", "like"].some((name) => parameters.has(name)) ? { parameters, documentDigests: new Map(), findSimilar } : null;
  getElement("results").hidden = currentResults === null;
  if (currentResults === null) {
    return;
  }
  const results = currentResults;
  renderActiveFilters(parameters, runSearch);
  renderStatus("muted", "Searching…");
  runStep(results, "The search", async (isCurrent) => {
    const [search, declarations] = await Promise.all([buildSearch(parameters), fetchSchema()]);
    if (isCurrent()) {
      results.search = search;
      declarations.forEach(({ field, type }) => fieldTypes.set(field, type));
      await showNextPage(results, isCurrent);
      await runStep(results, "The count", () => isCurrent() && showSummary(results, isCurrent));
    }
  });
}

function runSearch(parameters) {
  saveSearch(parameters);
  showSearch(parameters);
}

// The filters stay. A new description replaces "More like this".
function readForm() {
  const parameters = new URLSearchParams(currentResults?.parameters ?? loadSearch());
  const [q, match] = [getElement("query").value.trim(), getElement("match").value.trim()];
  const like = q === "" && parameters.get("like");
  for (const [name, value] of Object.entries({ q, match, like, scope: getElement("scope").value === "document" && "document" })) {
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
  clearFacets();
}

addExport("export-hits", "hits.csv", async ({ search }) => {
  const { hits } = await fetchHits(search, { k: MAX_EXPORTED_HIT_COUNT, highlight: false });
  return [hits.map(convertHitToRow), hits.length === MAX_EXPORTED_HIT_COUNT ? "That is the limit for hits. The contract list has none." : ""];
});
addExport("export-contracts", "contracts.csv", async ({ parameters }) => [
  (await fetchContracts(parameters)).map(({ value, count }) => new Map(Object.entries({ document: value, count }))),
]);
getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch(readForm());
});
getElement("scope").addEventListener("change", () => currentResults && runSearch(readForm()));
getElement("more-hits").addEventListener("click", () => runStep(currentResults, "The search", showNextPage.bind(null, currentResults)));
addEventListener("unauthorized", () => {
  clearPage();
  getElement("key-form").hidden = false;
  getElement("page").hidden = true;
});
addEventListener("popstate", () => showSearch(loadSearch()));
// The back-forward cache would bring back the hits and the key of a user who has signed out.
addEventListener("pagehide", clearPage);
addEventListener("pageshow", (event) => event.persisted && location.reload());
showSearch(loadSearch());
// Shows the sign-in form before the first search. A search reports any other error.
fetchSchema().catch(() => {});
