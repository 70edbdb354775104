import { findTables, get, repeat } from "./api.js";
import * as cluster from "./cluster.js";
import { badge, heading, notice, show } from "./dom.js";
import { KEPT_MS, sampleOf } from "./history.js";
import { plotsOf } from "./plots.js";
import { tableView } from "./table.js";
import { clock } from "./units.js";

const FAILING_SHOWN = 20;
const FOUND_SHOWN = 20;
const TYPING_PAUSE_MS = 200;

const element = (id) => document.getElementById(id);

// The plots keep their readings whichever view is open.
function watchCluster() {
  const { signal } = new AbortController();
  let samples = [], previous, pointer = null;
  const drawPlots = () => show("plots", plotsOf(samples, pointer));
  element("plots").onpointermove = element("plots").onpointerleave = (event) => {
    const box = event.target.closest(".plot")?.getBoundingClientRect();
    pointer = box ? (event.clientX - box.left) / box.width : null;
    drawPlots();
  };
  repeat({ every: 1000, signal }, async () => {
    const overview = await get("overview", {}, signal);
    const now = Date.now();
    samples = [...samples.filter((sample) => sample.time > now - KEPT_MS), sampleOf(previous, overview, now)];
    previous = overview;
    document.body.classList.remove("stale");
    show("summary", cluster.summary(overview));
    show("alerts", overview.warnings.map((text) => notice(overview.ready ? "warn" : "bad", text)));
    drawPlots();
    for (const part of ["worst", "totals", "members", "workers"]) show(part, cluster[part](overview));
  }, (error) => {
    previous = undefined;
    document.body.classList.add("stale");
    show("summary", badge("bad", "No data"));
    show("alerts", notice("bad", `This node gave no overview: ${error.message}. `,
      samples.length > 0 && `What follows is from ${clock(samples.at(-1).time)}. Any other member serves this page too.`));
  });
}

function watchTable(place, signal) {
  const parts = {};
  const setter = (part) => (value) => {
    parts[part] = value;
    show("table", tableView(place, parts));
  };
  const [setDiagnosis, setSketch] = [setter("diagnosis"), setter("sketch")];
  show("table", tableView(place, parts));
  repeat({ every: 2000, signal }, async () => setDiagnosis((await get("overview", { table: place.table }, signal)).diagnosis), setDiagnosis);
  const query = place.cell === undefined ? { sketch: true } : { sketch: true, first_cell: place.cell };
  repeat({ every: 2000, restFactor: 20, signal }, async () => {
    if (!document.hidden) setSketch((await get(`tables/${encodeURIComponent(place.table)}`, query, signal)).sketch);
  }, setSketch);
}

function watchFailing(table, signal) {
  show("failing");
  repeat({ every: 3000, restFactor: 20, signal }, async () => {
    if (!document.hidden) show("failing", cluster.failing(await get("jobs", { failing: true, limit: FAILING_SHOWN, table }, signal)));
  }, (error) => show("failing", heading("Failing jobs"), notice("bad", error.message)));
}

let searching = new AbortController();

function search() {
  searching.abort();
  const { signal } = (searching = new AbortController());
  const prefix = element("search").value;
  if (prefix === "") return show("found");
  setTimeout(async () => {
    try {
      const { tables, more } = await findTables(prefix, FOUND_SHOWN, signal);
      show("found", heading("Tables found", more && "there are more; keep typing"), cluster.tables(tables, "No table's name starts so."));
    } catch (error) {
      if (!signal.aborted) show("found", notice("bad", error.message));
    }
  }, TYPING_PAUSE_MS);
}

let viewing = new AbortController();

// The view is in the address, so that it can be bookmarked and sent to a colleague.
function navigate() {
  viewing.abort();
  const { signal } = (viewing = new AbortController());
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  element("search").value = "";
  search();
  document.title = place.table ? `${place.table} · Tamp` : "Tamp";
  element("plots").hidden = element("lists").hidden = Boolean(place.table);
  element("table").hidden = !place.table;
  if (place.table) watchTable(place, signal);
  watchFailing(place.table ?? "", signal);
}

element("search").oninput = search;
onhashchange = navigate;
navigate();
watchCluster();
