// The latest drift incidents, with their explanations.
import { createElement, formatCount, renderList } from "./elements.js";

function createExplanation({ explanation, detail }) {
  if (!explanation) {
    return createElement("p", {}, detail ?? "");
  }
  return createElement("p", {}, createElement("b", {}, explanation.cause), `: ${explanation.summary}`);
}

function createIncidentRow(incident) {
  if (typeof incident === "string") {
    return createElement("li", { className: "muted" }, incident);
  }
  const isRepaired = incident.repaired_unix_ms !== null;
  const repairSeconds = (incident.repaired_unix_ms - incident.detected_unix_ms) / 1000;
  const facts = [
    `found by ${incident.detector.replaceAll("_", " ")}`,
    // The process reports the count when its repair ends, unless it has restarted before.
    ...(isRepaired && incident.damaged_vector_count > 0 ? [`${formatCount(incident.damaged_vector_count)} damaged vectors`] : []),
    ...(incident.measured_space ? [`measured space ${incident.measured_space.slice(0, 8)}`] : []),
  ];
  return createElement(
    "li",
    { className: "incident" },
    createElement("b", {}, incident.shard === null ? incident.process : `Shard ${incident.shard} on ${incident.process}`),
    createElement(
      "span",
      { className: `badge ${isRepaired ? "verified" : "drifted"}` },
      isRepaired ? `repaired in ${repairSeconds.toFixed(1)} s` : "open",
    ),
    createElement("small", {}, new Date(incident.detected_unix_ms).toLocaleString()),
    createExplanation(incident),
    createElement("small", {}, facts.join(" · ")),
  );
}

export function renderIncidents({ incidents, error }) {
  const rows = error ? [`Not available: ${error.message}`] : incidents;
  renderList("incidents", rows.length > 0 ? rows : ["No drift so far."], createIncidentRow);
}
