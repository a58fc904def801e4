// The list item of one search hit.
import { createElement, formatCount } from "./elements.js";

const RIGHT_TO_LEFT_PATTERN = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}]/u;
// These scripts have no spaces between words, or attach articles and prepositions to them.
const COMPOUNDING_PATTERN = /^[\p{sc=Han}\p{sc=Hangul}\p{sc=Thai}]{2}|^[\p{sc=Arabic}\p{sc=Hebrew}]{3}/u;
// A shorter query word is highlighted only as a whole word.
const MIN_PREFIX_LENGTH = 4;

const segmenter = new Intl.Segmenter(undefined, { granularity: "word" });

const foldWord = (word) => word.normalize("NFKD").replace(/\p{Mn}/gu, "").normalize("NFC").toLowerCase();

// Returns a function that tells whether a word of a passage is one of query's.
export function createWordMatcher(query) {
  const queryWords = [...segmenter.segment(query)].filter((part) => part.isWordLike).map((part) => foldWord(part.segment));
  const prefixes = queryWords.filter((word) => word.length >= MIN_PREFIX_LENGTH);
  const infixes = queryWords.filter((word) => COMPOUNDING_PATTERN.test(word));
  return (word) => {
    const folded = foldWord(word);
    return (
      queryWords.includes(folded) ||
      prefixes.some((prefix) => folded.startsWith(prefix)) ||
      infixes.some((infix) => folded.includes(infix))
    );
  };
}

// dir="auto" follows the first letter, which misorders an Arabic clause that starts with an English party name.
function chooseDirection(paragraph) {
  const words = paragraph.match(/\p{L}[\p{L}\p{M}]*/gu) ?? [];
  const share = words.filter((word) => RIGHT_TO_LEFT_PATTERN.test(word)).length / words.length;
  return share > 2 / 3 ? "rtl" : share < 1 / 3 ? "ltr" : "auto";
}

function createParagraph(paragraph, isQueryWord) {
  const element = createElement("div", { dir: chooseDirection(paragraph) });
  let plainStart = 0;
  for (const { segment, index, isWordLike } of segmenter.segment(paragraph)) {
    if (isWordLike && isQueryWord(segment)) {
      element.append(paragraph.slice(plainStart, index), createElement("mark", {}, segment));
      plainStart = index + segment.length;
    }
  }
  element.append(paragraph.slice(plainStart));
  return element;
}

// The button shows only while the text is cut off or expanded, which depends on the window's width.
function createExpandButton(textElement) {
  const button = createElement("button", { className: "expand", hidden: true, ariaExpanded: "false" }, "Show all");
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

function createField([name, value]) {
  const values = [value].flat().flatMap((element) => [", ", createElement("bdi", {}, String(element))]);
  return createElement("span", {}, " · ", createElement("bdi", {}, name), ": ", ...values.slice(1));
}

export function createHitRow({ id, score, text, metadata, copy_count: copyCount }, isQueryWord) {
  const textElement = createElement("div", { className: "hit-text" });
  for (const paragraph of text.split(/(?<=[\n\u2029])/)) {
    textElement.append(createParagraph(paragraph, isQueryWord));
  }
  const copies = copyCount > 1 ? ` · ${formatCount(copyCount)} copies` : "";
  return createElement(
    "li",
    { tabIndex: -1 },
    createElement("bdi", { className: "hit-id" }, id),
    createElement("small", {}, ` · score ${score.toFixed(3)}${copies}`, ...Object.entries(metadata).map(createField)),
    textElement,
    createExpandButton(textElement),
  );
}
