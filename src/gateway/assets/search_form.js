// The search form, and its two serializations: URL parameters and the body of POST /v1/search.
import { getElement } from "./elements.js";

const form = getElement("search-form");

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

export function readForm() {
  return new URLSearchParams([...new FormData(form)].filter(([, value]) => value !== ""));
}

export function fillForm(parameters) {
  getElement("query").value = parameters.get("q") ?? "";
  getElement("collapse").value = parameters.get("collapse") ?? "";
  getElement("collapse-field").value = parameters.get("by") ?? "document";
  getElement("rerank").checked = parameters.has("rerank");
  getElement("filters").replaceChildren();
  listFilters(parameters).forEach(addFilterRow);
  updateCollapseField();
}

// Several "is" rows of one field are alternatives. All other rows have to hold.
function buildFilter(parameters) {
  const conditions = [];
  const alternativesByField = new Map();
  for (const [rawField, operator, rawValue] of listFilters(parameters)) {
    const [field, value] = [rawField.trim(), rawValue?.trim() ?? ""];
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
  return {
    query: parameters.get("q"),
    filter: buildFilter(parameters),
    collapse: { text: true, field: (parameters.get("by") ?? "document").trim() }[parameters.get("collapse")],
    rerank: parameters.has("rerank") || undefined,
  };
}

getElement("add-filter").addEventListener("click", () => addFilterRow().firstElementChild.focus());
getElement("collapse").addEventListener("change", updateCollapseField);
