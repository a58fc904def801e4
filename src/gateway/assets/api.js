// Requests to the gateway, and the API key that they carry.

const REQUEST_TIMEOUT_MS = 5000;
const MAX_ATTEMPT_COUNT = 8;
const RETRY_DELAY_MS = 1000;
const KEY_STORAGE_NAME = "driftless-api-key";
// fetch() throws on a header value beyond Latin-1.
const KEY_PATTERN = /^[\x20-\x7e]+$/;
// What mail programs and word processors put around a pasted key.
const KEY_PADDING_PATTERN = /^[\s\p{Cf}\p{Quotation_Mark}`]+|[\s\p{Cf}\p{Quotation_Mark}`]+$/gu;

const storedKey = sessionStorage.getItem(KEY_STORAGE_NAME) ?? "";
export const hasApiKey = KEY_PATTERN.test(storedKey);
export const hasToken = storedKey.split(".").length === 3;

export const UNKNOWN_KEY_MESSAGE = "The API key is unknown or revoked.";

// Returns a message if the key is refused. Otherwise it discards the previous key's searches and what it has fetched.
export async function signIn(pastedText) {
  const key = pastedText.replace(KEY_PADDING_PATTERN, "");
  if (!KEY_PATTERN.test(key)) {
    return "That is not an API key: a key has only ASCII characters, and starts with dl_.";
  }
  return storeCredential(key).then(() => "", () => UNKNOWN_KEY_MESSAGE);
}

// Reloads the page with an API key or a token. Throws if the gateway refuses it.
export async function storeCredential(credential) {
  // The reload would give a shared link's search to the key, and a mistyped key would lose it.
  await requestText("v1/cluster", undefined, REQUEST_TIMEOUT_MS, credential).catch((error) => {
    if (error.status === 401 || error.status === 403) {
      throw error;
    }
  });
  sessionStorage.clear();
  sessionStorage.setItem(KEY_STORAGE_NAME, credential);
  location.reload();
}

export function signOut() {
  sessionStorage.clear();
  history.replaceState(null, "", location.pathname);
  location.reload();
}

// A proxy's error page is not JSON.
function readErrorMessage(status, text) {
  try {
    return JSON.parse(text).error.message;
  } catch {
    return `a proxy answered with HTTP status ${status} instead of the gateway`;
  }
}

// Returns the response's body, or throws an Error with a message for the user and the HTTP status, if any.
export async function requestText(path, body, timeoutMs = REQUEST_TIMEOUT_MS, key = hasApiKey && storedKey) {
  let response, text;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: { "Content-Type": "application/json", ...(key && { Authorization: `Bearer ${key}` }) },
      cache: "no-store",
      signal: AbortSignal.timeout(timeoutMs),
    });
    text = await response.text();
  } catch (error) {
    const isTimeout = error.name === "TimeoutError";
    throw new Error(`the gateway ${isTimeout ? `has not answered in ${timeoutMs / 1000} s` : "cannot be reached"}`);
  }
  if (response.status === 401 && key === sessionStorage.getItem(KEY_STORAGE_NAME)) {
    sessionStorage.clear();
  }
  if (response.status === 401 && key === (hasApiKey && storedKey)) {
    dispatchEvent(new Event("unauthorized"));
  }
  if (!response.ok || response.headers.get("Content-Type")?.startsWith("text/html")) {
    throw Object.assign(new Error(readErrorMessage(response.status, text)), { status: response.status });
  }
  return text;
}

// Returns the query of a search that has only terms and connectors.
export const removeConnectors = (match) => match.replace(/\b(AND|OR|NOT)\b(?=.)/g, "");

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

// While it is positive, the dashboard does not poll, which would use up the key's rate.
export let rateLimitedRequestCount = 0;

// Returns the result of sendRequest(), which it repeats after a 429.
export async function retryRateLimited(sendRequest) {
  for (let attemptCount = 1; ; ++attemptCount) {
    try {
      return await sendRequest();
    } catch (error) {
      if (error.status !== 429 || attemptCount === MAX_ATTEMPT_COUNT) {
        throw error;
      }
    }
    ++rateLimitedRequestCount;
    await sleep(RETRY_DELAY_MS);
    --rateLimitedRequestCount;
  }
}

export const requestJson = async (path) => JSON.parse(await requestText(path));

// Returns null for a passage or document that is deleted or hidden.
export const requestOptionalJson = (path) => requestJson(path).catch((error) => (error.status === 404 ? null : Promise.reject(error)));

// Keeps each number as its source text, because a JavaScript number would round 9007199254740993.
export const parseExactJson = (text) =>
  JSON.parse(text, (_, value, context) => (typeof value === "number" ? (context?.source ?? String(value)) : value));
