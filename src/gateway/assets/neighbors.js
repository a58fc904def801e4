// The passages before and after a hit in its document.
import { requestJson } from "./api.js";
import { createElement } from "./elements.js";
import { createText } from "./passage_text.js";

const PASSAGE_ID_PATTERN = /^(?<documentId>.+)#(?<index>0|[1-9]\d*)$/s;
const PASSAGES_PER_CLICK = 3;

const getIndex = (passage) => Number(passage.id.match(PASSAGE_ID_PATTERN).groups.index);

// Returns the page from start on. A document may lack some, if they were deleted or are behind a wall.
async function fetchPage(documentId, start, limit) {
  try {
    return await requestJson(`v1/document?id=${encodeURIComponent(documentId)}&start=${start}&limit=${limit}`);
  } catch (error) {
    if (error.status === 404) {
      return { passages: [], next_start: null };
    }
    throw error;
  }
}

// One direction from a hit. fetchMore(count) returns the next passages in document order, and whether they are the last.
function createSide({ label, endLabel, fetchMore, insertPassages }) {
  const passages = createElement("div", { className: "neighbors" });
  const button = createElement("button", { className: "link" }, label);
  // A disabled button would lose the keyboard focus.
  async function showMore(count) {
    if (button.ariaDisabled === "true") {
      return;
    }
    button.ariaDisabled = "true";
    try {
      const [found, isLast] = await fetchMore(count);
      insertPassages(passages, found);
      Object.assign(button, { ariaDisabled: String(isLast), textContent: isLast ? endLabel : label });
    } catch (error) {
      Object.assign(button, { ariaDisabled: "false", textContent: "That failed. Try again", title: error.message });
    }
  }
  button.addEventListener("click", () => showMore(PASSAGES_PER_CLICK));
  return { passages, button, showMore };
}

// Returns the elements for above and below the hit's text, and the button that shows them. Returns null if the hit is
// no part of a document.
export function createNeighbors(id, isQueryWord) {
  const location = id.match(PASSAGE_ID_PATTERN)?.groups;
  if (!location) {
    return null;
  }
  const createNeighbor = (passage) =>
    createElement("div", { className: "neighbor" }, createElement("small", {}, `#${getIndex(passage)}`), createText(passage.text, isQueryWord));
  let [begin, end] = [Number(location.index), Number(location.index) + 1];
  const earlier = createSide({
    label: "Show earlier passages",
    endLabel: "Start of the document",
    insertPassages: (container, found) => container.prepend(...found.map(createNeighbor)),
    fetchMore: async (count) => {
      const start = Math.max(0, begin - count);
      const found = start < begin ? (await fetchPage(location.documentId, start, begin - start)).passages : [];
      const previousBegin = begin;
      begin = start;
      return [found.filter((passage) => getIndex(passage) < previousBegin), start === 0];
    },
  });
  const later = createSide({
    label: "Show later passages",
    endLabel: "End of the document",
    insertPassages: (container, found) => container.append(...found.map(createNeighbor)),
    fetchMore: async (count) => {
      const page = await fetchPage(location.documentId, end, count);
      end = page.next_start;
      return [page.passages, end === null];
    },
  });
  const above = createElement("div", { hidden: true }, earlier.button, earlier.passages);
  const below = createElement("div", { hidden: true }, later.passages, later.button);
  const button = createElement("button", { className: "link context", ariaExpanded: "false" }, "Show context");
  button.addEventListener("click", () => [earlier, later].forEach((side) => side.showMore(1)), { once: true });
  button.addEventListener("click", () => {
    const isShown = above.hidden;
    above.hidden = below.hidden = !isShown;
    Object.assign(button, { ariaExpanded: String(isShown), textContent: isShown ? "Hide context" : "Show context" });
  });
  return { above, below, button };
}
