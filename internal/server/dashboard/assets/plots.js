import { badge, dim, h, svg } from "./dom.js";
import { bytes, clock, count, plural, rate, seconds } from "./units.js";

const MIN_SPAN_MS = 30_000;
// Readings more than this many periods apart are not joined.
const GAP_PERIODS = 2.5;
const NO_LEADER = "a shard has no leader";

// Only runs that are merging now count towards the time left.
function trend({ backlog, resting, drain }) {
  const merging = Math.max(0, backlog - resting);
  const rest = resting > 0 ? `; ${count(backlog - merging)} not merging` : "";
  if (backlog === 0) return "nothing to merge";
  if (Number.isNaN(drain)) return NO_LEADER;
  if (drain < 0) return `growing by ${rate(-drain)}/s${rest}`;
  if (merging === 0) return "all paused, resting or with no worker";
  return (drain > 0 ? `−${rate(drain)}/s, ${seconds(Math.ceil(merging / drain))} to go` : "steady") + rest;
}

const latency = (title, key, about, idle) => ({
  title, about, idle, unit: "p50", format: seconds,
  lines: [(s) => s[key].p50, (s) => s[key].p99],
  note: (s) => badge("warn", `p99 ${seconds(s[key].p99)}`),
});

const plots = [
  {
    title: "Backlog", about: "Runs that merging can still remove", idle: "a shard is down",
    unit: "runs", format: count, lines: [(s) => s.backlog], note: trend,
  },
  {
    title: "Jobs", about: "Committed jobs, over the last 10 s", idle: "a shard is down",
    unit: "a second", format: rate, lines: [(s) => s.jobs], note: (s) => Number.isNaN(s.running) ? NO_LEADER : `${count(s.running)} running`,
  },
  {
    title: "Bytes merged", about: "Bytes a second that merges and writers committed", idle: "a shard is down",
    unit: "/ s", format: bytes, lines: [(s) => s.merged, (s) => s.ingested], note: (s) => badge("warn", `ingested ${bytes(s.ingested)}`),
  },
  latency("Commit latency", "commit", "From a result's arrival until its verdict", "no commits"),
  latency("Start delay", "start", "From when a job became possible until its first grant", "no jobs started"),
  {
    title: "Batch size", about: "Mean commands in a log entry", idle: "no entries",
    unit: "commands", format: rate, lines: [(s) => s.batch.mean], note: (s) => `mean of ${plural(s.batch.count, "write")}`,
  },
];

function roundUp(n) {
  if (!(n > 0)) return 1;
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 3, 5, 8, 10].find((step) => step * power >= n);
}

// Cuts a line into stretches of [time, value] with no reading missing.
function stretches({ samples, period }, line) {
  const all = [];
  samples.forEach((sample, i) => {
    if (Number.isNaN(line(sample))) return;
    if (i === 0 || Number.isNaN(line(samples[i - 1])) || sample.time - samples[i - 1].time > GAP_PERIODS * period) all.push([]);
    all.at(-1).push([sample.time, line(sample)]);
  });
  return all;
}

function draw(plot, past, x, pointed) {
  const { samples } = past;
  const top = roundUp(Math.max(...plot.lines.flatMap((line) => samples.map(line)).filter(Number.isFinite)));
  const y = (value) => (100 - (100 * value) / top).toFixed(1);
  // The "h0" makes a lone reading a dot.
  const trace = (points) => `M${points.map(([time, value]) => `${x(time)},${y(value)}`).join("L")}h0`;
  const lines = plot.lines.map((line) => stretches(past, line));
  const rule = (at) => svg("line", { x1: 0, x2: "100%", y1: at, y2: at });
  return svg("svg", { class: "plot", role: "img", "aria-label": plot.about },
    ["0%", "50%", "100%"].map(rule),
    svg("text", { y: -4 }, plot.format(top)),
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", overflow: "visible" },
      svg("path", { class: "area tone-accent", d: lines[0].map((points) => `${trace(points)}V100H${x(points[0][0])}Z`).join("") }),
      lines.map((line, i) => svg("path", { class: i ? "tone-warn" : "tone-accent", d: line.map(trace).join("") }))),
    pointed && svg("line", { class: "cursor", x1: `${x(pointed.time)}%`, x2: `${x(pointed.time)}%`, y1: 0, y2: "100%" }));
}

// pointer is how far across a plot the mouse is, from 0 to 1, or null. Every plot then reads out that moment.
export function plotsOf(past, pointer) {
  const { samples } = past;
  if (samples.length === 0) return [];
  const end = samples.at(-1).time;
  const span = Math.max(MIN_SPAN_MS, end - samples[0].time);
  const x = (time) => (100 - (100 * (end - time)) / span).toFixed(2);
  const pointed = pointer === null ? null : samples.find((s) => s.time >= end - (1 - pointer) * span);
  const sample = pointed ?? samples.at(-1);
  return plots.map((plot) => {
    const value = plot.lines[0](sample);
    const known = !Number.isNaN(value);
    return h("figure", {},
      h("h2", { title: plot.about }, plot.title),
      h("p", { class: "reading" }, known ? [plot.format(value), " ", dim(plot.unit)] : "–"),
      h("p", { class: "dim note" }, known ? plot.note(sample) : plot.idle),
      draw(plot, past, x, pointed),
      h("div", { class: "axis" }, dim(clock(end - span)), dim(pointed ? `at ${clock(sample.time)}` : clock(end))));
  });
}
