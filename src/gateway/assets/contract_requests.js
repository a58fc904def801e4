// The requests of the contract search. A search is described by URL parameters:
//
//   q, match, scope   the fields of the form
//   like              the ID of a passage, whose text replaces q, and whose contract is left out
//   is:FIELD          an accepted value, repeatable
//   gte:FIELD, lte:FIELD   the bounds of a range
import { requestText } from "./api.js";
import { getDocumentId } from "./neighbors.js";

const SEARCH_TIMEOUT_MS = 10000;
const REQUEST_TIMEOUT_MS = 60000;
const MAX_GROUP_PAGE_SIZE = 100000;
const FILTER_PATTERN = /^(?<operator>is|gte|lte):(?<field>.+)$/s;

// Prints as its JSON source, because a JavaScript number would round 9007199254740993.
export class ExactNumber extends Number {
  constructor(value, source) {
    super(value);
    this.source = source ?? String(value);
  }

  toString() {
    return this.source;
  }
}

async function sendRequest(path, body) {
  const text = await requestText(path, body, REQUEST_TIMEOUT_MS).catch((error) => {
    if (error.status === 401) {
      dispatchEvent(new Event("unauthorized"));
    }
    throw error;
  });
  return JSON.parse(text, (_, value, context) => (typeof value === "number" ? new ExactNumber(value, context?.source) : value));
}

// Returns {name, operator, field, value} for each filter parameter.
export const listFilters = (parameters) =>
  [...parameters].filter(([name]) => FILTER_PATTERN.test(name)).map(([name, value]) => ({ name, value, ...name.match(FILTER_PATTERN).groups }));

// Returns the fields that searches and counts share.
function buildConditions(parameters) {
  const filters = new Map(listFilters(parameters).map((filter) => [filter.name, filter]));
  const filter = [...filters.values()].map(({ name, operator, field, value }) => ({
    [field]: operator === "is" ? { any_of: parameters.getAll(name) } : { [operator]: value },
  }));
  const likedId = parameters.get("like");
  if (likedId && getDocumentId({ id: likedId }) !== likedId) {
    filter.push({ document: { none_of: [getDocumentId({ id: likedId })] } });
  }
  return { filter: filter.length > 0 ? filter : undefined, match: parameters.get("match") ?? undefined, scope: parameters.get("scope") ?? undefined };
}

export const fetchSchema = async () => (await sendRequest("v1/schema")).fields;

// Returns the body of a search with one hit for each contract. It fails instead of being partial.
export async function buildSearch(parameters) {
  const likedId = parameters.get("like");
  const liked = likedId && (await sendRequest(`v1/passage?id=${encodeURIComponent(likedId)}`));
  const query = liked ? liked.text : (parameters.get("q") ?? parameters.get("match").replace(/\b(AND|OR|NOT)\b(?=.)/g, ""));
  // Nearly each word of a hit would be among those of a whole passage.
  const highlight = !liked || parameters.has("match");
  return { query, ...buildConditions(parameters), highlight, collapse: "document", allow_partial: false, timeout_ms: SEARCH_TIMEOUT_MS };
}

export const fetchHits = (search, fields) => sendRequest("v1/search", { ...search, ...fields });

export const fetchContractHits = (search, documentId, k) =>
  fetchHits(search, { k, collapse: false, filter: [...(search.filter ?? []), { document: documentId }] });

export const fetchCount = (parameters, fields) => sendRequest("v1/count", { ...buildConditions(parameters), ...fields });

// Returns {value, count} for each contract, with the number of its passages that match.
export async function fetchContracts(parameters) {
  const pages = [];
  do {
    pages.push(await fetchCount(parameters, { group_by: "document", limit: MAX_GROUP_PAGE_SIZE, cursor: pages.at(-1)?.next_cursor }));
  } while (pages.at(-1).next_cursor);
  return pages.flatMap((page) => page.groups);
}
