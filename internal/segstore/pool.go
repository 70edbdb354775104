// Package segstore keeps the segments of a node's catalogs in files, under one cache.
//
// A segment is readable from the moment that it is created, and is written and synced in the background. Its file is
// deleted once nothing can reach its segment.File, as Go's collector tells. So a listing, a copy or an upload needs
// only to keep its segment.Set. A checkpoint on the disk keeps its own through Dir.Hold.
package segstore

import (
	"sync/atomic"
	"syscall"

	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// So many files are written at once, so a sync of the log queues behind little.
	parallelWrites = 2
	// With this much waiting for the disk, replicas apply no more. With twice as much, Create waits. Fit may lower it.
	mostCongestedBytes = 128 << 20
	// What waits for the disk gets this part of a node's memory.
	unwrittenShare = 16
	// A replica has up to this many segments in memory besides: an open one in each lane, and one that it cleans.
	// Those of all replicas get this part of the memory, unless segments would then be smaller than the least.
	segmentsPerReplica, segmentsShare, leastSegmentBytes = 4, 8, 256 << 10
	// Segments may take this part of the process's file descriptors.
	descriptorShare = 4
)

// A Pool is what a node's folders of segments share. It is safe for concurrent use.
type Pool struct {
	*Cache
	writing         chan struct{}
	unwritten       atomic.Int64
	freeDescriptors atomic.Int64
	// Fit sets these.
	segmentBytes, congestedBytes atomic.Int64
}

// NewPool returns one whose cache takes about so much memory.
func NewPool(cacheBytes uint64) *Pool {
	p := &Pool{Cache: NewCache(cacheBytes), writing: make(chan struct{}, parallelWrites)}
	p.segmentBytes.Store(segment.DefaultBytes)
	p.congestedBytes.Store(mostCongestedBytes)
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Without it, no file stays open.
	p.freeDescriptors.Store(int64(min(limit.Cur, 1<<20)) / descriptorShare)
	return p
}

// Fit suits the size of new segments, and how much may wait for the disk, to a node's memory and its number of replicas.
func (p *Pool) Fit(memoryBytes uint64, replicas int) {
	each := memoryBytes / segmentsShare / uint64(segmentsPerReplica*max(replicas, 1))
	p.segmentBytes.Store(int64(min(max(each, leastSegmentBytes), segment.DefaultBytes)))
	p.congestedBytes.Store(int64(min(max(memoryBytes/unwrittenShare, segment.DefaultBytes), mostCongestedBytes)))
}
