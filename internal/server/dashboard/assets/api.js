import { authorization } from "./signin.js";

const PATIENCE_MS = 10_000;
// An answer may be slow only because the cluster stalled, and what follows a stall is what an operator most needs to see.
const MAX_REST_MS = 4_000;

async function request(path, query, signal) {
  // location.origin leaves out a password in the page's address, which fetch would refuse.
  const response = await fetch(`${location.origin}/v1/${path}?${new URLSearchParams(query)}`, {
    headers: authorization(),
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]),
  });
  if (response.ok) return response;
  const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : { message: await response.text() };
  throw Object.assign(new Error((body.error ?? body).message), { denied: [401, 403].includes(response.status) });
}

export const get = async (path, query, signal) => (await request(path, query, signal)).json();

// Each shard sends its best matches. They are put in the order in which it chose them.
export async function findTables(search, limit, signal) {
  const lines = (await (await request("tables", { search }, signal)).text()).split("\n").filter(Boolean);
  const tables = lines.map((line) => JSON.parse(line)).flatMap(({ result, error }) => {
    if (error) throw new Error(error.message);
    return result.tables;
  });
  const folded = search.trim().toLowerCase();
  const rank = (name) => [name === search, name.toLowerCase() === folded, name.toLowerCase().startsWith(folded), true].indexOf(true);
  tables.sort(({ spec: { name: a } }, { spec: { name: b } }) => rank(a) - rank(b) || a.length - b.length || (a < b ? -1 : 1));
  return { tables: tables.slice(0, limit), more: tables.length > limit };
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// Runs step every so many milliseconds until the signal, one at a time. A slow step is followed by a
// rest that is restFactor times as long, within reason, which bounds the share of a core that one page can take.
export async function repeat({ every, restFactor = 0, signal }, step, failed) {
  while (!signal.aborted) {
    const start = performance.now();
    let rest = 0;
    try {
      await step();
      rest = Math.min(MAX_REST_MS, restFactor * (performance.now() - start));
    } catch (error) {
      if (!signal.aborted) failed(error);
    }
    await sleep(Math.max(rest, start + every - performance.now()));
  }
}
