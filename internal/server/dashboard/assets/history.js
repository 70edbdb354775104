export const KEPT_MS = 600_000;

const histograms = { commit: "commit_seconds", start: "start_delay_seconds", batch: "batch_commands" };

// What all the members counted between two overviews. Each counts from the start of its own process,
// so one that restarted, or that missed either overview, is left out.
function growth(before, after, field) {
  const total = { bounds: [], counts: [], count: 0, sum: 0 };
  after.members.forEach((member, m) => {
    const [old, now] = [before?.members[m], member].map((each) => each?.status?.detail?.[field]);
    if (!old || !now) return;
    const added = now.counts.map((n, i) => n - (old.counts[i] ?? 0));
    if (added.some((n) => n < 0)) return;
    total.bounds = now.bounds;
    total.sum += now.sum - old.sum;
    added.forEach((n, i) => {
      total.counts[i] = (total.counts[i] ?? 0) + n;
      total.count += n;
    });
  });
  return total;
}

// Takes values to be spread evenly within a bucket, as Prometheus does. NaN if there are none.
function quantile({ bounds, counts, count }, q) {
  let left = q * count;
  for (const [i, n] of counts.entries()) {
    if (n > 0 && left <= n) {
      const low = bounds[i - 1] ?? 0;
      return low + (((bounds[i] ?? low) - low) * left) / n;
    }
    left -= n;
  }
  return NaN;
}

// A point of every plot. NaN stands for no reading.
export function sampleOf(before, overview, time) {
  // Totals that lack a shard would look like a sudden drain.
  const totals = overview.shards.length === overview.genesis.shards ? overview.totals : {};
  const sample = {
    time,
    backlog: Number(totals.backlog_runs),
    drain: Number(totals.drain_per_second),
    jobs: Number(totals.jobs_per_second),
    running: Number(totals.running_jobs),
  };
  for (const [key, field] of Object.entries(histograms)) {
    const grown = growth(before, overview, field);
    sample[key] = { p50: quantile(grown, 0.5), p99: quantile(grown, 0.99), mean: grown.sum / grown.count, count: grown.count };
  }
  return sample;
}
