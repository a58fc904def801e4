// A chart of this gateway's search latency, from the differences between scrapes of its histogram.
import { requestText } from "./api.js";
import { getElement } from "./elements.js";

const WINDOW_MS = 120000;
const BUCKET_PATTERN = /^driftless_search_stage_seconds_bucket\{stage="total",le="([^"]+)"\} (\S+)$/gm;
const NOT_FULL_PATTERN = /^driftless_searches_total\{outcome="(?!full")[^"]+"\} (\S+)$/gm;
const SERIES = [
  { name: "p50", share: 0.5, color: "#3b82c4" },
  { name: "p99", share: 0.99, color: "#d6403a" },
];

let previousScrape = null;
let samples = [];

// buckets holds cumulative counts. Interpolates within a bucket, as Prometheus does.
function estimateQuantileMs(buckets, share) {
  const rank = share * buckets.at(-1).count;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { boundMs: 0, count: 0 }, buckets[index]];
  const position = (rank - lower.count) / (upper.count - lower.count);
  return Number.isFinite(upper.boundMs) ? lower.boundMs + position * (upper.boundMs - lower.boundMs) : lower.boundMs;
}

function drawChart(now) {
  const canvas = getElement("latency-chart");
  const context = canvas.getContext("2d");
  const maxMs = 2 * Math.ceil(0.55 * Math.max(1, ...samples.map((sample) => sample.p99)));
  const [left, right, top, bottom] = [100, canvas.width - 10, 16, canvas.height - 16];
  const getY = (valueMs) => bottom - ((bottom - top) * valueMs) / maxMs;
  context.reset();
  Object.assign(context, { font: "22px sans-serif", fillStyle: "#888", textAlign: "right", textBaseline: "middle", lineWidth: 3 });
  for (const valueMs of [0, maxMs / 2, maxMs]) {
    context.fillText(`${valueMs} ms`, left - 10, getY(valueMs));
    context.fillRect(left, getY(valueMs), right - left, 0.5);
  }
  SERIES.forEach(({ name, color }, index) => {
    context.fillStyle = context.strokeStyle = color;
    context.fillText(name, left + 60 * (index + 1), top + 22);
    context.beginPath();
    for (const sample of samples) {
      const x = right - ((right - left) * (now - sample.time)) / WINDOW_MS;
      context.lineTo(x, getY(sample[name]));
      context.fillRect(x - 2, getY(sample[name]) - 2, 4, 4);
    }
    context.stroke();
  });
}

// Returns the summary of the searches since the previous scrape.
function addSample(scrape) {
  const buckets = scrape.buckets.map(({ boundMs, count }, index) => ({
    boundMs,
    count: count - (previousScrape?.buckets[index]?.count ?? 0),
  }));
  const searchCount = buckets.at(-1)?.count;
  if (previousScrape === null || !(searchCount > 0)) {
    return "no searches on this gateway";
  }
  const quantiles = SERIES.map(({ name, share }) => [name, estimateQuantileMs(buckets, share)]);
  samples.push({ time: scrape.time, ...Object.fromEntries(quantiles) });
  const rate = (1000 * searchCount) / (scrape.time - previousScrape.time);
  const labels = quantiles.map(([name, valueMs]) => `${name} ${valueMs.toFixed(1)} ms`);
  return [`${rate.toFixed(0)} searches/s on this gateway`, ...labels].join(" · ");
}

export async function updateLatency() {
  const summary = getElement("latency-summary");
  try {
    const text = await requestText("metrics");
    const matches = text.matchAll(BUCKET_PATTERN);
    const buckets = [...matches].map(([, bound, count]) => ({ boundMs: 1000 * Number(bound), count: Number(count) }));
    const notFullCount = [...text.matchAll(NOT_FULL_PATTERN)].reduce((sum, [, count]) => sum + Number(count), 0);
    const scrape = { time: Date.now(), buckets, notFullCount };
    const newCount = notFullCount - (previousScrape ?? scrape).notFullCount;
    summary.textContent = addSample(scrape) + (newCount > 0 ? ` · ${newCount} partial, refused or failed since the last refresh` : "");
    previousScrape = scrape;
  } catch (error) {
    summary.textContent = `not available: ${error.message}`;
  }
  samples = samples.filter((sample) => sample.time > Date.now() - WINDOW_MS);
  drawChart(Date.now());
}
