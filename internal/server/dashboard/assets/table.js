import { badge, dim, facts, grid, h, heading, linkTo, name, notice, partitionName, svg } from "./dom.js";
import { amplification, bytes, count, plural, seconds, share, word } from "./units.js";

const ROW_PX = 640;
// A sketch has this many cells, unless it reaches the table's end.
const PAGE_CELLS = 32;

const findingTones = {
  "no leader": "bad", "no store": "bad", "build blocked": "bad", "no worker": "bad", quarantined: "bad",
  paused: "warn", throttled: "warn", deep: "warn", "small files": "warn", failing: "warn", merging: "good", ready: "accent", joining: "good", downsampling: "accent", "deleting rows": "accent",
};

const runStates = { free: "free", merging: "merging", waiting: "waiting for a worker or a retry", quarantined: "quarantined", full: "full, so left alone" };

const utc = (window) => `${new Date(window * 1000).toISOString().slice(0, 16).replace("T", " ").replace(" 00:00", "")} UTC`;

const joins = (joining) => Object.fromEntries([
  ...(joining?.steps ?? []).map((step) => [`Joins to ${seconds(step.seconds)} after`, seconds(step.age_seconds)]),
  ...(joining?.joined ?? []).filter((done) => done.before > 0).map((done) => [`Joined to ${seconds(done.seconds)} before`, utc(done.before)]),
]);

const downsampling = (rule, left) => rule && {
  "Downsamples after": rule.paused ? "paused" : rule.age_seconds > 0 ? seconds(rule.age_seconds) : "off",
  "Downsampled before": utc(rule.before),
  ...(left && { "Left to downsample": bytes(left.bytes) }),
};

const describe = (table, slots) => facts({
  Backlog: count(table.backlog_runs),
  Jobs: count(table.jobs),
  "Of all slots": share(table.running_jobs, slots),
  Weight: table.spec.policy.weight || 1,
  Runs: count(table.runs),
  Files: count(table.files),
  Rows: count(table.rows),
  Size: bytes(table.bytes),
  Ingested: bytes(table.ingested_bytes),
  "Write amplification": amplification(table),
  "Dead rows, at most": count(table.overlaid_rows),
  ...(table.open_deletions > 0 && { "Open deletions": count(table.open_deletions), "Left to rewrite": bytes(table.deletion_bytes_left) }),
  "Garbage files": count(table.garbage_files),
  "Garbage size": bytes(table.garbage_bytes),
  "Kept for backups": bytes(table.backup_bytes),
  "Fan-in": table.spec.policy.fan_in,
  "Full run": bytes(table.spec.policy.full_run_bytes),
  "Quiet time": seconds(table.spec.policy.quiet_ms / 1000),
  ...joins(table.joining),
  ...downsampling(table.spec.downsampling, table.downsampling_left),
});

// The whole table from left to right. Each bar is a link to its cells.
function bands(place, { band_depths: depths, cells_per_band: width, cells }) {
  const deepest = Math.max(...depths);
  const first = Number(place.cell);
  return svg("svg", { class: "bands", viewBox: `0 0 ${depths.length} 1`, preserveAspectRatio: "none" }, depths.map((depth, i) => {
    const height = Math.max(0.03, depth / deepest);
    const chosen = (i + 1) * width > first && i * width < first + cells.length;
    return svg("a", { href: linkTo({ table: place.table, cell: i * width }), class: chosen ? "chosen" : "", tabindex: -1 },
      svg("title", {}, `${plural(width, "cell")} from number ${count(i * width + 1)}: up to ${plural(depth, "run")}`),
      svg("rect", { class: "target", x: i, width: 1, height: 1 }),
      svg("rect", { class: "depth", x: i, y: 1 - height, width: 0.8, height }));
  }));
}

function pager({ table, cell }, { cells, cell_count }) {
  const link = (text, to) => [" · ", h("a", { href: linkTo({ table, ...to }) }, text)];
  if (cell === undefined) return [`the ${cells.length} with the most runs`, link("in order", { cell: 0 })];
  const [first, end] = [Number(cell), Number(cell) + cells.length];
  return [
    cells.length > 0 ? `${count(first + 1)} to ${count(end)}` : "none this far",
    first > 0 && link("earlier", { cell: Math.max(0, Math.min(first, cell_count) - PAGE_CELLS) }),
    end < cell_count && link("later", { cell: end }),
    link("most runs", {}),
  ];
}

// Sizes in one cell differ by powers of the fan-in, so widths follow their logarithm. They are
// stretched until the longest row is about ROW_PX long.
function widthsFor(cells) {
  const smallest = Math.max(1, Math.min(...cells.flatMap((cell) => cell.runs.map((run) => run.bytes))));
  const units = (run) => 1 + Math.log2(Math.max(1, run.bytes / smallest)) / 2;
  const longest = Math.max(...cells.map((cell) => cell.runs.reduce((sum, run) => sum + units(run), 0)));
  return (run) => Math.floor(units(run) * Math.min(28, Math.max(6, ROW_PX / longest)));
}

function runs(cell, widthOf) {
  const block = (run) => h("span", {
    class: `run ${word(run.state)}`,
    style: { width: `${widthOf(run)}px` },
    title: `${bytes(run.bytes)} in ${plural(run.files, "file")}, ${runStates[word(run.state)]}${run.job > 0 ? `, job ${run.job}` : ""}`,
  });
  const hidden = cell.depth - cell.runs.length;
  return h("div", { class: "runs" }, cell.runs.map(block), hidden > 0 && dim(`+${count(hidden)} newer`));
}

function picture(place, sketch) {
  if (sketch.band_depths.length === 0) return h("p", { class: "dim" }, "The table has no files.");
  const widthOf = widthsFor(sketch.cells);
  return [
    heading(plural(sketch.cell_count, "cell") + (sketch.partial ? " of the first million runs" : ""), "by partition, then window; a taller bar has more runs; click one to go there"),
    bands(place, sketch),
    h("div", { class: "heading" },
      dim("Showing ", pager(place, sketch)),
      h("div", { class: "legend" }, Object.entries(runStates).map(([state, text]) => dim(h("i", { class: `run ${state}` }), " ", text)))),
    grid(sketch.cells, [
      ["Partition", (cell) => (cell.partition ? partitionName(cell.partition) : dim("none"))],
      ["Window", (cell) => cell.window, "number"],
      ["Size", (cell) => bytes(cell.bytes), "number"],
      ["Runs", (cell) => count(cell.depth), "number"],
      ["Oldest to newest; wider is larger", (cell) => runs(cell, widthOf), "wide"],
    ], ""),
  ];
}

export const pictureView = (place, sketch) => (sketch instanceof Error ? h("p", { class: "dim" }, `No picture: ${sketch.message}`) : picture(place, sketch));

// diagnosis is missing until it arrives, and an Error if its call failed.
export function diagnosisView(place, diagnosis, slots) {
  const table = diagnosis?.table;
  return [
    h("div", { class: "heading" },
      h("h1", {}, h("bdi", {}, place.table)),
      dim(table && [name(table.spec.format), ` · ${word(table.spec.merge_rule)} · version ${count(table.version)} · `], h("a", { href: "#" }, "back to the cluster"))),
    diagnosis instanceof Error && notice("bad", diagnosis.message),
    diagnosis?.findings?.map(({ kind, text }) => {
      const tone = findingTones[word(kind)] ?? "dim";
      return notice(tone, badge(tone, word(kind)), " ", text);
    }),
    table && describe(table, slots),
  ];
}
