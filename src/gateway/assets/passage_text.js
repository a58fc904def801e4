// The text of a passage, with the words of the query highlighted.
import { createElement } from "./elements.js";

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

export function createText(text, isQueryWord, className = "") {
  const element = createElement("div", { className: `passage-text ${className}` });
  for (const paragraph of text.split(/(?<=[\n\u2029])/)) {
    element.append(createParagraph(paragraph, isQueryWord));
  }
  return element;
}
