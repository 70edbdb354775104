package takeover

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/chores/collector"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// These take about 40 MB. Beyond them, only a shard's whole look is kept.
const maxSightings = 2 << 20

// Progress is what one node has learnt in the tries of one call of [Operator.Move]. It must serve no other call,
// since an operator may empty the new store between two.
type Progress struct {
	// passed has a key for each check that need not be made again.
	passed sync.Map
	// checked has each shard's last check of the new store that did not refuse the move.
	checked sync.Map

	mu   sync.Mutex
	seen map[uint64]struct{}
}

// once makes a check unless it has passed.
func (p *Progress) once(name string, shard int, check func() error) error {
	key := [2]any{name, shard}
	if _, passed := p.passed.Load(key); passed {
		return nil
	}
	err := check()
	if err == nil {
		p.passed.Store(key, nil)
	}
	return err
}

func (p *Progress) noteCheck(shard int, check *tampv1.StoreCheck) { p.checked.Store(shard, check) }

// lackOf returns a shard's last check, or nil.
func (p *Progress) lackOf(shard int) *tampv1.StoreCheck {
	kept, _ := p.checked.Load(shard)
	check, _ := kept.(*tampv1.StoreCheck)
	return check
}

// versionsOf returns those of the tables that need no second look. If any file was missing, all do, so that the next count is whole.
func (p *Progress) versionsOf(shard int) map[uint64]uint64 {
	if check := p.lackOf(shard); check.GetMissingFiles() == 0 {
		return check.GetChecked()
	}
	return nil
}

func sighting(path string, bytes uint64) uint64 { return xxhash.Sum64String(path) + bytes }

// hasSeen may be asked of nil.
func (p *Progress) hasSeen(path string, bytes uint64) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_, seen := p.seen[sighting(path, bytes)]
	return seen
}

func (p *Progress) see(objects ...s3store.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seen == nil {
		p.seen = map[uint64]struct{}{}
	}
	for _, object := range objects[:min(len(objects), maxSightings-len(p.seen))] {
		p.seen[sighting(object.Path, uint64(object.Bytes))] = struct{}{}
	}
}

// A watchedLister notes each object as it is found, so even a look that is cut short leaves less for the next.
type watchedLister struct {
	collector.Lister
	progress *Progress
}

func (l watchedLister) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	page, err := l.Lister.List(ctx, prefix, after)
	if err == nil {
		l.progress.see(page...)
	}
	return page, err
}

func (l watchedLister) Stat(ctx context.Context, path string) (int64, error) {
	bytes, err := l.Lister.Stat(ctx, path)
	if err == nil {
		l.progress.see(s3store.Entry{Path: path, Bytes: bytes})
	}
	return bytes, err
}
