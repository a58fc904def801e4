// The passages before and after a hit in its document.
import { DocumentChangedError, getDocumentId, getIndex, PASSAGE_ID_PATTERN } from "./document_versions.js";
import { createElement } from "./elements.js";
import { createText } from "./passage_text.js";

const PASSAGES_PER_CLICK = 3;
const MAX_PAGE_PASSAGE_COUNT = 1000;

// Shows the error of a button's action on that button. If the document has changed, its next click repeats the search.
export function showButtonError(button, error) {
  const hasChanged = error instanceof DocumentChangedError;
  Object.assign(button, { textContent: hasChanged ? "The document has changed. Search again" : "That failed. Try again", title: error.message });
  if (hasChanged) {
    button.onclick = () => dispatchEvent(new Event("repeat-search"));
  }
}

// Returns up to limit passages from start on. A document may lack some, if they were deleted or are behind a wall.
async function fetchRange(documentId, start, limit, documentVersions) {
  const passages = [];
  while (start !== null && passages.length < limit) {
    const page = await documentVersions.readPage(documentId, start, Math.min(limit - passages.length, MAX_PAGE_PASSAGE_COUNT));
    passages.push(...page.passages);
    start = page.next_start;
  }
  return { passages, isEnd: start === null };
}

// Returns extendRange(earlierCount, laterCount), which resolves to the new passages and whether an end is reached.
function createRangeReader(hit, documentVersions) {
  let [start, shown, lastCall] = [getIndex(hit), [hit], Promise.resolve()];
  async function extendRange(earlierCount, laterCount) {
    const newStart = Math.max(0, start - earlierCount);
    const { passages, isEnd } = await fetchRange(getDocumentId(hit), newStart, start - newStart + shown.length + laterCount, documentVersions);
    const earlier = passages.filter((passage) => getIndex(passage) < start);
    const rest = passages.slice(earlier.length);
    const later = rest.slice(shown.length, shown.length + laterCount);
    [start, shown] = [newStart, [...earlier, ...shown, ...later]];
    return earlierCount > 0 ? { found: earlier, isLast: start === 0 } : { found: later, isLast: isEnd };
  }
  return (...counts) => (lastCall = Promise.allSettled([lastCall]).then(() => extendRange(...counts)));
}

// One direction from a hit. fetchMore(count) extends the range in that direction.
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
      const { found, isLast } = await fetchMore(count);
      insertPassages(passages, found);
      Object.assign(button, { ariaDisabled: String(isLast), textContent: isLast ? endLabel : label });
    } catch (error) {
      button.ariaDisabled = "false";
      showButtonError(button, error);
    }
  }
  button.onclick = () => showMore(PASSAGES_PER_CLICK);
  return { passages, button, showMore };
}

// Returns the elements for above and below the hit's text, and the button that shows them. Returns null if the hit is
// no part of a document. documentVersions must have the hit.
export function createNeighbors(hit, { isQueryWord, documentVersions }) {
  if (!PASSAGE_ID_PATTERN.test(hit.id)) {
    return null;
  }
  const createNeighbor = (passage) =>
    createElement("div", { className: "neighbor" }, createElement("small", {}, `#${getIndex(passage)}`), createText(passage.text, isQueryWord));
  const extendRange = createRangeReader(hit, documentVersions);
  const earlier = createSide({
    label: "Show earlier passages",
    endLabel: "Start of the document",
    insertPassages: (container, found) => container.prepend(...found.map(createNeighbor)),
    fetchMore: (count) => extendRange(count, 0),
  });
  const later = createSide({
    label: "Show later passages",
    endLabel: "End of the document",
    insertPassages: (container, found) => container.append(...found.map(createNeighbor)),
    fetchMore: (count) => extendRange(0, count),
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
