// Package tradeoff turns on designs that lost, so that they can be measured. The next commit removes it.
//
// TRADEOFF is a comma-separated list of the names below. They are meant for one shard.
package tradeoff

import (
	"os"
	"slices"
	"strings"
	"time"
)

var names = strings.Split(os.Getenv("TRADEOFF"), ",")

var (
	// PerJob logs one command, and one grant, in each entry.
	PerJob = slices.Contains(names, "per-job")
	// Pipelined allows 1,024 entries in flight instead of one.
	Pipelined = slices.Contains(names, "pipelined")
	// FirstCome gives the batcher one queue for all tables.
	FirstCome = slices.Contains(names, "first-come")
	// Uncapped puts all that waits in one entry.
	Uncapped = slices.Contains(names, "uncapped")
	// FirstComeGrants serves a table until it has no job left.
	FirstComeGrants = slices.Contains(names, "first-come-grants")
	// Backoff answers each poll at once. After an empty answer a slot waits 100 ms, doubling up to 30 s.
	Backoff = slices.Contains(names, "backoff")
	// Window, given as a duration such as 5ms, holds an entry until its first command is that old.
	Window, _ = time.ParseDuration(names[0])
)
