const KEPT_MS = 3_600_000;
const EVENTS_KEPT = 200;

// NaN stands for no reading. The API leaves such a field out, or gives null.
const number = (value) => Number(value ?? NaN);

const spread = (s) => ({ p50: number(s?.p50), p99: number(s?.p99), mean: number(s?.mean), count: number(s?.count) });

// A point of every plot.
const sampleOf = (reading) => ({
  time: Number(reading.unix_ms),
  backlog: number(reading.backlog_runs),
  resting: number(reading.resting_backlog_runs),
  drain: number(reading.drain_per_second),
  jobs: number(reading.jobs_per_second),
  running: number(reading.running_jobs),
  ingested: number(reading.ingested_bytes_per_second),
  merged: number(reading.merged_bytes_per_second),
  commit: spread(reading.commit_seconds),
  start: spread(reading.start_delay_seconds),
  batch: spread(reading.batch_commands),
});

export const noPast = { samples: [], events: [], period: 0 };

// Adds a history from the API, which begins where the past ends.
export function extend(past, { readings, events, period_ms }) {
  const samples = [...past.samples, ...readings.map(sampleOf)];
  const end = samples.at(-1)?.time;
  return {
    samples: samples.filter(({ time }) => time > end - KEPT_MS),
    events: [...past.events, ...events].slice(-EVENTS_KEPT),
    period: Number(period_ms),
  };
}
