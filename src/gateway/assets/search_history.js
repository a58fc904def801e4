// Keeps each search in the browser's history, for Back, Forward and reload.
//
// Without an API key, an entry is the URL's fragment, which is never sent to a server. A page cannot delete history
// entries, so with a key an entry holds only a random ID, and the search is in the session storage that sign-out clears.
import { hasApiKey } from "./api.js";

// changeHistory is history.pushState or history.replaceState.
function writeEntry(changeHistory, parameters) {
  if (!hasApiKey) {
    changeHistory.call(history, null, "", `#${parameters}`);
    return;
  }
  const searchId = `driftless-search-${crypto.getRandomValues(new BigUint64Array(1))}`;
  sessionStorage.setItem(searchId, parameters);
  changeHistory.call(history, { searchId }, "", location.pathname);
}

// Returns the parameters of the current entry. A link's fragment moves to the session storage if there is a key.
export function loadSearch() {
  const fragment = location.hash.slice(1);
  if (fragment !== "" && hasApiKey) {
    writeEntry(history.replaceState, fragment);
  }
  return new URLSearchParams(fragment || (sessionStorage.getItem(history.state?.searchId) ?? ""));
}

export function saveSearch(parameters) {
  if (String(parameters) !== String(loadSearch())) {
    writeEntry(history.pushState, parameters);
  }
}

export const formatSearchLink = () => new URL(`#${loadSearch()}`, location.href).href;
