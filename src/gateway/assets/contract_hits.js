// The list item of one contract in the contract search.
import { fetchContractHits } from "./contract_requests.js";
import { getDocumentId } from "./document_versions.js";
import { createElement } from "./elements.js";
import { createNeighbors, showButtonError } from "./neighbors.js";

const MAX_LISTED_FIELD_COUNT = 6;
const MAX_VALUE_LENGTH = 80;
const CONTRACT_HIT_COUNT = 5;

// `load` adds the others, which identify the file.
export const isUserField = (name) => !/^document(_source|_load|_digest|_content)?$/.test(name);

// The offsets of highlights count code points.
function createHighlightedText({ text, highlights = [] }) {
  const characters = [...text];
  const element = createElement("div", { className: "passage-text" });
  let offset = 0;
  for (const { start, end } of highlights) {
    element.append(characters.slice(offset, start).join(""), createElement("mark", {}, characters.slice(start, end).join("")));
    offset = end;
  }
  element.append(characters.slice(offset).join(""));
  return element;
}

function createMetadata(metadata) {
  const entries = Object.entries(metadata).filter(([name, value]) => isUserField(name) && value !== null);
  const fields = entries.slice(0, MAX_LISTED_FIELD_COUNT).map(([name, value]) => {
    const title = [value].flat().join(", ");
    const text = title.length > MAX_VALUE_LENGTH ? `${title.slice(0, MAX_VALUE_LENGTH)}…` : title;
    return createElement("bdi", { title }, `${name}: `, createElement("bdi", {}, text));
  });
  return createElement("small", {}, ...fields.flatMap((field) => [" · ", field]).slice(1));
}

function createPassage(hit, { documentVersions, findSimilar }, ...otherActions) {
  const neighbors = createNeighbors(hit, { isQueryWord: () => false, documentVersions });
  const citation = [hit.clause && `Clause ${hit.clause}`, hit.page && `Page ${hit.page}`].filter(Boolean).join(" · ");
  const similarButton = createElement("button", { className: "link similar", onclick: () => findSimilar(hit) }, "More like this");
  return createElement(
    "div",
    { className: "hit" },
    neighbors?.above ?? "",
    createElement("div", { className: "citation", hidden: citation === "" }, citation),
    createHighlightedText(hit),
    neighbors?.below ?? "",
    createElement("div", { className: "actions" }, neighbors?.button ?? "", similarButton, ...otherActions),
  );
}

// Its passages replace the one on display. They must belong to the version whose metadata is above them.
function createContractButton(hit, results, container) {
  const button = createElement("button", { className: "link contract" }, "More in this contract");
  button.onclick = async () => {
    try {
      const { hits } = await fetchContractHits(results.search, getDocumentId(hit), CONTRACT_HIT_COUNT + 1);
      const shownHits = hits.slice(0, CONTRACT_HIT_COUNT);
      // A copy of the first hit is read again, which checks the version even if nothing matches any longer.
      await results.documentVersions.addHits(shownHits.length > 0 ? shownHits : [{ ...hit }]);
      const note = hits.length > shownHits.length
        ? `These are the closest ${CONTRACT_HIT_COUNT}. More passages of this contract match.`
        : ["No passage of this contract matches any longer.", "No other passage of this contract matches."][hits.length];
      container.replaceChildren(...shownHits.map((each) => createPassage(each, results)), createElement("small", {}, note ?? ""));
      container.parentElement.focus({ preventScroll: true });
    } catch (error) {
      showButtonError(button, error);
    }
  };
  return button;
}

// results has the body of the search, documentVersions, and the function findSimilar(hit).
export function createContractRow(hit, results) {
  const container = createElement("div", {});
  container.append(createPassage(hit, results, getDocumentId(hit) === hit.id ? "" : createContractButton(hit, results, container)));
  const title = createElement("h3", {}, createElement("bdi", {}, getDocumentId(hit)));
  return createElement("li", { tabIndex: -1 }, title, createMetadata(hit.metadata), container);
}
