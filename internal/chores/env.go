package chores

import (
	"context"
	"math/rand/v2"
	"time"
)

// An Env is everything that a chore takes from its machine, apart from its shard and the store.
//
// The simulator runs the shipped chores one at a time and replays them from a seed. That works as long as a chore
// takes time, randomness and parallelism only from here, lets no map's order decide the order of its requests, and
// holds no lock while it calls its shard or the store.
type Env interface {
	Now() time.Time
	// Sleep reports whether ctx is still live.
	Sleep(ctx context.Context, d time.Duration) bool
	// Uint64 returns a random number.
	Uint64() uint64
	// Parallel returns how many requests to keep in flight, for a chore that would like this many.
	Parallel(wanted int) int
	// ScratchDir is where a large catalog that is read from the store is kept meanwhile. Empty means the folder for temporary files.
	ScratchDir() string
}

// Machine is the Env of a real process.
type Machine struct {
	// Scratch is what ScratchDir returns.
	Scratch string
}

// Now implements Env.
func (Machine) Now() time.Time { return time.Now() }

// Sleep implements Env.
func (Machine) Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Uint64 implements Env.
func (Machine) Uint64() uint64 { return rand.Uint64() }

// Parallel implements Env.
func (Machine) Parallel(wanted int) int { return wanted }

// ScratchDir implements Env.
func (m Machine) ScratchDir() string { return m.Scratch }
