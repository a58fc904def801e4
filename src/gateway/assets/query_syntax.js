// Reads the search box: "a phrase" has to occur, and -word or -"a phrase" must not.

// A dash or an opening quotation mark counts only at the start of a word, so non-compete and 5" stay plain text.
const AFTER_SPACE = /(?<=(?:^|\s)[(\[{（]*)/u;
// An excluded word may also follow a separator, except in an amount such as 100,-EUR and in punctuation such as ";—and".
const AFTER_SEPARATOR = /(?<=[,;，、；])(?!—)(?=[\p{Pd}−][\p{L}\p{N}])(?<!(?:^|\s)[^\s\p{Pd}−]*\p{N},)/u;
// A word ends before a quotation, and before the separator and the dash of the next exclusion.
const MARK_OR_WORD = /(?<dash>[\p{Pd}−])?(?:(?<mark>\p{Quotation_Mark})|(?<word>[\p{L}\p{N}](?:(?![,;，、；][\p{Pd}−]["“„«「『\p{L}\p{N}])[^\s"“„«「『])*))/u;
const SPACED_START = new RegExp(`(?:${AFTER_SPACE.source}|${AFTER_SEPARATOR.source})${MARK_OR_WORD.source}`, "u");
// A word also starts after a separator or another quotation, and anywhere in a script without spaces.
const UNSPACED_START = /(?<=[,;:/，、；：。"“”»」』\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}])(?<unspacedDash>(?<=[,;，、；])[\p{Pd}−])?(?<unspacedMark>«|["“„「『](?=\S))/u;
const CONDITION_START_PATTERN = new RegExp(`${SPACED_START.source}|${UNSPACED_START.source}`, "gu");
const SINGLE_MARKS = "'‘’‚‛‹›＇";
const ONLY_OPENING_MARKS = "“„«「『";
const CLOSING_MARKS = { "«": "»", "“": "”", "「": "」", "『": "』" };
const WORD_PATTERN = /[\p{L}\p{N}]/u;

// Returns the index of the mark that closes the quotation at openIndex, or -1. Languages and word processors use most
// marks in both directions, so a mark's position decides whether it opens an inner quotation, or is an apostrophe.
function findClosingMark(text, openIndex) {
  const isSingle = SINGLE_MARKS.includes(text[openIndex]);
  let [depth, closeIndex] = [1, -1];
  for (const { 0: mark, index } of text.matchAll(/\p{Quotation_Mark}/gu)) {
    if (depth === 0 || index <= openIndex || SINGLE_MARKS.includes(mark) !== isSingle) {
      continue;
    }
    const precedesWord = /^[\p{L}\p{N}]/u.test(text.slice(index + 1));
    const precedesText = /^[\p{L}\p{N}\p{S}\p{Ps}§¶#…]/u.test(text.slice(index + 1));
    const isOnlyOpening = mark === text[openIndex] && ONLY_OPENING_MARKS.includes(mark);
    const canOpen = index === openIndex + 1 || /[\s\p{Ps}]/u.test(text[index - 1]) || isOnlyOpening;
    // French sets a space after its opening mark.
    if ((precedesText && canOpen && mark !== CLOSING_MARKS[text[openIndex]]) || (isOnlyOpening && mark === "«")) {
      depth += 1;
    } else if (!precedesWord || !isSingle) {
      [depth, closeIndex] = [depth - 1, index];
    }
  }
  return closeIndex;
}

// Whether the typographic dash at dashIndex has a counterpart at the end of a word, as in "—including affiliates— shall".
function opensParenthesis(text, dashIndex) {
  const closeIndex = text.indexOf(text[dashIndex], dashIndex + 1);
  return text[dashIndex] !== "-" && closeIndex >= 0 && /\S/u.test(text[closeIndex - 1]) && /^(?:$|[\s.,;:)])/u.test(text.slice(closeIndex + 1));
}

// Returns the fields query, contains and excludes of POST /v1/search. A required phrase stays in the query.
export function parseQuery(text) {
  const [contains, excludes] = [[], []];
  let [query, parsedLength] = ["", 0];
  for (const { 0: source, index, groups } of text.matchAll(CONDITION_START_PATTERN)) {
    const dash = (groups.dash ?? groups.unspacedDash) && !opensParenthesis(text, index);
    const startEnd = index + source.length;
    const closeIndex = groups.mark || groups.unspacedMark ? findClosingMark(text, startEnd - 1) : -1;
    const phrase = closeIndex >= 0 ? text.slice(startEnd, closeIndex) : dash && groups.word;
    if (index >= parsedLength && WORD_PATTERN.test(phrase || "")) {
      (dash ? excludes : contains).push(phrase);
      const separator = index === parsedLength && index > 0 ? " " : "";
      query += text.slice(parsedLength, index) + separator + (dash ? "" : phrase);
      parsedLength = Math.max(startEnd, closeIndex + 1);
    }
  }
  return { query: query + text.slice(parsedLength), contains, excludes };
}

export function describeTextConditions({ contains, excludes }) {
  const describe = (prefix, phrases) => (phrases.length > 0 ? [`${prefix} ${phrases.map((phrase) => `“${phrase}”`).join(", ")}.`] : []);
  return [...describe("Only passages with", contains), ...describe("No passages with", excludes)];
}
