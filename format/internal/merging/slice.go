package merging

import (
	"bytes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Slice is the keys that one job merges: those from From up to, but not including, Before. An end that is empty is open, so the
// zero Slice has every key. An input that reaches beyond the slice is shared with other jobs, which merge the rest of it.
type Slice struct{ From, Before []byte }

// IsWhole reports whether the slice has every key.
func (s Slice) IsWhole() bool { return len(s.From) == 0 && len(s.Before) == 0 }

// Below reports whether a key comes before all of the slice's.
func (s Slice) Below(key []byte) bool { return bytes.Compare(key, s.From) < 0 }

// Beyond reports whether a key comes after all of the slice's.
func (s Slice) Beyond(key []byte) bool { return len(s.Before) > 0 && bytes.Compare(key, s.Before) >= 0 }

// Covers reports whether all of a file's declared range is in the slice. Otherwise the file is shared.
func (s Slice) Covers(file *tampv1.File) bool { return !s.Below(file.MinKey) && !s.Beyond(file.MaxKey) }
