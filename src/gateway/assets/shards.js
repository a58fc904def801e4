// The shard grid and the progress of repairs.
import { createElement, formatCount, getElement, renderList } from "./elements.js";

const STATES = ["verified", "indexing", "unverified", "recovering", "drifted", "repairing", "unreachable"];
const MAX_NUMBERED_SHARD_COUNT = 100;

const grid = getElement("shard-grid");
// The ID. After a split, it is not the index of the shard's cell.
let selectedShard = null;
let lastState = null;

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

function describeShard({ shard, isSearchable, blockedReason, replicas }) {
  const descriptions = replicas.map(
    ({ node, primary, state, otherSpace }) =>
      `${node}${primary ? " (primary)" : ""} ${state}${otherSpace ? ` in space ${otherSpace}` : ""}`,
  );
  const problems = `${isSearchable ? "" : " Searches leave it out."}${blockedReason ? ` Blocked: ${blockedReason}.` : ""}`;
  return `Shard ${shard}: ${descriptions.join(", ") || "not placed yet"}.${problems}`;
}

const findSelectedIndex = () => Math.max(0, lastState.shards.findIndex(({ shard }) => shard === selectedShard));

// The grid is one stop in the tab order: only the selected cell, or else the first, has tabIndex 0.
function selectShard(shard) {
  const selectedIndex = lastState.shards.findIndex((each) => each.shard === shard);
  if (selectedShard !== null || selectedIndex >= 0) {
    getElement("shard-details").textContent = grid.children[selectedIndex]?.title ?? `Shard ${shard} has been split.`;
  }
  selectedShard = shard;
  [...grid.children].forEach((cell, index) => {
    cell.ariaPressed = String(index === selectedIndex);
    cell.tabIndex = index === Math.max(0, selectedIndex) ? 0 : -1;
  });
}

function handleGridKey(event) {
  const columnCount = getComputedStyle(grid).gridTemplateColumns.split(" ").length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const index = findSelectedIndex() + step;
  if (grid.children[index]) {
    event.preventDefault();
    selectShard(lastState.shards[index].shard);
    grid.children[index].focus();
  }
}

function createShardCell(shard) {
  const description = describeShard(shard);
  return createElement(
    "button",
    {
      className: shard.isSearchable ? "shard" : "shard excluded",
      title: description,
      ariaLabel: description,
      onclick: () => selectShard(shard.shard),
    },
    ...shard.replicas.map((replica) => createStripe(replica.state, replica.otherSpace)),
    createElement("span", { className: "shard-number" }, shard.shard),
  );
}

function renderGrid(state) {
  lastState = state;
  const shards = state.shards.map(({ shard, searchable, blocked_reason: blockedReason, replicas }) => ({
    shard,
    isSearchable: searchable !== false,
    blockedReason,
    replicas: replicas.map((replica) => ({
      node: replica.node,
      primary: replica.primary,
      state: replica.state,
      otherSpace: replica.space === state.space ? null : replica.space,
    })),
  }));
  grid.classList.toggle("dense", shards.length > MAX_NUMBERED_SHARD_COUNT);
  const hasFocus = grid.contains(document.activeElement);
  if (renderList("shard-grid", shards, createShardCell)) {
    selectShard(selectedShard);
    if (hasFocus) {
      grid.children[findSelectedIndex()]?.focus({ preventScroll: true });
    }
  }

  const searchableCount = shards.filter((shard) => shard.isSearchable).length;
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
  const { remaining_count: remaining, remaining_seconds: seconds } = progress;
  const work = remaining === 0 ? "building the index" : `${formatCount(remaining)} vectors left`;
  const estimate = seconds ? `, about ${seconds} s` : "";
  return createElement(
    "li",
    {},
    createElement("span", {}, `Shard ${shard} on ${node}`),
    createElement("progress", { value: progress.progress ?? 0 }),
    createElement("small", {}, `${work}${progress.is_waiting_for_grant ? ", queued" : estimate}`),
  );
}

export function renderShards(state) {
  renderGrid(state);

  const repairs = state.shards.flatMap(({ shard, replicas }) =>
    replicas.filter((replica) => replica.repair).map(({ node, repair }) => ({ shard, node, progress: repair })),
  );
  getElement("repair-section").hidden = repairs.length === 0;
  renderList("repairs", repairs, createRepairRow);
}

// Without a current state, no replica is known to be verified.
export function renderUnknownShards() {
  if (lastState) {
    const clearStates = (shard) => ({ ...shard, replicas: shard.replicas.map((replica) => ({ ...replica, state: "unknown" })) });
    renderGrid({ ...lastState, shards: lastState.shards.map(clearStates) });
  }
}

grid.addEventListener("keydown", handleGridKey);
