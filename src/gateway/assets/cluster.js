// The totals, the problems that need an operator, and the model upgrade.
import { createElement, formatCount, getElement, renderList } from "./elements.js";

const MAX_LISTED_NAME_COUNT = 20;
const UPGRADE_STAGES = new Map([
  ["preparing", "gateways and controllers load the model"],
  ["building", "replicas embed their passages, and searches still use the old model"],
  ["retiring", "searches use the new model, and replicas drop the old vectors"],
]);

function formatNames(names) {
  const unlistedCount = names.length - MAX_LISTED_NAME_COUNT;
  return names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + (unlistedCount > 0 ? ` and ${unlistedCount} more` : "");
}

function renderTotals(state) {
  const countAlive = (members) => `${members.filter((member) => member.alive).length} of ${members.length}`;
  const totals = [
    ["Space", state.space],
    ["Passages", formatCount(state.passage_count)],
    ["Nodes alive", countAlive(state.nodes)],
    ["Gateways alive", countAlive(state.gateways)],
    ["Drift alarms", formatCount(state.drift_alarm_count)],
  ];
  renderList("totals", totals, ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
}

function renderProblems({ nodes, gateways, controllers, shards, split }) {
  const deadNames = [...nodes, ...gateways, ...controllers].filter((member) => !member.alive).map(({ name }) => name);
  const problems = deadNames.length > 0 ? [[`Dead processes: ${formatNames(deadNames)}`]] : [];
  for (const [reason, blocked] of Map.groupBy(shards, (shard) => shard.blocked_reason)) {
    if (reason) {
      const names = formatNames(blocked.map(({ shard }) => shard));
      problems.push([`${blocked.length > 1 ? `Shards ${names} are` : `Shard ${names} is`} blocked: ${reason}`]);
    }
  }
  for (const command of new Set(shards.map((shard) => shard.unblock_command).filter(Boolean))) {
    problems.push(["If the disks that it names are gone for good, run ", command]);
  }
  if (split) {
    problems.push([`The split is at ${split.shard_count} of ${split.target_shard_count} shards: ${split.waiting_for}`]);
  }
  getElement("problems").hidden = problems.length === 0;
  renderList("problems", problems, ([text, command]) =>
    createElement("li", {}, text, command ? createElement("code", {}, command) : ""),
  );
}

function describeRunningUpgrade({ upgrade, space, target_space: targetSpace }) {
  const stageNumber = [...UPGRADE_STAGES.keys()].indexOf(upgrade.stage) + 1;
  const amount = upgrade.progress === null ? "Passages are being" : `${Math.floor(100 * upgrade.progress)}%`;
  const progress = `${amount} embedded in space ${targetSpace ?? space}`;
  return [
    `Stage ${stageNumber} of ${UPGRADE_STAGES.size}, ${upgrade.stage}: ${UPGRADE_STAGES.get(upgrade.stage)}.`,
    upgrade.remaining_seconds ? `${progress}, about ${upgrade.remaining_seconds} s left.` : `${progress}.`,
    ...(upgrade.waiting_for ? [`Waiting, because ${upgrade.waiting_for}.`] : []),
  ];
}

function describeLastUpgrade({ last_upgrade: upgrade, space }) {
  const outcome = upgrade.outcome === "completed" ? "completed" : "was aborted";
  const time = new Date(upgrade.finished_unix_ms).toLocaleString();
  return [`The upgrade to space ${upgrade.space} ${outcome} on ${time}.`, `Searches use space ${space}.`];
}

function renderUpgrade(state) {
  // An aborted upgrade has the stage "retiring" too, in which the replicas drop its vectors.
  const isRunning = state.upgrade && (state.target_space || state.last_upgrade?.outcome !== "aborted");
  const lines = isRunning ? describeRunningUpgrade(state) : state.last_upgrade ? describeLastUpgrade(state) : [];
  getElement("upgrade-section").hidden = lines.length === 0;
  Object.assign(getElement("upgrade-progress"), { hidden: !isRunning, value: state.upgrade?.progress ?? 0 });
  renderList("upgrade", lines, (line) => createElement("p", {}, line));
}

export function renderCluster(state) {
  renderTotals(state);
  renderProblems(state);
  renderUpgrade(state);
}
