// Polls the gateway and updates the panels.
import { rateLimitedRequestCount, requestJson, sleep } from "./api.js";
import { renderCluster } from "./cluster.js";
import { getElement } from "./elements.js";
import { renderIncidents } from "./incidents.js";
import { updateLatency } from "./latency.js";
import { clearSearch } from "./search.js";
import { renderShards, renderUnknownShards } from "./shards.js";
import "./sign_in.js";

const POLL_INTERVAL_MS = 1000;

function renderConnectionError(error) {
  const needsKey = error?.status === 401;
  if (needsKey) {
    clearSearch();
  }
  getElement("key-form").hidden = !needsKey;
  getElement("panels").hidden = getElement("totals").hidden = needsKey;
  getElement("problems").hidden ||= error !== null;
  document.body.classList.toggle("stale", error !== null);
  if (error) {
    getElement("shard-summary").textContent = "coverage unknown";
  }
  Object.assign(getElement("connection-error"), {
    hidden: error === null || needsKey,
    textContent: error && `The cluster state is not current: ${error.message}.`,
  });
}

async function updateClusterState() {
  await requestJson("v1/cluster").then((state) => {
    renderCluster(state);
    renderShards(state);
    renderConnectionError(state.active_controller ? null : new Error("no controller is reachable"));
  }, (error) => {
    renderUnknownShards();
    renderConnectionError(error);
  });
}

async function updateIncidents() {
  renderIncidents(await requestJson("v1/incidents?limit=100").catch((error) => ({ error })));
}

// Each panel has its own loop, so that a slow endpoint does not delay the others.
async function pollForever(update) {
  for (;;) {
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
    if (rateLimitedRequestCount === 0) {
      await update().catch(reportError);
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

// The back-forward cache would bring back the hits and the key of a user who has signed out.
addEventListener("pagehide", clearSearch);
addEventListener("pageshow", (event) => event.persisted && location.reload());
[updateClusterState, updateIncidents, updateLatency].forEach(pollForever);
