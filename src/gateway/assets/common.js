// Element construction and gateway requests, shared by the dashboard's panels.

const REQUEST_TIMEOUT_MS = 5000;

export const getElement = (id) => document.getElementById(id);

// String children become text nodes, never markup.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Replaces the children only if data has changed, which keeps focus and text selection between polls.
const renderedData = new Map();
export function renderList(id, data, createChild) {
  const serialized = JSON.stringify(data);
  if (renderedData.get(id) !== serialized) {
    renderedData.set(id, serialized);
    getElement(id).replaceChildren(...data.map(createChild));
  }
}

// Counts are null for an API key with a filter.
export const formatCount = (count) => count?.toLocaleString("en") ?? "hidden";

// The reload discards everything that the previous key has fetched or is fetching.
export function storeApiKey(key) {
  sessionStorage.setItem("driftless-api-key", key);
  location.reload();
}

// Returns the response, or throws an Error with the gateway's message and status.
export async function sendRequest(path, body) {
  const key = sessionStorage.getItem("driftless-api-key");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { "Content-Type": "application/json", ...(key && { Authorization: `Bearer ${key}` }) },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw Object.assign(new Error((await response.json()).error.message), { status: response.status });
  }
  return response;
}

export const requestJson = async (path, body) => (await sendRequest(path, body)).json();
