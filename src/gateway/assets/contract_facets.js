// The filters beside the hits of the contract search: the values of a field with their numbers of contracts, or a range.
import { describeError, fetchCount, listFilters } from "./contract_requests.js";
import { createElement, formatCount, getElement } from "./elements.js";

const MAX_FACET_COUNT = 20;
const MAX_LISTED_VALUE_COUNT = 8;
// Each open facet costs a count over all shards. On a phone, they would push the hits out of view.
const INITIALLY_OPEN_COUNT = matchMedia("(max-width: 760px)").matches ? 0 : 3;

// Whether the user has opened or closed a facet, by field.
const openStates = new Map();

function replaceValues(parameters, name, values) {
  const changed = new URLSearchParams(parameters);
  changed.delete(name);
  values.forEach((value) => changed.append(name, value));
  return changed;
}

// Returns parameters with the ranges that the side panel shows, so that no other change discards one that has been typed.
export const addTypedRanges = (parameters) =>
  [...getElement("facets").querySelectorAll("form input")].reduce(
    (changed, { name, value }) => replaceValues(changed, name, value.trim() ? [value.trim()] : []),
    parameters,
  );

// The counts ignore the field's own choices, which are alternatives.
async function createValueList(field, { parameters, hasContracts, runSearch }) {
  const name = `is:${field}`;
  const chosen = parameters.getAll(name);
  const reply = await fetchCount(replaceValues(parameters, name, []), { group_by: field, distinct: hasContracts ? "document" : undefined });
  const groups = reply.groups.map(({ value, count }) => ({ value: String(value), count }));
  // A ticked value without matches stays, so that it can be unticked.
  groups.push(...chosen.filter((value) => !groups.some((group) => group.value === value)).map((value) => ({ value, count: 0 })));
  const createChoice = ({ value, count }) => {
    const checked = chosen.includes(value);
    const onchange = () => runSearch(replaceValues(addTypedRanges(parameters), name, checked ? chosen.filter((each) => each !== value) : [...chosen, value]));
    const checkbox = createElement("input", { type: "checkbox", checked, onchange });
    return createElement("label", {}, checkbox, createElement("bdi", {}, value), createElement("small", {}, formatCount(count)));
  };
  const list = createElement("div", {});
  const input = createElement("input", { type: "search", placeholder: `Find among ${formatCount(groups.length)}`, ariaLabel: `Find a value of ${field}` });
  function renderList() {
    const matches = groups.filter(({ value }) => value.toLowerCase().includes(input.value.toLowerCase()));
    const listed = matches.filter(({ value }, index) => index < MAX_LISTED_VALUE_COUNT || chosen.includes(value));
    list.replaceChildren(...listed.map(createChoice), listed.length > 0 ? "" : createElement("small", {}, "No value."));
  }
  input.addEventListener("input", renderList);
  renderList();
  return groups.length > MAX_LISTED_VALUE_COUNT ? [input, list] : [list];
}

async function createRangeForm(field, { parameters, runSearch }) {
  const inputs = Object.entries({ gte: "from", lte: "to" }).map(([operator, placeholder]) => {
    const name = `${operator}:${field}`;
    return createElement("input", { name, placeholder, ariaLabel: `${field} ${placeholder}`, value: parameters.get(name) ?? "" });
  });
  const form = createElement("form", { className: "row" }, ...inputs, createElement("button", {}, "Set"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runSearch(addTypedRanges(parameters));
  });
  return [form];
}

function createFacet({ field, type, isOpen }, index, view) {
  const content = createElement("div", {}, createElement("small", {}, "Counting…"));
  const summary = createElement("summary", {}, createElement("bdi", {}, field));
  const facet = createElement("details", { open: isOpen ?? openStates.get(field) ?? index < INITIALLY_OPEN_COUNT }, summary, content);
  summary.addEventListener("click", () => openStates.set(field, !facet.open));
  // An open facet gets this event too.
  async function loadContent() {
    const showError = (error) => [createElement("small", {}, `The count failed: ${describeError(error)}.`)];
    content.replaceChildren(...(await (type === "keyword" ? createValueList : createRangeForm)(field, view).catch(showError)));
  }
  facet.addEventListener("toggle", loadContent, { once: true });
  return facet;
}

// fields has {field, type, isOpen}, of which isOpen is optional. view has the search's parameters, hasContracts, and the function runSearch(parameters).
export function renderFacets(fields, view) {
  getElement("facets").replaceChildren(...fields.slice(0, MAX_FACET_COUNT).map((field, index) => createFacet(field, index, view)));
}

// Shows a button that removes it for each condition that the form does not show.
export function renderActiveFilters(parameters, runSearch) {
  const conditions = listFilters(parameters).map(({ name, operator, field, value }) => [name, value, `${field}${{ is: ":", gte: " from", lte: " to" }[operator]} ${value}`]);
  conditions.push(...parameters.getAll("like").map((id) => ["like", id, `Like ${id}, in other contracts`]));
  const buttons = conditions.map(([name, value, label]) => {
    const onclick = () => runSearch(replaceValues(addTypedRanges(parameters), name, parameters.getAll(name).filter((each) => each !== value)));
    return createElement("button", { onclick, ariaLabel: `Remove ${label}` }, createElement("bdi", {}, label), " ×");
  });
  getElement("active-filters").replaceChildren(...buttons);
}

export function clearFacets() {
  openStates.clear();
  getElement("facets").replaceChildren();
  getElement("active-filters").replaceChildren();
}
