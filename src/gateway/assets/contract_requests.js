// The requests of the contract search. A search is described by URL parameters:
//
//   q, match, scope   the fields of the form
//   like              the ID of a passage, whose text replaces q, and whose contract is left out
//   like_hash         the hash of that text. A link must not hold the text, which a wall may hide from its recipient.
//   is:FIELD          an accepted value, repeatable
//   gte:FIELD, lte:FIELD   the bounds of a range
import { removeConnectors, requestText, retryRateLimited } from "./api.js";
import { DocumentChangedError, getDocumentId } from "./document_versions.js";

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
  const text = await retryRateLimited(() => requestText(path, body, REQUEST_TIMEOUT_MS));
  return JSON.parse(text, (_, value, context) => (typeof value === "number" ? new ExactNumber(value, context?.source) : value));
}

// The message of a 503 names shards and addresses, which mean nothing to this page's users.
export const describeError = ({ status, message }) =>
  ({ 409: "the model has changed, so search again", 503: "the index is unavailable, so try again in a moment" })[status] ?? message;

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

// 32-bit FNV-1a. crypto.subtle is missing without TLS.
export const hashText = (text) =>
  (new TextEncoder().encode(text).reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193), 0x811c9dc5) >>> 0).toString(16);

// An amendment may have given the ID to another clause. likedTexts has the texts that were on display, by their hashes.
async function fetchLikedText(parameters, likedTexts) {
  const [id, hash] = [parameters.get("like"), parameters.get("like_hash")];
  const text = likedTexts.get(hash) ?? (await sendRequest(`v1/passage?id=${encodeURIComponent(id)}`)).text;
  if (hash !== null && hashText(text) !== hash) {
    throw new DocumentChangedError(getDocumentId({ id }));
  }
  return text;
}

// Returns the body of a search with one hit for each contract. It fails instead of being partial.
export async function buildSearch(parameters, likedTexts) {
  const liked = parameters.get("like");
  const query = liked
    ? await fetchLikedText(parameters, likedTexts)
    : (parameters.get("q") ?? removeConnectors(parameters.get("match")));
  // Nearly each word of a hit would be among those of a whole passage.
  const highlight = !liked || parameters.has("match");
  return { query, ...buildConditions(parameters), highlight, collapse: "document", allow_partial: false, timeout_ms: SEARCH_TIMEOUT_MS };
}

const fetchHits = (search, fields) => sendRequest("v1/search", { ...search, ...fields });

// Returns an answer with one hit for each contract. With the scope "document", a contract's best passage may have none
// of the terms. Its best passage that meets them alone then takes its position, if it has one.
export async function fetchBestHits(search, fields) {
  const answer = await fetchHits(search, fields);
  const documentIds = answer.hits.filter((hit) => !hit.highlights?.length && getDocumentId(hit) !== hit.id).map(getDocumentId);
  if (search.scope !== "document" || !search.match || documentIds.length === 0) {
    return answer;
  }
  const filter = [...(search.filter ?? []), { document: { any_of: documentIds } }];
  const { hits } = await fetchHits(search, { k: documentIds.length, scope: "passage", filter });
  const hitsByDocument = new Map(hits.map((hit) => [getDocumentId(hit), hit]));
  return { ...answer, hits: answer.hits.map((hit) => hitsByDocument.get(getDocumentId(hit)) ?? hit) };
}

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
