package codec

import (
	"runtime"
	"sync"
	"weak"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion's filter may name tens of thousands of values, and takes megabytes once it is decoded. Hundreds of jobs have it
// at once. So a process keeps one copy of each large filter, for as long as any job has it, and nobody may change that.
const leastSharedFilterBytes = 1 << 10

var sharedFilters = struct {
	sync.Mutex
	byEncoding map[string]weak.Pointer[tampv1.RowFilter]
}{byEncoding: map[string]weak.Pointer[tampv1.RowFilter]{}}

// decodeFilter keeps no part of b.
func decodeFilter(b []byte) (*tampv1.RowFilter, error) {
	filter := &tampv1.RowFilter{}
	if len(b) < leastSharedFilterBytes {
		return filter, filter.UnmarshalVT(b)
	}
	sharedFilters.Lock()
	defer sharedFilters.Unlock()
	if shared := sharedFilters.byEncoding[string(b)].Value(); shared != nil {
		return shared, nil
	}
	if err := filter.UnmarshalVT(b); err != nil {
		return nil, err
	}
	encoding := string(b)
	sharedFilters.byEncoding[encoding] = weak.Make(filter)
	runtime.AddCleanup(filter, forgetFilter, encoding)
	return filter, nil
}

func forgetFilter(encoding string) {
	sharedFilters.Lock()
	defer sharedFilters.Unlock()
	if sharedFilters.byEncoding[encoding].Value() == nil { // It may have been decoded again since.
		delete(sharedFilters.byEncoding, encoding)
	}
}

// decodeFiltersOf decodes b into m, whose repeated field of filters has this tag.
func decodeFiltersOf(b []byte, m decodable, tag uint64, filters *[]*tampv1.RowFilter) error {
	s := scanner{message: b}
	for s.next() {
		if s.tag == tag {
			filter, err := decodeFilter(s.bytes())
			*filters, s.err = append(*filters, filter), err
		} else {
			s.err = m.UnmarshalVT(s.field())
		}
	}
	return s.err
}
