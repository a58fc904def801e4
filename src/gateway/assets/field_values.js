// Offers the values of a filter's field, with the numbers of their passages.
import { parseExactJson, requestText } from "./api.js";
import { createElement, formatCount, getElement } from "./elements.js";
import { buildFilter, quoteInput, readFilterRow, unquoteInput } from "./search_form.js";

const MAX_OFFERED_VALUE_COUNT = 12;
const COUNT_TIMEOUT_MS = 30000;

const form = getElement("search-form");
const panel = getElement("field-values");

// The filter row that the panel belongs to, its request, and the groups once they have arrived.
let currentOffer = null;

export function hideFieldValues() {
  currentOffer = null;
  panel.hidden = true;
  panel.replaceChildren();
}

// The counts obey the terms and the filters of the other fields.
function buildCountRequest(field) {
  const rows = [...getElement("filters").children].map(readFilterRow);
  const filter = buildFilter(rows.filter(([name, , value]) => name !== "" && value !== "" && unquoteInput(name) !== field));
  return { group_by: field, filter, match: getElement("match").value || undefined };
}

function chooseValue(row, value) {
  Object.assign(row.children.value, { value: quoteInput(value) }).focus();
  hideFieldValues();
  if (form.checkValidity()) {
    form.requestSubmit();
  }
}

function renderOffer({ row, field, groups, message }) {
  const typed = unquoteInput(row.children.value.value).toLowerCase();
  const matches = groups?.filter(({ value }) => value.toLowerCase().includes(typed)) ?? [];
  const buttons = matches.slice(0, MAX_OFFERED_VALUE_COUNT).map(({ value, count }) =>
    createElement(
      "button",
      { type: "button", title: value, onclick: () => chooseValue(row, value) },
      createElement("bdi", {}, value),
      createElement("small", {}, ` ${formatCount(count)}`),
    ),
  );
  const unlistedCount = matches.length - buttons.length;
  const emptyMessage = groups?.length === 0 ? `No matching passage has the field ${field}.` : "No value has this text.";
  const note = unlistedCount > 0 ? `and ${formatCount(unlistedCount)} more; type to narrow them` : buttons.length > 0 ? "" : emptyMessage;
  panel.replaceChildren(...buttons, createElement("small", {}, message ?? note));
  panel.hidden = false;
}

const hasOfferFor = (request) => JSON.stringify(request) === JSON.stringify(currentOffer?.request);

async function offerFieldValues(row) {
  const field = unquoteInput(row.children.field.value);
  if (field === "") {
    hideFieldValues();
    return;
  }
  const request = buildCountRequest(field);
  if (currentOffer?.row === row && hasOfferFor(request)) {
    renderOffer(currentOffer);
    return;
  }
  const offer = (currentOffer = { row, field, request, message: "Counting…" });
  renderOffer(offer);
  try {
    const { groups } = parseExactJson(await requestText("v1/count", request, COUNT_TIMEOUT_MS));
    Object.assign(offer, { groups: groups.map(({ value, count }) => ({ value: String(value), count: Number(count) })), message: null });
  } catch (error) {
    offer.message = `The values are not available: ${error.message}`;
  }
  if (offer === currentOffer) {
    renderOffer(offer);
  }
}

function handleFilterEvent({ type, target }) {
  if (type === "change" ? target.name === "field" : target.name === "value") {
    offerFieldValues(target.parentElement);
  }
}

function hideOutdatedOffer() {
  if (currentOffer !== null && !hasOfferFor(buildCountRequest(unquoteInput(currentOffer.row.children.field.value)))) {
    hideFieldValues();
  }
}

["change", "input"].forEach((type) => form.addEventListener(type, hideOutdatedOffer));
["change", "focusin", "input"].forEach((type) => getElement("filters").addEventListener(type, handleFilterEvent));
["submit", "filter-removed"].forEach((type) => form.addEventListener(type, hideFieldValues));
