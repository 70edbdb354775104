import { badge, dim, facts, grid, h, heading, meter, name, partitionName, prose, tableLink } from "./dom.js";
import { amplification, bytes, clock, count, plural, rate, seconds, share, word } from "./units.js";

const WORKERS_SHOWN = 100;
const SHARDS_NAMED = 4;
const MOVES_SHOWN = 5;

export function summary({ id, genesis, members, ready, warnings, tables, stopped_shards = [], read_only_shards = [] }) {
  const up = members.filter((member) => member.status).length;
  const outage = read_only_shards.length > 0 && stopped_shards.length === 0 ? "Writes wait" : "Not serving";
  const health = !ready ? badge("bad", outage) : warnings.length > 0 ? badge("warn", plural(warnings.length, "warning")) : badge("good", "Healthy");
  const self = members.find((member) => member.id === id);
  return [health, dim(`${up} of ${plural(members.length, "member")} up · ${plural(genesis.shards, "shard")} · seen from `, name(self.name)),
    tables !== "" && badge("accent", ["only tables ", name(`${tables}*`)], "Your credential is limited to these. Plots and totals are of the whole cluster.")];
}

// For when this node is silent. A link keeps the view.
export function otherMembers({ id, members }) {
  const others = members.filter((member) => member.id !== id);
  const link = (m) => h("a", { href: `${location.protocol}//${m.address}/${location.hash}` }, `${m.name} (${m.address})`);
  return others.length > 0 && ["These members serve the page too: ", others.map((m, i) => [i > 0 && ", ", link(m)]), "."];
}

const eventBadges = { warning: ["warn", "began"], ended: ["good", "ended"], change: ["dim", "change"] };

export function events(list) {
  const today = new Date().toDateString();
  const when = (ms) => (new Date(ms).toDateString() === today ? clock(ms) : new Date(ms).toLocaleString("sv"));
  return [heading("Events", "newest first"), grid(list.toReversed(), [
    ["Time", (e) => when(Number(e.unix_ms))],
    ["", (e) => badge(...eventBadges[word(e.kind)])],
    ["What", (e) => prose(e.text), "wide"],
  ], "Nothing has happened since the members started.")];
}

const replicaStates = {
  leader: ["accent", "leads"], follower: ["dim", "follows"], candidate: ["warn", "campaigns in"], recovering: ["bad", "recovers"],
};

// One badge for each state, with the shards that are in it.
function replicas({ status, error }, shards) {
  if (!status) return prose(dim(error));
  const about = (replica) => {
    const behind = Math.max(0, (shards.find(({ shard }) => shard === replica.shard) ?? replica).applied_index - replica.applied_index);
    return `shard ${replica.shard}: ${replica.recovery || `term ${replica.term}, ${count(behind)} entries behind`}`;
  };
  return prose(Object.entries(replicaStates).map(([state, [tone, text]]) => {
    const some = status.shards.filter((replica) => word(replica.state) === state);
    const which = some.length > SHARDS_NAMED ? plural(some.length, "shard") : some.map(({ shard }) => shard).join(", ");
    return some.length > 0 && badge(tone, `${text} ${which}`, some.map(about).join("\n"));
  }), status.unfit !== "" && h("p", { class: "dim" }, status.unfit));
}

export function members({ members, shards, upgrade, placement }) {
  const zone = (m) => (m.status ?? placement?.members.find(({ id }) => id === m.id))?.zone;
  const state = ({ status }) => (!status ? badge("bad", "down") : status.unfit ? badge("warn", "unfit") : badge("good", "up", status.build));
  return [heading("Members", upgrade !== "" && ["Upgrade: ", upgrade]), grid(members, [
    ["Name", (m) => name(m.name)],
    ["", state],
    ["Address", (m) => dim(name(m.address))],
    ...(members.some(zone) ? [["Zone", (m) => name(zone(m) ?? "")]] : []),
    ["Shards", (m) => replicas(m, shards), "wide"],
    ["Heap", (m) => m.status && bytes(m.status.live_heap_bytes), "number"],
    ["May stop", (m) => m.status && (m.stop_risk ? badge("warn", "no", m.stop_risk) : "yes")],
  ])];
}

export function balancer({ balancer: { summary, paused, members, moves }, moves: seats }) {
  const most = Math.max(...members.map((m) => m.commands_per_second));
  return [
    heading("Balancer", paused ? badge("warn", summary) : summary),
    seats !== "" && h("p", {}, "Seats: ", seats),
    grid(members, [
      ["Member", (m) => name(m.name)],
      ["Leads", (m) => count(m.leads), "number"],
      ["Commands/s", (m) => rate(m.commands_per_second), "number"],
      ["", (m) => meter(m.commands_per_second, most)],
      ["CPU wait", (m) => seconds(m.cpu_wait_ms / 1000), "number"],
      ["Weight", (m) => share(m.weight, 1), "number"],
      ["May take more", (m) => (m.excluded ? prose(`no, it ${m.excluded}`) : "yes"), "wide"],
    ], "No member has reported its load."),
    moves.length > 0 && grid(moves.slice(-MOVES_SHOWN).toReversed(), [
      ["Moved", (m) => `${seconds(Math.max(1, Math.round(m.age_ms / 1000)))} ago`],
      ["Shard", (m) => m.shard, "number"],
      ["From", (m) => name(m.from)],
      ["To", (m) => name(m.to)],
      ["Because", (m) => prose(m.reason), "wide"],
    ]),
  ];
}

