// Polls the gateway and updates the panels.
import { getElement, requestJson, storeApiKey } from "./common.js";
import { renderIncidents } from "./incidents.js";
import { updateLatency } from "./latency.js";
import { submitSearch } from "./search.js";
import { renderClusterState } from "./shards.js";

const POLL_INTERVAL_MS = 1000;

function renderConnectionError(error) {
  document.body.classList.toggle("stale", error !== null);
  getElement("key-form").hidden = error?.status !== 401;
  if (error?.status === 401) {
    getElement("hits").replaceChildren();
  }
  Object.assign(getElement("connection-error"), {
    hidden: error === null,
    textContent: error && `The state below is not current: ${error.message}`,
  });
}

async function updateClusterState() {
  try {
    const state = await requestJson("v1/cluster");
    renderClusterState(state);
    renderConnectionError(state.active_controller ? null : new Error("no controller is reachable"));
  } catch (error) {
    renderConnectionError(error);
  }
}

async function updateIncidents() {
  renderIncidents(await requestJson("v1/incidents?limit=100").catch((error) => ({ error })));
}

// Each panel has its own loop, so that a slow endpoint does not delay the others.
async function pollForever(update) {
  for (;;) {
    await update();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function handleSubmit(formId, inputId, submit) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    submit(getElement(inputId).value);
  });
}

handleSubmit("key-form", "api-key", storeApiKey);
handleSubmit("search-form", "query", submitSearch);
[updateClusterState, updateIncidents, updateLatency].forEach(pollForever);
