import { findTables, get, repeat } from "./api.js";
import * as cluster from "./cluster.js";
import { badge, heading, linkTo, notice, show } from "./dom.js";
import { forget, isLate, mark, refreshed } from "./freshness.js";
import { extend, noPast } from "./history.js";
import { plotsOf } from "./plots.js";
import { askToSignIn } from "./signin.js";
import { diagnosisView, pictureView } from "./table.js";

const FAILING_SHOWN = 20;
const FOUND_SHOWN = 20;
const TYPING_PAUSE_MS = 200;
// An overview waits 1 s for a member that is silent, and the next is asked for 1 s later.
const OVERVIEW_LATE_MS = 4_000;
const OTHERS_LATE_MS = 8_000;

const element = (id) => document.getElementById(id);

// Of all the workers, as of the latest overview.
let slots = 0;

// The plots keep their readings whichever view is open.
function watchCluster() {
  const { signal } = new AbortController();
  let past = noPast, last, pointer = null, failure, whole = true;
  const drawPlots = () => show("plots", plotsOf(past, pointer));
  element("plots").onpointermove = element("plots").onpointerleave = (event) => {
    const box = event.target.closest(".plot")?.getBoundingClientRect();
    pointer = box ? (event.clientX - box.left) / box.width : null;
    drawPlots();
  };
  // A node that is frozen gives no error, so silence is looked for too.
  const showSilence = () => {
    mark();
    if (!failure && !isLate("plots")) return;
    whole = true; // Other members may have seen what this one missed.
    show("summary", badge("bad", "No data"));
    show("alerts", notice("bad", `This node gave no overview: ${failure?.message ?? "it does not answer"}. `, last && cluster.otherMembers(last)));
  };
  setInterval(showSilence, 500);
  repeat({ every: 1000, signal }, async () => {
    const after = whole ? 0 : past.samples.at(-1)?.time ?? 0;
    const overview = await get("overview", { history_after_ms: after }, signal);
    past = extend(after === 0 ? noPast : past, overview.history);
    [last, failure, whole, slots] = [overview, undefined, false, overview.slots];
    askToSignIn(null);
    show("summary", cluster.summary(overview));
    show("alerts", overview.warnings.map((text) => notice(overview.ready ? "warn" : "bad", text)));
    show("events", cluster.events(past.events));
    drawPlots();
    for (const part of ["worst", "depth", "totals", "members", "balancer", "workers"]) show(part, cluster[part](overview));
    for (const part of ["plots", "lists"]) refreshed(part, OVERVIEW_LATE_MS);
  }, (error) => {
    failure = error;
    askToSignIn(error.denied ? error : null);
    showSilence();
  });
}

// Keeps one part of the page current. view takes what load gives, or the Error if that fails.
function watch(id, { every, signal }, load, view) {
  forget(id);
  const draw = (result) => {
    show(id, view(result));
    refreshed(id, OTHERS_LATE_MS);
  };
  repeat({ every, restFactor: 20, signal }, async () => {
    if (!document.hidden) draw(await load());
  }, draw);
}

function watchTable(place, signal) {
  show("diagnosis", diagnosisView(place));
  show("picture");
  watch("diagnosis", { every: 2000, signal }, async () => (await get("overview", { table: place.table }, signal)).diagnosis, (d) => diagnosisView(place, d, slots));
  const query = place.cell === undefined ? { sketch: true } : { sketch: true, first_cell: place.cell };
  watch("picture", { every: 2000, signal }, async () => (await get(`tables/${encodeURIComponent(place.table)}`, query, signal)).sketch, (s) => pictureView(place, s));
}

function watchFailing(table, signal) {
  show("failing");
  watch("failing", { every: 3000, signal }, () => get("jobs", { failing: true, limit: FAILING_SHOWN, table }, signal),
    (jobs) => (jobs instanceof Error ? [heading("Failing jobs"), notice("bad", jobs.message)] : cluster.failing(jobs)));
}

let searching = new AbortController();

function search() {
  searching.abort();
  const { signal } = (searching = new AbortController());
  const text = element("search").value;
  forget("found");
  if (text.trim() === "") return show("found");
  const view = (found) => found instanceof Error ? notice("bad", found.message)
    : [heading("Tables found", found.more && "there are more; keep typing"), cluster.tables(found.tables, slots, "No table's name has that in it.")];
  setTimeout(() => signal.aborted || watch("found", { every: 3000, signal }, () => findTables(text, FOUND_SHOWN, signal), view), TYPING_PAUSE_MS);
}

// The list may be of what was typed earlier, so this asks again. If that fails, the list says why.
async function openBestMatch() {
  const found = await findTables(element("search").value, 1, searching.signal).catch(() => null);
  if (!found?.tables.length) return;
  const hash = linkTo({ table: found.tables[0].spec.name });
  if (location.hash === hash) navigate();
  else location.hash = hash;
}

let viewing = new AbortController(), viewedTable;

// The view is in the address, so that it can be bookmarked and sent to a colleague.
function navigate() {
  viewing.abort();
  const { signal } = (viewing = new AbortController());
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (!/^\d{1,9}$/.test(place.cell)) delete place.cell;
  if (place.table !== viewedTable) scrollTo(0, 0);
  viewedTable = place.table;
  element("search").value = "";
  search();
  document.title = place.table ? `${place.table} · Tamp` : "Tamp";
  element("plots").hidden = element("lists").hidden = Boolean(place.table);
  element("table").hidden = !place.table;
  if (place.table) watchTable(place, signal);
  watchFailing(place.table ?? "", signal);
}

element("search").oninput = search;
element("search").onkeydown = ({ key, isComposing, target }) => {
  if (key === "Enter" && !isComposing && target.value.trim() !== "") openBestMatch();
};
onhashchange = navigate;
navigate();
watchCluster();
