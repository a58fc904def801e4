// Reads the search box: "a phrase" has to occur, and -word or -"a phrase" must not.

// A sign or an opening quotation mark counts only at the start of a word, so non-compete and 5" stay plain text.
const CONDITION_PATTERN = /(?<=^|\s)(?:(?<sign>-?)["“„«](?<phrase>[^"“”„«»]*)["“”»]|-(?<word>[\p{L}\p{N}]\S*))/gu;
const WORD_PATTERN = /[\p{L}\p{N}]/u;

// Returns the fields query, contains and excludes of POST /v1/search. A required phrase stays in the query.
export function parseQuery(text) {
  const [contains, excludes] = [[], []];
  const query = text.replace(CONDITION_PATTERN, (source, sign, phrase, word) => {
    if (!WORD_PATTERN.test(phrase ?? word)) {
      return source;
    }
    const isRequired = sign === "";
    (isRequired ? contains : excludes).push(phrase ?? word);
    return isRequired ? phrase : "";
  });
  return { query, contains, excludes };
}

export function describeTextConditions({ contains, excludes }) {
  const describe = (prefix, phrases) => (phrases.length > 0 ? [`${prefix} ${phrases.map((phrase) => `“${phrase}”`).join(", ")}.`] : []);
  return [...describe("Only passages with", contains), ...describe("No passages with", excludes)];
}
