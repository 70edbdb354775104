// Package timeline shows where the time of a run on many machines goes.
//
// Each machine has a folder. [Watch] writes samples of the machine's use there, and the lab's scenario "fleet" writes
// a [Record] of what the machine did. [Report] turns all the folders into tables. The machines' clocks must agree.
package timeline

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

const (
	samplesFile = "samples.jsonl"
	recordFile  = "record.json"
)

// A Record is what one machine of a fleet did.
type Record struct {
	// Writing is from the start of all the writers until this machine's last ingest.
	Writing Span
	// MergingBegan is when this machine started its worker.
	MergingBegan  time.Time
	Slots         int
	IngestedBytes uint64
	Attempts      []Attempt
	// WorkerLog has the rest of the worker's log, such as its warnings.
	WorkerLog []string
	// Requests has, for each kind of request, how many took each time.
	Requests map[string]map[time.Duration]uint64
	// ShardsIdle has the time at which each shard last had a job or garbage. Only the first machine records it.
	ShardsIdle []time.Time
	// Controls has the bytes of inputs that the machine merged each second with no coordinator, by the kind of trial.
	Controls map[string]float64
	// PlannedCells counts the cells of all the machines. The others are set once this machine has read its own back.
	PlannedCells, CheckedCells int
	CheckedRows                uint64
	// BigCell is nil unless the machines wrote one cell together.
	BigCell *BigCell `json:",omitempty"`
}

// A Span is a stretch of time.
type Span struct{ From, To time.Time }

func (s Span) seconds() float64 { return s.To.Sub(s.From).Seconds() }

// overlap returns the length of the time that is in both spans.
func (s Span) overlap(other Span) time.Duration {
	return max(min(s.To.Sub(s.From), s.To.Sub(other.From), other.To.Sub(s.From), other.To.Sub(other.From)), 0)
}

// An Attempt is one run of a job, as the debug log of "tamp worker" describes it.
type Attempt struct {
	Table  string `json:"table"`
	Window int64  `json:"window"`
	Slice  bool   `json:"slice,omitempty"`
	// Ended is when the merger returned. Acknowledged is zero if the result did not commit.
	Ended          time.Time     `json:"time"`
	Acknowledged   time.Time     `json:"acknowledged,omitzero"`
	InputBytes     uint64        `json:"input_bytes"`
	Opening        time.Duration `json:"opening"`
	WaitingForCore time.Duration `json:"waiting_for_core"`
	Computing      time.Duration `json:"computing"`
	Finishing      time.Duration `json:"finishing"`
}

var stageNames = [...]string{"opening inputs", "waiting for a core", "merging", "last upload", "waiting for the verdict"}

// stages returns the time spent in each of stageNames.
func (a Attempt) stages() [len(stageNames)]time.Duration {
	return [...]time.Duration{a.Opening, a.WaitingForCore, a.Computing, a.Finishing, max(a.Acknowledged.Sub(a.Ended), 0)}
}

func (a Attempt) began() time.Time {
	return a.Ended.Add(-a.Opening - a.WaitingForCore - a.Computing - a.Finishing)
}

// AttemptsIn reads the log that a worker wrote with --log-level debug and --log-format json.
func AttemptsIn(log []byte) (attempts []Attempt, otherLines []string) {
	type key struct {
		Table        string
		Job, Attempt uint64
	}
	places := map[key]int{}
	for line := range bytes.Lines(log) {
		var entry struct {
			Msg string
			key
		}
		var attempt Attempt
		if json.Unmarshal(line, &entry) != nil || json.Unmarshal(line, &attempt) != nil {
			entry.Msg = ""
		}
		if place, ok := places[entry.key]; ok && entry.Msg == "result acknowledged" {
			attempts[place].Acknowledged = attempt.Ended
		} else if entry.Msg == "merge ended" {
			places[entry.key] = len(attempts)
			attempts = append(attempts, attempt)
		} else {
			otherLines = append(otherLines, string(line))
		}
	}
	return attempts, otherLines
}

// Save writes the record into a machine's folder.
func (r *Record) Save(dir string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, recordFile), data, 0o644)
}

// A machine is what one folder has. Its record is nil if it ran no lab, as a coordinator's does not.
type machine struct {
	name    string
	record  *Record
	samples []sample
}

func load(dir string) (*machine, error) {
	m := &machine{name: filepath.Base(dir)}
	data, err := os.ReadFile(filepath.Join(dir, recordFile))
	if err == nil {
		err = json.Unmarshal(data, &m.record)
	}
	if err != nil && !os.IsNotExist(err) {
		return nil, fmt.Errorf("read the record in %s: %w", dir, err)
	}
	if data, err = os.ReadFile(filepath.Join(dir, samplesFile)); err != nil {
		return nil, err
	}
	// The folder may have been copied while a line was half written.
	lines := json.NewDecoder(bytes.NewReader(data[:bytes.LastIndexByte(data, '\n')+1]))
	for {
		var s sample
		if err := lines.Decode(&s); err == io.EOF {
			return m, nil
		} else if err != nil {
			return nil, fmt.Errorf("read the samples in %s: %w", dir, err)
		}
		m.samples = append(m.samples, s)
	}
}
