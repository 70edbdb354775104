// Package distant is an S3 store in memory that has a cloud's latency, bandwidth and limits on requests, and keeps a bill.
// It checks no signature, and takes the access key for the caller's name. README.md has the model.
package distant

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// These say which keys share one allowance of requests.
const (
	// Folders gives one to each folder below the root, such as a shard's, from the start.
	Folders = "folders"
	// Ranges starts with one for the bucket, and halves a range of keys that stays overloaded.
	Ranges = "ranges"
	// Unlimited refuses no request.
	Unlimited = "none"
)

// A Model is how the store behaves. The zero value has no delay and no limit.
type Model struct {
	// FirstByte is the mean of the usual wait for an answer, which is from 4/7 to 10/7 of it.
	FirstByte time.Duration
	// Tail is the share of requests that wait 0.2 to 1 s instead. A tenth of those wait 1 to 2 s.
	Tail float64
	// MBPerSecond bounds each body.
	MBPerSecond float64
	// Limits is Folders, Ranges or Unlimited.
	Limits string
	// WritesPerSecond and ReadsPerSecond are one allowance. Each deleted key is a write.
	WritesPerSecond, ReadsPerSecond float64
	// SplitAfter is how long a range must be overloaded.
	SplitAfter time.Duration
}

// S3 returns the model of that service.
func S3() Model {
	return Model{
		FirstByte: 35 * time.Millisecond, Tail: 0.01, MBPerSecond: 90,
		Limits: Folders, WritesPerSecond: 3500, ReadsPerSecond: 5500, SplitAfter: 30 * time.Second,
	}
}

// Bind adds the flags that change a model, and returns their names.
func (m *Model) Bind(f *flag.FlagSet) []string {
	f.DurationVar(&m.FirstByte, "store-first-byte", m.FirstByte, "the distant store's usual wait for an answer, give or take 3/7")
	f.Float64Var(&m.Tail, "store-tail", m.Tail, "share of its answers that wait 0.2 to 2 s instead")
	f.Float64Var(&m.MBPerSecond, "store-mbps", m.MBPerSecond, "its MB a second for each connection; 0 is no limit")
	f.StringVar(&m.Limits, "store-limits", m.Limits, "what it limits the requests of: folders, ranges or none")
	f.DurationVar(&m.SplitAfter, "store-split-after", m.SplitAfter, "how long a range is overloaded before it splits")
	return []string{"store-first-byte", "store-tail", "store-mbps", "store-limits", "store-split-after"}
}

// Check says what is wrong with a model that came from flags.
func (m Model) Check() error {
	if !slices.Contains([]string{Folders, Ranges, Unlimited}, m.Limits) {
		return fmt.Errorf("--store-limits is %q, and must be folders, ranges or none", m.Limits)
	}
	if m.FirstByte < 0 || m.SplitAfter < 0 || !(m.MBPerSecond >= 0 && m.Tail >= 0 && m.Tail <= 1) {
		return fmt.Errorf("the store's times and bandwidth may not be negative, and its tail is a share of 1: %v", m)
	}
	return nil
}

// String labels figures that were measured on the model.
func (m Model) String() string {
	text := fmt.Sprintf("distant model with first byte %v and tail %g; %g MB/s a connection; limits on %s", m.FirstByte, m.Tail, m.MBPerSecond, m.Limits)
	if m.Limits == Ranges {
		text += fmt.Sprint(" that split after ", m.SplitAfter)
	}
	return text
}

// wait draws the time to an answer's first byte.
func (m Model) wait() time.Duration {
	usual, spread := float64(m.FirstByte), rand.Float64()
	switch chance := rand.Float64(); {
	case chance < m.Tail/10:
		return time.Duration(float64(time.Second) * (1 + spread))
	case chance < m.Tail:
		return time.Duration(float64(200*time.Millisecond) * math.Pow(5, spread))
	}
	return time.Duration(usual * (4 + 6*spread) / 7)
}

// transfer returns the time that a body takes on one connection.
func (m Model) transfer(bytes int) time.Duration {
	if m.MBPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / m.MBPerSecond * float64(time.Microsecond))
}

const (
	pieceBytes = 256 << 10
	// A peer that stalled may catch up by only so much.
	paceSlack = 10 * time.Millisecond
)

// A pacer holds one body to a connection's speed.
type pacer struct {
	model *Model
	due   time.Time
}

// move passes data to a reader's or writer's function in pieces, and returns how much that took.
func (p *pacer) move(data []byte, move func([]byte) (int, error)) (moved int, err error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if now := time.Now(); p.due.IsZero() {
			p.due = now
		} else if earliest := now.Add(-paceSlack); p.due.Before(earliest) {
			p.due = earliest
		}
		p.due = p.due.Add(p.model.transfer(len(piece)))
		if rest := time.Until(p.due); rest > time.Millisecond {
			time.Sleep(rest)
		}
		n, err := move(piece)
		if moved += n; err != nil {
			return moved, err
		}
	}
	return moved, nil
}
