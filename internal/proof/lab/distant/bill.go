package distant

import (
	"maps"
	"sync"
)

// A kind of request, as a bill names it.
type kind string

const (
	kindGet    kind = "get"
	kindHead   kind = "head"
	kindList   kind = "list"
	kindPut    kind = "put"
	kindCopy   kind = "copy"
	kindPost   kind = "post" // It begins or completes an upload in parts.
	kindDelete kind = "delete"
)

func (k kind) writes() bool { return k != kindGet && k != kindHead && k != kindList }

// dollarsPerMillion has the list prices of S3 Standard in us-east-1. Deletes are free.
var dollarsPerMillion = map[kind]float64{kindGet: 0.4, kindHead: 0.4, kindList: 5, kindPut: 5, kindCopy: 5, kindPost: 5}

// Usage is what one caller has asked of the store.
type Usage struct {
	// Requests has those that were served, by kind.
	Requests     map[string]uint64 `json:"requests"`
	Throttled    uint64            `json:"throttled"`
	DeletedKeys  uint64            `json:"deleted_keys"`
	BytesRead    uint64            `json:"bytes_read"`
	BytesWritten uint64            `json:"bytes_written"`
	Dollars      float64           `json:"dollars"`
}

type bill struct {
	mu       sync.Mutex
	byCaller map[string]*Usage
}

func (b *bill) add(caller string, change func(*Usage)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byCaller[caller] == nil {
		b.byCaller[caller] = &Usage{Requests: map[string]uint64{}}
	}
	change(b.byCaller[caller])
}

// Bill returns each caller's usage so far.
func (s *Store) Bill() map[string]Usage {
	s.bill.mu.Lock()
	defer s.bill.mu.Unlock()
	all := map[string]Usage{}
	for caller, kept := range s.bill.byCaller {
		usage, perMillion := *kept, 0.0
		usage.Requests = maps.Clone(usage.Requests)
		for name, n := range usage.Requests {
			perMillion += float64(n) * dollarsPerMillion[kind(name)]
		}
		usage.Dollars = float64(int64(perMillion+0.5)) / 1e6
		all[caller] = usage
	}
	return all
}
