// Reads the search box: "a phrase" has to occur, and -word or -"a phrase" must not.

// A dash or an opening quotation mark counts only at the start of a word, so non-compete and 5" stay plain text.
const QUOTATION_START = /(?<=(?:^|\s)[(\[{（]*)\p{Quotation_Mark}/u;
// A word ends before a quotation, and before the separator and the dash of the next exclusion.
const EXCLUSION_START = /(?<=^|\s|(?<separator>[,;，、；]))(?<dash>[\p{Pd}−])(?:\p{Quotation_Mark}|(?<word>[\p{L}\p{N}](?:(?![,;，、；][\p{Pd}−]["“„«「『\p{L}\p{N}])[^\s"“„«「『])*))/u;
// A quotation also starts after a separator or another quotation, and anywhere in a script without spaces.
const UNSPACED_START = /(?<=[,;:/，、；：。"“”»」』\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}])(?<unspacedDash>(?<=[,;，、；])[\p{Pd}−])?(?:«|["“„「『](?=\S))/u;
const CONDITION_START_PATTERN = new RegExp(`${QUOTATION_START.source}|${UNSPACED_START.source}|${EXCLUSION_START.source}`, "gu");
const EXCLUDED_WORD = /[\p{Pd}−](?:[\p{L}\p{M}\p{N}-]|['’&./](?=\p{L}))+(?:[\s,;，、；]+|$)/u;
// A number such as –10.2(b) stays plain text. It needs an excluded word or quotation before it, so −1, −0.5 excludes nothing.
const SKIPPED_DECIMAL = /(?<=(?:^|[\s,;，、；])[\p{Pd}−][\p{L}\p{Quotation_Mark}].*?)[\p{Pd}−][\p{L}\p{N}]+(?:[./,]\p{N}[\p{L}\p{N}]*|%|\([\p{L}\p{N}]+\))+(?:\/\p{L}+)?(?:[\s,;，、；]+|$)/u;
const EXCLUDED_WORDS = new RegExp(`(?:${EXCLUDED_WORD.source}|${SKIPPED_DECIMAL.source})*`, "u");
const EXCLUDED_QUOTATIONS = /[\p{Pd}−]\p{Quotation_Mark}.*\p{Quotation_Mark}(?:[\s,;，、；]+|$)/u;
const ONLY_EXCLUSIONS_PATTERN = new RegExp(`^${EXCLUDED_WORDS.source}(?:${EXCLUDED_QUOTATIONS.source}${EXCLUDED_WORDS.source})?$`, "u");
const SINGLE_MARKS = "'‘’‚‛‹›＇";
const ONLY_OPENING_MARKS = "“„«「『";
const CLOSING_MARKS = { "«": "»", "“": "”", "「": "」", "『": "』" };
const WORD_PATTERN = /[\p{L}\p{N}]/u;
const CAPITALIZED_TEXT_PATTERN = /(?<!\S)(?:[^\s\p{Ll}]+\s+){3,}[^\s\p{Ll}]+(?!\S)/gu;
const OPERATOR_PATTERN = /(?<![^\s(])(?:AND|OR|NOT|(?:[wW]|pre|PRE|near|NEAR)?\/(?:\d+|[spSP])|\+[sp]|[\p{L}\p{N}]+[!*]\p{L}*)(?![^\s)])/u;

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

// Whether the dash at dashIndex starts an exclusion. A typographic dash is also the punctuation of pasted text, and a
// wrong exclusion hides passages, so it counts only in the exclusions that end the text.
function isMinusSign(text, dashIndex) {
  return text[dashIndex] === "-" || ONLY_EXCLUSIONS_PATTERN.test(text.slice(dashIndex));
}

// Returns the fields query, contains and excludes of POST /v1/search. A required phrase stays in the query.
export function parseQuery(text) {
  const [contains, excludes] = [[], []];
  let [query, parsedLength] = ["", 0];
  for (const { 0: source, index, groups } of text.matchAll(CONDITION_START_PATTERN)) {
    const dash = groups.dash ?? groups.unspacedDash;
    // A separator replaces the space only after another condition, so 5%,-10% stays plain text.
    const followsCondition = parsedLength > 0 && index === parsedLength + 1;
    if ((dash && !isMinusSign(text, index)) || (groups.separator && !followsCondition)) {
      continue;
    }
    const startEnd = index + source.length;
    const closeIndex = groups.word ? -1 : findClosingMark(text, startEnd - 1);
    const phrase = closeIndex >= 0 ? text.slice(startEnd, closeIndex) : groups.word;
    if (index >= parsedLength && WORD_PATTERN.test(phrase || "")) {
      (dash ? excludes : contains).push(phrase);
      const separator = index === parsedLength && index > 0 ? " " : "";
      query += text.slice(parsedLength, index) + separator + (dash ? "" : phrase);
      parsedLength = Math.max(startEnd, closeIndex + 1);
    }
  }
  return { query: query + text.slice(parsedLength), contains, excludes };
}

// Returns the first operator outside the quotations of text, or undefined. Four or more words in capitals are a contract's wording.
export function findOperator(text) {
  const { contains, excludes } = parseQuery(text);
  const unquoted = [...contains, ...excludes].reduce((rest, phrase) => rest.replace(phrase, "x"), text);
  return unquoted.replace(CAPITALIZED_TEXT_PATTERN, "").match(OPERATOR_PATTERN)?.[0];
}

export function describeTextConditions({ contains, excludes }) {
  const describe = (prefix, phrases) => (phrases.length > 0 ? [`${prefix} ${phrases.map((phrase) => `“${phrase}”`).join(", ")}.`] : []);
  return [...describe("Only passages with", contains), ...describe("No passages with", excludes)];
}
