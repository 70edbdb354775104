// The API gives 64-bit integers as strings, so each of these takes a string or a number.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const count = (n) => whole.format(n);
export const rate = (n) => (n < 100 ? rough.format(Math.round(n * 10) / 10) : count(n));
export const plural = (n, noun) => `${count(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

function scaled(n, units) {
  const [size, unit] = units.findLast(([size]) => n >= size) ?? units[0];
  return `${rough.format(n / size)} ${unit}`;
}

const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((unit, i) => [1024 ** i, unit]);
export const bytes = (n) => scaled(n, byteUnits);
export const seconds = (n) => scaled(n, [[1e-3, "ms"], [1, "s"], [60, "min"], [3600, "h"], [86400, "d"]]);
// Two readings are of different moments, so a part can seem larger than its whole.
export const share = (part, total) => `${count((100 * part) / Math.max(1, part, total))}%`;
// Of a table or of the totals: all the bytes that were committed, over those of writers alone.
export const amplification = (t) => (t.ingested_bytes > 0 ? `${rate(1 + t.merged_bytes / t.ingested_bytes)}×` : "–");
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

// "JOB_STATE_RUNNING" gives "running".
export const word = (value) => value.split("_").slice(2).join(" ").toLowerCase();
