package main

import (
	"math"
	"slices"
	"time"
)

type latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

type batchStats struct {
	Lanes   int     `json:"lanes"`
	Max     int     `json:"max"`
	Claims  float64 `json:"mean_claims,omitempty"`
	Commits float64 `json:"mean_commits,omitempty"`
	Steps   float64 `json:"mean_steps,omitempty"`
}

type result struct {
	Peer     string       `json:"peer"`
	Version  string       `json:"version,omitempty"`
	Settings string       `json:"settings,omitempty"`
	Batch    *batchStats  `json:"batch,omitempty"`
	Upkeep   *upkeepStats `json:"upkeep,omitempty"`
	Cores    int          `json:"cores"`
	Workers  int          `json:"workers,omitempty"`
	Jobs     int          `json:"jobs,omitempty"`
	FanIn    int          `json:"fan_in,omitempty"`
	Rate     float64      `json:"rate,omitempty"`
	HotShare float64      `json:"hottest_table_share,omitempty"`
	Seconds  float64      `json:"seconds,omitempty"`
	JobsPerS float64      `json:"jobs_per_s,omitempty"`
	Late     *latency     `json:"late_ms,omitempty"`
	Claim    *latency     `json:"claim_ms,omitempty"`
	Commit   *latency     `json:"commit_ms,omitempty"`
	Job      *latency     `json:"job_ms,omitempty"`
	Verify   float64      `json:"verify_seconds,omitempty"`
	Verified bool         `json:"verified,omitempty"`
	Disk     diskStats    `json:"fdatasync"`
}

func summarize(d []time.Duration) *latency {
	slices.Sort(d)
	at := func(q float64) float64 {
		return round3(d[int(math.Ceil(q*float64(len(d))))-1].Seconds() * 1000)
	}
	return &latency{P50: at(0.5), P99: at(0.99), Max: at(1)}
}

func round3(x float64) float64 { return math.Round(x*1000) / 1000 }
