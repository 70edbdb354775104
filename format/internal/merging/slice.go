package merging

import (
	"bytes"
	"sync"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Slice is the keys that one job merges: those from From up to, but not including, Before. An end that is nil is open, so the
// zero Slice has every key. An input that reaches beyond the slice is shared with other jobs, which merge the rest of it.
type Slice struct{ From, Before []byte }

// SliceOf returns a job's slice. job may be nil.
func SliceOf(job *tampv1.Job) Slice {
	return Slice{job.GetSlice().GetFromKey(), job.GetSlice().GetBeforeKey()}
}

// IsWhole reports whether the slice has every key.
func (s Slice) IsWhole() bool { return s.From == nil && s.Before == nil }

// Below reports whether a key comes before all of the slice's.
func (s Slice) Below(key []byte) bool { return bytes.Compare(key, s.From) < 0 }

// Beyond reports whether a key comes after all of the slice's.
func (s Slice) Beyond(key []byte) bool { return s.Before != nil && bytes.Compare(key, s.Before) >= 0 }

// Covers reports whether all of a file's declared range is in the slice. Otherwise the file is shared.
func (s Slice) Covers(file *tampv1.File) bool { return !s.Below(file.MinKey) && !s.Beyond(file.MaxKey) }

// shares are the rows that a job has read from each of its shared inputs.
type shares struct {
	mu     sync.Mutex
	byPath map[string]Sum
}

// Share counts rows that were read from a shared input, within the slice. Unlike the ledger's other methods, it may be called concurrently.
func (l *Ledger) Share(input *tampv1.File, rows Sum) {
	l.shares.mu.Lock()
	defer l.shares.mu.Unlock()
	if l.shares.byPath == nil {
		l.shares.byPath = map[string]Sum{}
	}
	rows.Add(l.shares.byPath[input.Path])
	l.shares.byPath[input.Path] = rows
}

// Shares returns what a commit declares of the job's shared inputs.
func (l *Ledger) Shares() (declared []*tampv1.Share) {
	for _, run := range l.inputs {
		for _, input := range run.Files {
			if l.Slice.Covers(input) {
				continue
			}
			found := l.shares.byPath[input.Path]
			share := &tampv1.Share{Rows: found.Rows}
			if l.kind == ByColumn {
				share.ColumnDigest = &found.Digest
			} else {
				share.Digest = &found.Digest
			}
			declared = append(declared, share)
		}
	}
	return declared
}
