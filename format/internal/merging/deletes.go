package merging

import (
	"bytes"
	"slices"
	"sort"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// DeletesOver returns those of a job's deletes that cover the run at a position, oldest first.
func DeletesOver(job *tampv1.Job, position uint64) []*tampv1.RowFilter {
	deletes := job.GetRewrite().GetDeletes()
	return deletes[sort.Search(len(deletes), func(i int) bool { return deletes[i].GetThrough() >= position }):]
}

// A KeySieve says whether rising keys are among those of any of some filters. The zero KeySieve has none.
type KeySieve struct {
	Filters []*tampv1.RowFilter
	// The last answer holds below until, or for ever if that is nil.
	asked, has bool
	until      []byte
}

// Has takes a key that is not below the last.
func (s *KeySieve) Has(key []byte) bool {
	if !s.Holds(key) {
		s.moveTo(key)
	}
	return s.has
}

// Holds reports whether the last answer is sure to be that for a later key too.
func (s *KeySieve) Holds(key []byte) bool {
	return s.asked && (s.until == nil || bytes.Compare(key, s.until) < 0)
}

func (s *KeySieve) moveTo(key []byte) {
	s.asked, s.has, s.until = true, false, nil
	for _, filter := range s.Filters {
		var change []byte
		switch r := filter.RangeFrom(key); {
		case r == nil:
		case bytes.Compare(key, r.MinKey) < 0:
			change = r.MinKey
		case r.MaxKey == nil:
			s.has = true
		default:
			s.has, change = true, append(slices.Clip(r.MaxKey), 0)
		}
		if change != nil && (s.until == nil || bytes.Compare(change, s.until) < 0) {
			s.until = change
		}
	}
}
