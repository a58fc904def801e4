// The version of each document that a search has on display, so that a page never shows a second one.
import { requestOptionalJson, retryRateLimited } from "./api.js";

export const PASSAGE_ID_PATTERN = /^(?<documentId>.+)#(?<index>0|[1-9]\d*)$/s;

export const getIndex = (passage) => Number(passage.id.match(PASSAGE_ID_PATTERN).groups.index);
export const getDocumentId = ({ id }) => id.match(PASSAGE_ID_PATTERN)?.groups.documentId ?? id;

export class DocumentChangedError extends Error {
  constructor(documentId) {
    super(`${documentId} has changed, so search again`);
  }
}

const fetchPage = (documentId, start, limit) =>
  requestOptionalJson(`v1/document?id=${encodeURIComponent(documentId)}&start=${start}&limit=${limit}`);

// The numbers in a hit's metadata may be their source text.
const normalizeValue = (value) => String(Number.isNaN(Number(String(value))) ? value : Number(String(value)));

// The version is null for a caller that a wall excludes.
const describePassage = ({ id, version, text, metadata }) => JSON.stringify([id, String(version), text,
  Object.keys(metadata).sort().map((field) => [field, [metadata[field]].flat().map(normalizeValue)])]);

// A search does not return digests. A read that finds a hit unchanged supplies the digest of the hit's version.
export class DocumentVersions {
  #digests = new Map();
  // For each document on display, its hits in the first answer that had any.
  #firstHits = new Map();
  #confirmedHits = new WeakSet();

  // Call it before hits are shown. Throws if a document that is already on display has changed.
  async addHits(hits) {
    const groups = [...Map.groupBy(hits.filter(({ id }) => PASSAGE_ID_PATTERN.test(id)), getDocumentId)];
    const isShown = ([documentId]) => this.#firstHits.has(documentId);
    const [shownGroups, newGroups] = [groups.filter(isShown), groups.filter((group) => !isShown(group))];
    await Promise.all(shownGroups.map(([documentId, group]) => retryRateLimited(() => this.#confirmHits(documentId, group))));
    newGroups.forEach(([documentId, group]) => this.#firstHits.set(documentId, group));
    // The hits of one answer belong to one version. If a read fails here, the document's next use repeats it.
    await Promise.allSettled(newGroups.map(([documentId]) => this.#confirmHits(documentId, [])));
  }

  // Returns a page of GET /v1/document. Throws DocumentChangedError unless it belongs to the version on display.
  readPage(documentId, start, limit) {
    return retryRateLimited(async () => {
      await this.#confirmHits(documentId, []);
      return this.#readUnchangedPage(documentId, start, limit);
    });
  }

  async #confirmHits(documentId, newHits) {
    const confirmHit = async (hit) => {
      const [passage] = (await this.#readUnchangedPage(documentId, getIndex(hit), 1)).passages;
      if (!passage || describePassage(passage) !== describePassage(hit)) {
        throw new DocumentChangedError(documentId);
      }
      this.#confirmedHits.add(hit);
    };
    await Promise.all([...this.#firstHits.get(documentId), ...newHits].filter((hit) => !this.#confirmedHits.has(hit)).map(confirmHit));
  }

  async #readUnchangedPage(documentId, start, limit) {
    const page = await fetchPage(documentId, start, limit);
    if (!this.#digests.has(documentId)) {
      this.#digests.set(documentId, page?.digest);
    }
    if (!page || page.digest !== this.#digests.get(documentId)) {
      throw new DocumentChangedError(documentId);
    }
    return page;
  }
}
