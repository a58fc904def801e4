// The search form, and its two serializations: URL parameters and the body of POST /v1/search.
import { removeConnectors } from "./api.js";
import { getElement } from "./elements.js";

// Reading texts can take longer than the gateway's default timeout.
const MATCH_TIMEOUT_MS = 4000;

const form = getElement("search-form");

// An input cannot hold a line break, and is trimmed. As on the command line, a JSON string spells any text.
export const quoteInput = (text) => (/^$|^["\s]|\s$|[\r\n]/.test(text) ? JSON.stringify(text) : text);

export function unquoteInput(input = "") {
  const text = input.trim();
  try {
    return text.startsWith('"') ? JSON.parse(text) : text;
  } catch {
    return text;
  }
}

function addFilterRow(values = []) {
  const row = getElement("filter-template").content.firstElementChild.cloneNode(true);
  values.forEach((value, index) => (row.children[index].value = value ?? ""));
  row.querySelector("button").addEventListener("click", () => {
    row.remove();
    getElement("add-filter").focus();
    form.dispatchEvent(new Event("filter-removed"));
  });
  getElement("filters").append(row);
  return row;
}

function listFilters(parameters) {
  const [operators, values] = [parameters.getAll("operator"), parameters.getAll("value")];
  return parameters.getAll("field").map((field, index) => [field, operators[index], values[index]]);
}

function updateCollapseField() {
  const input = getElement("collapse-field");
  input.hidden = input.disabled = getElement("collapse").value !== "field";
}

function updateQueryRequirement() {
  getElement("query").required = getElement("match").value === "";
}

// A filter row counts only once it is complete.
export function readForm() {
  const rows = [...getElement("filters").children];
  const isInUse = (control) => !control.disabled && (control.type !== "checkbox" || control.checked) && control.name && control.value;
  const isInIncompleteRow = ({ parentElement }) => rows.includes(parentElement) && readFilterRow(parentElement).includes("");
  return new URLSearchParams([...form.elements].filter((control) => isInUse(control) && !isInIncompleteRow(control)).map(({ name, value }) => [name, value]));
}

export function fillForm(parameters) {
  getElement("query").value = parameters.get("q") ?? "";
  getElement("match").value = parameters.get("match") ?? "";
  getElement("collapse").value = parameters.get("collapse") ?? "";
  getElement("collapse-field").value = parameters.get("by") ?? "document";
  getElement("rerank").checked = parameters.has("rerank");
  getElement("filters").replaceChildren();
  listFilters(parameters).forEach(addFilterRow);
  updateCollapseField();
  updateQueryRequirement();
}

// Several "is" rows of one field are alternatives. All other rows have to hold.
export function buildFilter(rows) {
  const conditions = [];
  const alternativesByField = new Map();
  for (const [rawField, operator, rawValue] of rows) {
    const [field, value] = [unquoteInput(rawField), unquoteInput(rawValue)];
    if (operator !== "any_of") {
      conditions.push({ [field]: { [operator]: operator === "none_of" ? [value] : value } });
    } else {
      alternativesByField.set(field, [...(alternativesByField.get(field) ?? []), value]);
    }
  }
  conditions.push(...[...alternativesByField].map(([field, values]) => ({ [field]: values })));
  return conditions.length > 0 ? conditions : undefined;
}

export function buildRequest(parameters) {
  const match = parameters.get("match") ?? undefined;
  return {
    query: parameters.get("q") ?? removeConnectors(match),
    match,
    timeout_ms: match ? MATCH_TIMEOUT_MS : undefined,
    filter: buildFilter(listFilters(parameters)),
    collapse: { text: true, field: (parameters.get("by") ?? "document").trim() }[parameters.get("collapse")],
    rerank: parameters.has("rerank") || undefined,
  };
}

// Returns the row's field, operator and value.
export const readFilterRow = (row) => [...row.querySelectorAll("[name]")].map((control) => control.value);

// Searches again, for passages with this value only. The field's other "is" rows would be alternatives, so they go.
export function filterByValue(field, value) {
  for (const row of [...getElement("filters").children]) {
    const [rowField, operator, rowValue] = readFilterRow(row);
    if (rowValue === "" || (unquoteInput(rowField) === field && operator === "any_of")) {
      row.remove();
    }
  }
  addFilterRow([quoteInput(field), "any_of", quoteInput(value)]).querySelector("button").focus();
  form.requestSubmit();
}

getElement("add-filter").addEventListener("click", () => addFilterRow().firstElementChild.focus());
getElement("collapse").addEventListener("change", updateCollapseField);
getElement("match").addEventListener("input", updateQueryRequirement);
