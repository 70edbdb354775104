#!/usr/bin/env bash
# Runs one case with one of the builds that build.sh made, and prints its figures on a line. Further flags go to the lab.
set -euo pipefail
bin=$(realpath "${1:?usage: run.sh BIN old|new CASE [FLAG...]}") build=$2 name=$3
shift 3

used=(--store-limits ranges --store-split-after 2s)
# The release would take too long over as many jobs of one table.
fewer=()
case $name in
fixed) flags=(backfill) ;;
ranges) flags=(backfill "${used[@]}") ;;
one) flags=(backfill --tables 1 "${used[@]}") fewer=(--jobs 8000) ;;
new-bucket) flags=(backfill --tables 1 --store-limits ranges) fewer=(--jobs 8000) ;;
faults) flags=(backfill --jobs 25000 --kill-leader-after 30s --kill-workers-after 30s) ;;
local) flags=(burst --jobs 10000) ;;
tail) flags=(burst --store distant --rate 150 --jobs 2000 --tables 200 --slots 96 --worker-processes 8 --listings 100) ;;
small)
	flags=(burst --store distant --tables 1 --jobs 25000 --store-limits ranges --store-split-after 200ms
		--worker-processes 0 --connections 12 --listings 50) fewer=(--jobs 8000)
	;;
*) echo "no case is called $name" >&2 && exit 2 ;;
esac

lab=$bin/$build/tamp-lab
if [[ $build == old ]]; then
	flags+=("${fewer[@]}")
	if [[ ${flags[0]} == backfill ]]; then
		lab=$bin/new/tamp-lab flags+=(--coordinator "$bin/old/tamp" --no-lanes --give-up-after 15s)
	fi
fi

"$lab" bench "${flags[@]}" "$@" --json | jq -c --arg run "$name $build" '{$run, committed: .jobs_per_s} + if .scenario == "backfill" then
	{cleared: .cleared_jobs_per_s, steady: .steady_cleared_jobs_per_s, left: .uncleared_jobs, age_p99: .garbage_age_ms.p99,
	cores: (.coordinator_cpu_cores | add * 100 | round / 100), bytes_percent: .coordinators_percent_of_bytes}
else
	{cleared: .life_jobs_per_s, collect_s, job_p99: .job_ms.p99, requests: ([.store_bill.workers.requests[]?] | add)}
end + {ranges: .store_partitions, verified}'
