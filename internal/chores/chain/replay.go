package chain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/segstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A replay reads ahead by up to this many links, and bytes of them.
const (
	parallelLinks  = 16
	readAheadBytes = 64 << 20
)

// A catalog that is being replayed keeps about this much in memory.
const replayBudget = 64 << 20

type readLink struct {
	Link
	entries [][]byte
}

// A stopper says how many entries of a link a replay applies. Unless that is all, it ends there.
type stopper func(readLink) int

// replay verifies every object of a path that it comes to, and returns the last link that it read. stop may be nil.
func (f Folder) replay(ctx context.Context, p Path, stop stopper) (*catalog.Catalog, Link, error) {
	last, err := f.Link(ctx, p.Checkpoint.Name())
	if err != nil {
		return nil, Link{}, err
	}
	scratch := segstore.NewScratch(f.Env.ScratchDir(), f.Env)
	c, err := f.loadCheckpoint(ctx, p.Checkpoint, last, scratch)
	if err != nil {
		return nil, Link{}, err
	}
	if root := c.Reader().Settings().GetRoot(); root != f.Root {
		return nil, Link{}, fmt.Errorf("the history in %s belongs under the root %q, where its files are: a copy must keep that name, in another bucket or store", f.Prefix(), root)
	}
	for rest := p.links[1:]; len(rest) > 0; {
		links, err := f.readAhead(ctx, rest)
		if err := cmp.Or(err, scratch.Err()); err != nil {
			return nil, Link{}, err
		}
		rest = rest[len(links):]
		for _, link := range links {
			if !bytes.Equal(link.Header.GetParentHash(), last.Hash) {
				return nil, Link{}, f.damaged(string(link.Name), errors.New("its parent is not the link that has that name"))
			}
			last = link.Link
			if stopped, err := f.apply(c, link, stop); stopped || err != nil {
				return c, last, err
			}
		}
	}
	return c, last, nil
}

func (f Folder) loadCheckpoint(ctx context.Context, from Checkpoint, link Link, scratch *segstore.Scratch) (*catalog.Catalog, error) {
	if !bytes.Equal(from.LinkHash, link.Hash) {
		return nil, f.damaged(link.Name.checkpoint(), errors.New("it is of another link with that name"))
	}
	if err := f.fetchSegments(ctx, from, scratch); err != nil {
		return nil, err
	}
	r := f.snapshot(ctx, from)
	c, err := catalog.Read(r, scratch)
	if err != nil && r.err == nil {
		// Its pieces are as they were written, so an earlier state would hide a bug or a newer format.
		err = fmt.Errorf("%s%s: %w", f.Prefix(), link.Name.checkpoint(), err)
	}
	return c, cmp.Or(r.err, err)
}

func (f Folder) apply(c *catalog.Catalog, link readLink, stop stopper) (stopped bool, err error) {
	defer pager.Catch(&err)
	entries := link.entries
	if stop != nil {
		entries = entries[:stop(link)]
	}
	for _, data := range entries {
		entry, err := wire.ReadEntry(data)
		if err == nil {
			_, err = c.Replay(&entry)
		}
		if err != nil {
			return false, fmt.Errorf("an entry of %s%s: %w", f.Prefix(), link.Name, err)
		}
		c.Storage().ShedAtOnce(replayBudget)
	}
	return len(entries) < len(link.entries), nil
}

// readAhead reads the first of some links, and a few more.
func (f Folder) readAhead(ctx context.Context, next []listed) ([]readLink, error) {
	n := 1
	for size := next[0].bytes; n < min(len(next), f.Env.Parallel(parallelLinks)) && size+next[n].bytes <= readAheadBytes; n++ {
		size += next[n].bytes
	}
	links, errs := make([]readLink, n), make([]error, n)
	readOne := func(i int) { links[i].Link, links[i].entries, errs[i] = f.Entries(ctx, next[i].name) }
	var others sync.WaitGroup
	for i := 1; i < n; i++ {
		others.Go(func() { readOne(i) })
	}
	readOne(0)
	others.Wait()
	return links, cmp.Or(errs...)
}
