// The totals, the shard grid and the progress of repairs.
import { createElement, formatCount, getElement, renderList } from "./common.js";

const STATES = ["verified", "unverified", "recovering", "drifted", "repairing", "unreachable"];
const MAX_NUMBERED_SHARD_COUNT = 100;

let selectedShard = null;

// Violet to magenta, which no state uses.
function getSpaceColor(space) {
  const bits = parseInt(space.slice(0, 4), 16);
  return `hsl(${250 + (bits % 70)} 80% ${30 + ((bits >> 8) % 40)}%)`;
}

function createStripe(state, otherSpace) {
  const stripe = createElement("span", { className: `replica ${state}` });
  if (otherSpace) {
    stripe.classList.add("other-space");
    stripe.style.setProperty("--space-color", getSpaceColor(otherSpace));
  }
  return stripe;
}

function describeShard({ shard, replicas }) {
  const descriptions = replicas.map(
    ({ node, primary, state, otherSpace }) =>
      `${node}${primary ? " (primary)" : ""} ${state}${otherSpace ? ` in space ${otherSpace}` : ""}`,
  );
  return `Shard ${shard}: ${descriptions.join(", ")}`;
}

function createShardCell(shard) {
  const description = describeShard(shard);
  const cell = createElement(
    "button",
    { className: "shard", title: description, ariaLabel: description, ariaPressed: "false" },
    ...shard.replicas.map((replica) => createStripe(replica.state, replica.otherSpace)),
    createElement("span", { className: "shard-number" }, shard.shard),
  );
  const selectShard = () => {
    selectedShard = shard.shard;
    document.querySelector(".shard[aria-pressed=true]")?.setAttribute("aria-pressed", "false");
    cell.ariaPressed = "true";
    getElement("shard-details").textContent = description;
  };
  cell.addEventListener("click", selectShard);
  if (shard.shard === selectedShard) {
    selectShard();
  }
  return cell;
}

function renderGrid(state) {
  const shards = state.shards.map(({ shard, replicas }) => ({
    shard,
    replicas: replicas.map((replica) => ({
      node: replica.node,
      primary: replica.primary,
      state: replica.state,
      otherSpace: replica.space === state.space ? null : replica.space,
    })),
  }));
  getElement("shard-grid").classList.toggle("dense", shards.length > MAX_NUMBERED_SHARD_COUNT);
  renderList("shard-grid", shards, createShardCell);

  const searchableCount = shards.filter(({ replicas }) => replicas.some((replica) => replica.state === "verified")).length;
  getElement("shard-summary").textContent = `${searchableCount} of ${shards.length} searchable`;

  const replicas = shards.flatMap((shard) => shard.replicas);
  const countReplicas = (field, value) => replicas.filter((replica) => replica[field] === value).length;
  const otherSpaces = new Set(replicas.map((replica) => replica.otherSpace).filter(Boolean));
  const legend = [
    ...STATES.map((name) => [name, null, `${name} (${countReplicas("state", name)})`]),
    ...[...otherSpaces].map((space) => ["", space, `space ${space.slice(0, 8)} (${countReplicas("otherSpace", space)})`]),
  ];
  renderList("legend", legend, ([name, space, label]) => createElement("li", {}, createStripe(name, space), label));
}

function createRepairRow({ shard, node, progress }) {
  const { remaining_count: remaining, total_count: total, remaining_seconds: seconds } = progress;
  const estimate = seconds ? `, about ${seconds} s` : "";
  return createElement(
    "li",
    {},
    createElement("span", {}, `Shard ${shard} on ${node}`),
    createElement("progress", total ? { max: total, value: total - remaining } : {}),
    createElement("small", {}, `${formatCount(remaining)} vectors left${progress.is_waiting_for_grant ? ", queued" : estimate}`),
  );
}

export function renderClusterState(state) {
  const countAlive = (members) => `${members.filter((member) => member.alive).length} of ${members.length}`;
  const totals = [
    ["Space", state.target_space ? `${state.space} → ${state.target_space}` : state.space],
    ["Passages", formatCount(state.passage_count)],
    ["Nodes alive", countAlive(state.nodes)],
    ["Gateways alive", countAlive(state.gateways)],
    ["Drift alarms", formatCount(state.drift_alarm_count)],
    ...(state.upgrade ? [["Upgrade", `${state.upgrade.ready_replica_count} of ${state.upgrade.replica_count} replicas ready`]] : []),
  ];
  renderList("totals", totals, ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  renderGrid(state);

  const repairs = state.shards.flatMap(({ shard, replicas }) =>
    replicas.filter((replica) => replica.repair).map(({ node, repair }) => ({ shard, node, progress: repair })),
  );
  getElement("repair-section").hidden = repairs.length === 0;
  renderList("repairs", repairs, createRepairRow);
}
