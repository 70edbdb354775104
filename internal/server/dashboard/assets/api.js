const PATIENCE_MS = 10_000;

async function request(path, query, signal) {
  // location.origin leaves out a password in the page's address, which fetch would refuse.
  const response = await fetch(`${location.origin}/v1/${path}?${new URLSearchParams(query)}`, {
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]),
  });
  if (response.ok) return response;
  if (response.headers.get("Content-Type") !== "application/json") throw new Error(await response.text());
  const body = await response.json();
  throw new Error((body.error ?? body).message);
}

export const get = async (path, query, signal) => (await request(path, query, signal)).json();

// Reads no more of the stream than it needs: a short prefix may match every table.
export async function findTables(prefix, limit, signal) {
  const reader = (await request("tables", { prefix }, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  const tables = [];
  for (let rest = ""; tables.length <= limit; ) {
    const { done, value } = await reader.read();
    if (done) break;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const { result, error } of lines.map((line) => JSON.parse(line))) {
      if (error) throw new Error(error.message);
      tables.push(...result.tables);
    }
  }
  await reader.cancel();
  tables.sort((a, b) => a.spec.name.localeCompare(b.spec.name));
  return { tables: tables.slice(0, limit), more: tables.length > limit };
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// Runs step every so many milliseconds until the signal, one at a time. A slow step is followed by a
// rest that is restFactor times as long, which bounds the share of a core that one page can take.
export async function repeat({ every, restFactor = 0, signal }, step, failed) {
  while (!signal.aborted) {
    const start = performance.now();
    let rest = 0;
    try {
      await step();
      rest = restFactor * (performance.now() - start);
    } catch (error) {
      if (!signal.aborted) failed(error);
    }
    await sleep(Math.max(rest, start + every - performance.now()));
  }
}
