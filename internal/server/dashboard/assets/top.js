import { dim, grid, h, heading, linkTo, meter, notice, tableLink } from "./dom.js";
import { bytes, count, plural, rate } from "./units.js";

export const orders = {
  cost: (l) => l.dollars_per_month,
  commits: (l) => l.commits_per_second,
  bytes: (l) => l.ingested_bytes_per_second + l.merged_bytes_per_second,
  workers: (l) => l.busy_slots,
};

const fine = (n) => (n > 0 && n < 1 ? n.toFixed(2) : rate(n));

export function topView(answer) {
  if (answer instanceof Error) return [heading("Busiest tables"), notice("warn", answer.message)];
  const { tables, total, coordinators, shards, notes, sort, write_price, read_price } = answer;
  const choices = Object.keys(orders).map((order, i) => [i > 0 && " · ", order === sort ? h("b", {}, order) : h("a", { href: linkTo({ top: order }) }, order)]);
  const active = shards.reduce((sum, shard) => sum + Number(shard.active_tables), 0);
  return [
    heading("Busiest tables", "over the last minute, by ", choices),
    grid(tables, [
      ["Table", (t) => tableLink(t.name), "wide"],
      ["", (t) => meter(orders[sort](t.load), orders[sort](total))],
      ["Shard", (t) => t.shard, "number"],
      ["Commits/s", (t) => fine(t.load.commits_per_second), "number"],
      ["Written/s", (t) => bytes(t.load.ingested_bytes_per_second), "number"],
      ["Merged/s", (t) => bytes(t.load.merged_bytes_per_second), "number"],
      ["Depth", (t) => (t.dropped ? "dropped" : count(t.depth) + (t.depth_is_lower_bound ? "+" : "")), "number"],
      ["Slots", (t) => fine(t.load.busy_slots), "number"],
      ["PUT/s", (t) => fine(t.load.upload_writes_per_second + t.load.merge_writes_per_second), "number"],
      ["GET/s", (t) => fine(t.load.reads_per_second), "number"],
      ["$/month", (t) => fine(t.load.dollars_per_month), "number"],
    ], "No table has had a commit or a job."),
    h("p", {}, dim(`About $${fine(total.dollars_per_month)} a month for ${plural(active, "active table")}`,
      coordinators && `, and $${fine(coordinators.dollars_per_month)} for the coordinators' own requests`,
      `, at $${write_price} a million PUTs and $${read_price} a million GETs. Readers' requests and storage are not included. `, notes.join(" "))),
  ];
}