export function workers({ workers, worker_count, slots, idle_slots }) {
  const shown = workers.toSorted((a, b) => b.blocked - a.blocked).slice(0, WORKERS_SHOWN);
  const busy = (w) => Math.max(0, w.slots - w.idle_slots);
  return [
    heading("Workers", shown.length < worker_count && `${shown.length} of `, plural(worker_count, "worker"),
      ` · ${count(Math.max(0, slots - idle_slots))} of ${plural(slots, "slot")} busy`),
    grid(shown, [
      ["Name", (w) => name(w.name)],
      ["Build", (w) => [w.blocked && badge("bad", "blocked"), dim(name(w.build))]],
      ["Formats", (w) => [name(w.formats.join(", ")), w.tables !== "" && dim(" in ", name(`${w.tables}*`))]],
      ["Door", (w) => name(w.door)],
      ["Busy", (w) => `${busy(w)} / ${w.slots}`, "number"],
      ["Jobs", (w) => count(w.jobs), "number"],
    ], "No worker has called in the last 10 s. Start one with “tamp worker”."),
  ];
}

export function totals({ totals: t, shards, unknown_shards, uncounted_shards }) {
  const first = shards.find(({ shard }) => shard === 0);
  const backup = Number(first?.backup_unix_ms);
  const known = (text) => (unknown_shards > 0 ? "–" : text);
  const counted = (text) => (uncounted_shards > 0 ? "–" : text);
  return [heading("Catalog"), facts({
    Tables: known(count(t.tables)),
    "Live files": known(count(t.files)),
    "Live size": counted(bytes(t.bytes)),
    "Dead rows, at most": counted(count(t.overlaid_rows)),
    "Waiting for a slot": counted(`${plural(t.ready_jobs, "job")}, ${bytes(t.ready_bytes)}`),
    "Jobs committed": known(count(t.committed_jobs)),
    Ingested: known(bytes(t.ingested_bytes)),
    "Written by merges": known(bytes(t.merged_bytes)),
    "Write amplification": known(amplification(t)),
    "Garbage files": known(count(t.garbage_files)),
    "Garbage size": counted(bytes(t.garbage_bytes)),
    "Deleting is behind by": counted(t.garbage_lag_ms > 0 ? seconds(t.garbage_lag_ms / 1000) : "nothing"),
    "Kept for backups": counted(bytes(t.backup_bytes)),
    "Held files": known(count(t.held_files)),
    "Quarantined runs": known(count(t.quarantined_runs)),
    "Expired leases": known(count(t.expired_leases)),
    "Last backup": backup ? `${seconds(Math.max(1, Math.round((Date.now() - backup) / 1000)))} ago` : known("none"),
  })];
}

// slots is how many all the workers have.
export function tables(list, slots, ifEmpty) {
  const most = Math.max(...list.map((t) => t.backlog_runs));
  return grid(list, [
    ["Table", (t) => [tableLink(t.spec.name), " ", t.merging_paused && badge("warn", "paused")], "wide"],
    ["Backlog", (t) => count(t.backlog_runs), "number"],
    ["", (t) => meter(t.backlog_runs, most)],
    ["Jobs", (t) => count(t.jobs), "number"],
    ["Of all slots", (t) => share(t.running_jobs, slots), "number"],
    ["Files", (t) => count(t.files), "number"],
    ["Size", (t) => bytes(t.bytes), "number"],
    ["Amplification", amplification, "number"],
  ], ifEmpty);
}

// Only leaders rank their tables, and only while they serve them.
const isWhole = ({ genesis, shards, stopped_shards = [] }) => stopped_shards.length === 0 && shards.filter(({ state }) => word(state) === "leader").length === genesis.shards;

// A member of an earlier release sends neither list.
export function depth(overview) {
  const { deep_cells = [], held_back_tables = [], totals } = overview;
  const none = totals.merging_paused_tables > 0 ? "No cell is above its target, apart from any in paused tables." : "No cell is above its target.";
  return [
    heading("Deepest cells", "one for each table that is above its target"),
    grid(deep_cells, [
      ["Table", (c) => tableLink(c.table), "wide"],
      ["Partition", (c) => partitionName(c.partition)],
      ["Window", (c) => String(c.window), "number"],
      ["Runs", (c) => count(c.runs), "number"],
      ["Waiting", (c) => `${count(c.waiting_runs)} / ${count(c.target_runs)}`, "number"],
      ["Writers may add", (c) => (c.allowed_runs_per_second > 0 ? badge("warn", `${rate(c.allowed_runs_per_second)}/s`) : "any number")],
    ], isWhole(overview) ? none : "None is known."),
    held_back_tables.length > 0 && grid(held_back_tables, [
      ["Held back", (t) => tableLink(t.table)],
      ["Writers", (t) => count(t.waiting_writers), "number"],
      ["Producers", (t) => name(t.producers.join(", "))],
      ["Why", (t) => prose(t.reason), "wide"],
    ]),
  ];
}

export function worst(overview) {
  const { worst_tables, slots } = overview;
  const whole = isWhole(overview);
  return [
    heading("Worst tables", whole ? "by backlog" : badge("warn", "only of shards that have a leader")),
    tables(worst_tables, slots, whole ? "No table has a backlog." : "None is known."),
  ];
}

const jobTones = { running: "accent", waiting: "warn", suspected: "warn", quarantined: "bad" };

export function failing({ jobs, more }) {
  return [heading("Failing jobs", more && `the first ${jobs.length}; “tamp jobs” lists more`), grid(jobs, [
    ["Table", (j) => tableLink(j.table)],
    ["Job", (j) => j.job.id, "number"],
    ["State", (j) => badge(jobTones[word(j.state)], word(j.state))],
    ["Failures", (j) => j.failures, "number"],
    ["Worker", (j) => [name(j.worker), " ", dim(name(j.build))]],
    ["Reason", (j) => prose(h("bdi", {}, j.last_failure), j.bad_path !== "" && h("p", { class: "dim" }, j.bad_path)), "wide"],
  ], "None.")];
}
