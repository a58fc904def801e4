// The list item of one search hit.
import { createElement, formatCount } from "./elements.js";
import { createNeighbors } from "./neighbors.js";
import { createText } from "./passage_text.js";
import { filterByValue } from "./search_form.js";

// Further values are shown on request. The style sheet shortens each long value.
const MAX_LISTED_VALUE_COUNT = 3;
const MAX_LISTED_FIELD_COUNT = 8;

// The button shows only while the text is cut off or expanded, which depends on the window's width.
function createExpandButton(textElement) {
  const button = createElement("button", { className: "link expand", hidden: true, ariaExpanded: "false" }, "Show all");
  button.addEventListener("click", () => {
    const isExpanded = textElement.classList.toggle("expanded");
    Object.assign(button, { ariaExpanded: String(isExpanded), textContent: isExpanded ? "Show less" : "Show all" });
  });
  new ResizeObserver(() => {
    const isCut = textElement.classList.toggle("cut", textElement.scrollHeight > textElement.clientHeight + 1);
    button.hidden = !isCut && !textElement.classList.contains("expanded");
  }).observe(textElement);
  return button;
}

function createValue(name, value) {
  const text = createElement("bdi", {}, String(value));
  const onclick = () => filterByValue(name, String(value));
  return value === null ? text : createElement("button", { className: "link value", title: `Only ${name}: ${value}`, onclick }, text);
}

function createField([name, value], maxValueCount) {
  const values = [value].flat();
  const listed = values.slice(0, maxValueCount).flatMap((element) => [", ", createValue(name, element)]);
  const nameElement = createElement("bdi", { className: "field-name", title: name }, name);
  const label = createElement("span", { className: "field-label" }, nameElement, ":");
  return createElement("span", {}, " · ", label, " ", ...listed.slice(1), values.length > maxValueCount ? ", …" : "");
}

function createMetadata(metadata) {
  // The digests that `load` adds show only on request.
  const isDigest = ([name]) => /^document_(source|load|digest|content)$/.test(name);
  const entries = Object.entries(metadata).sort((first, second) => isDigest(first) - isDigest(second));
  const listedFieldCount = Math.min(MAX_LISTED_FIELD_COUNT, entries.filter((entry) => !isDigest(entry)).length);
  const fields = createElement("span", {});
  const button = createElement("button", { className: "link all-metadata" });
  function renderFields(isComplete) {
    const [maxFieldCount, maxValueCount] = isComplete ? [Infinity, Infinity] : [listedFieldCount, MAX_LISTED_VALUE_COUNT];
    fields.classList.toggle("complete", isComplete);
    fields.replaceChildren(...entries.slice(0, maxFieldCount).map((entry) => createField(entry, maxValueCount)));
    Object.assign(button, { ariaExpanded: String(isComplete), textContent: isComplete ? "Less metadata" : "All metadata" });
  }
  renderFields(false);
  button.addEventListener("click", () => renderFields(button.ariaExpanded === "false"));
  const isShortened = entries.length > listedFieldCount || entries.some(([, value]) => [value].flat().length > MAX_LISTED_VALUE_COUNT);
  const control = createElement("span", { hidden: !isShortened }, " · ", button);
  // Whether the style sheet cuts a name or value depends on the window's width.
  const observer = new ResizeObserver((changes) => (control.hidden &&= changes.every(({ target }) => target.scrollWidth <= target.clientWidth)));
  fields.querySelectorAll(".value, .field-name").forEach((element) => observer.observe(element));
  return [fields, control];
}

export function createHitRow({ id, score, text, metadata, page, clause, copy_count: copyCount }, search) {
  const textElement = createText(text, search.isQueryWord, "hit-text");
  const neighbors = createNeighbors({ id, text }, search);
  const copies = copyCount > 1 ? ` · ${formatCount(copyCount)} copies` : "";
  const location = `${clause ? ` · clause ${clause}` : ""}${page ? ` · page ${page}` : ""}`;
  return createElement(
    "li",
    { tabIndex: -1 },
    createElement("bdi", { className: "hit-id" }, id),
    createElement("small", {}, `${location} · score ${score.toFixed(3)}${copies}`, ...createMetadata(metadata)),
    neighbors?.above ?? "",
    textElement,
    neighbors?.below ?? "",
    createElement("div", { className: "actions" }, createExpandButton(textElement), neighbors?.button ?? ""),
  );
}
