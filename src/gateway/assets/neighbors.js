// The passages before and after a hit in its document.
import { requestOptionalJson } from "./api.js";
import { createElement } from "./elements.js";
import { createText } from "./passage_text.js";

const PASSAGE_ID_PATTERN = /^(?<documentId>.+)#(?<index>0|[1-9]\d*)$/s;
const PASSAGES_PER_CLICK = 3;
const MAX_PAGE_PASSAGE_COUNT = 1000;

const getIndex = (passage) => Number(passage.id.match(PASSAGE_ID_PATTERN).groups.index);

export const getDocumentId = ({ id }) => id.match(PASSAGE_ID_PATTERN)?.groups.documentId ?? id;

// Returns up to limit passages from start on. A document may lack some, if they were deleted or are behind a wall.
// Returns null if a page belongs to another version than the first one that documentDigests has recorded.
async function fetchRange(documentId, start, limit, documentDigests) {
  const passages = [];
  while (start !== null && passages.length < limit) {
    const pageLimit = Math.min(limit - passages.length, MAX_PAGE_PASSAGE_COUNT);
    const page = await requestOptionalJson(`v1/document?id=${encodeURIComponent(documentId)}&start=${start}&limit=${pageLimit}`);
    if (!documentDigests.has(documentId)) {
      documentDigests.set(documentId, page?.digest);
    }
    if (!page || page.digest !== documentDigests.get(documentId)) {
      return null;
    }
    passages.push(...page.passages);
    start = page.next_start;
  }
  return { passages, isEnd: start === null };
}

// Returns extendRange(earlierCount, laterCount), which resolves to the new passages and whether an end is reached.
// It reads those on display again, and resolves to null if they have changed, so that two versions never appear as one.
function createRangeReader(hit, documentDigests) {
  let [start, shown, lastCall] = [getIndex(hit), [hit], Promise.resolve()];
  async function extendRange(earlierCount, laterCount) {
    const newStart = Math.max(0, start - earlierCount);
    const range = await fetchRange(getDocumentId(hit), newStart, start - newStart + shown.length + laterCount, documentDigests);
    if (range === null) {
      return null;
    }
    const { passages, isEnd } = range;
    const earlier = passages.filter((passage) => getIndex(passage) < start);
    const rest = passages.slice(earlier.length);
    if (shown.some(({ id, text }, index) => rest[index]?.id !== id || rest[index].text !== text)) {
      return null;
    }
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
      const extension = await fetchMore(count);
      if (extension === null) {
        button.textContent = "The document has changed. Search again";
        return;
      }
      const { found, isLast } = extension;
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
// no part of a document. All hits of a search share documentDigests, a map by document ID.
export function createNeighbors(hit, { isQueryWord, documentDigests }) {
  if (!PASSAGE_ID_PATTERN.test(hit.id)) {
    return null;
  }
  const createNeighbor = (passage) =>
    createElement("div", { className: "neighbor" }, createElement("small", {}, `#${getIndex(passage)}`), createText(passage.text, isQueryWord));
  const extendRange = createRangeReader(hit, documentDigests);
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
