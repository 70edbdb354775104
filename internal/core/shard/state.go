package shard

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/dispatch"
	"github.com/quarrystone/tamp/internal/core/oldstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A State is what a shard's log makes, and what a snapshot replaces.
//
// Each entry says its level. Those below level 3 replay in an oldstate.State, and the first one of level 3 converts the
// result. Replicas may start from different snapshots, but all convert the same state, since they do so at the same entry.
type State struct {
	catalog    *catalog.Catalog
	dispatcher *dispatch.Dispatcher
	store      segment.Store
	cleaner    cleaner
	// Nil once the level has risen. Until then this is the state, and catalog only a converted copy for status and reads.
	old oldstate.State
	// Whether the copy was ever made, and whether it is current.
	copied, current bool
	// The level has risen since the last snapshot, so a restart would convert all of it again.
	risen bool
	// From the snapshot's preface and manifest, until Restore.
	unshipped *wire.Unshipped
	named     *segment.Set
}

// NewState returns the state before a shard's first entry.
func NewState(genesis *tampv1.Genesis, shard uint32, store segment.Store, opener oldstate.Opener) *State {
	s := stateOf(catalog.NewAtLevel(genesis.GetLevel(), shard, rules.FirstIncarnation(genesis, shard), catalog.FirstSettings(genesis)), store)
	if genesis.GetLevel() < wire.BaseLevel {
		s.old = opener.New(genesis, shard)
		return s
	}
	s.catalog.Storage().UseDisk(segment.NewWriter(store))
	if genesis.GetRestoredFrom() != "" || genesis.GetClonedFrom() != nil {
		s.catalog.Offline().AwaitRestore()
	}
	return s
}

func stateOf(c *catalog.Catalog, store segment.Store) *State {
	return &State{catalog: c, dispatcher: dispatch.New(c), store: store}
}

// Decode reads a snapshot into a *State, which the replica restores. It is slow, so it runs off the loop.
func Decode(from io.Reader, store segment.Store, opener oldstate.Opener) (any, error) {
	r := bufio.NewReader(from)
	old, err := opener.Decode(r)
	if err != nil {
		return nil, err
	}
	if old != nil {
		c, err := old.Convert()
		if err != nil {
			return nil, err
		}
		s := stateOf(c, store)
		s.old, s.current = old, true
		return s, nil
	}
	unshipped, err := outbox.ReadPreface(r)
	if err != nil {
		return nil, err
	}
	c, named, err := catalog.ReadNamed(r, store)
	if unreadable, is := errors.AsType[catalog.UnreadableError](err); is {
		return nil, unreadableError{unreadable, unshipped}
	} else if err != nil {
		return nil, err
	}
	s := stateOf(c, store)
	s.unshipped, s.named = unshipped, named
	return s, nil
}

// Replay applies a committed entry whose outcomes nobody hears, and returns how many commands it held, unless it is below level 3.
func (s *State) Replay(data []byte) (commands int, err error) {
	commands, _, err = s.replayEntry(data)
	return commands, err
}

func (s *State) replayEntry(data []byte) (commands int, declines []*wire.Command, err error) {
	if s.old != nil && s.old.Takes(data) {
		s.current = false
		return 0, nil, s.old.Replay(data)
	}
	entry, err := wire.ReadEntry(data)
	if err != nil {
		return 0, nil, err
	}
	s.raiseLevel()
	commands, err = s.catalog.Replay(&entry)
	return commands, entry.Declines, err
}

// Current returns a catalog that holds everything applied. Below level 3 that may cost a conversion of the whole state.
func (s *State) Current() *catalog.Catalog {
	if s.old == nil {
		return s.catalog
	}
	if !s.current {
		c, err := s.old.Convert()
		if err != nil {
			panic(fmt.Sprintf("shard %d: the state of an earlier release does not convert: %v", s.catalog.Reader().Shard(), err))
		}
		s.catalog, s.dispatcher = c, dispatch.New(c)
	}
	s.copied, s.current = true, true
	return s.catalog
}

// raiseLevel reports whether the state was below level 3.
func (s *State) raiseLevel() (raised bool) {
	s.Current()
	if raised, s.old = s.old != nil, nil; raised {
		s.catalog.Storage().UseDisk(segment.NewWriter(s.store))
		s.risen = true
	}
	return raised
}

// freeze is replica.Machine's Freeze. A state that entries of an earlier level may still follow is saved at that level.
func (s *State) freeze() io.WriterTo {
	if s.old != nil {
		return s.old.Freeze()
	}
	if !s.catalog.Storage().PrepareRoot() {
		return nil
	}
	s.risen = false
	return s.catalog.Storage().Checkpoint()
}

// Named returns the segments that a decoded snapshot needs for as long as it is kept. It is nil once a replica has the state.
func (s *State) Named() *segment.Set { return s.named }

// Segments returns those that the state has now. They are no guide to what a snapshot needs, even just after Decode.
func (s *State) Segments() *segment.Set {
	if s.old != nil {
		return nil
	}
	return s.catalog.Reader().Pager().Writer().Set()
}

// SetDamaged says which of the store's segments cannot be read. The replica copies another's state if it needs any of them.
func (s *Shard) SetDamaged(ids []segment.ID) {
	needed := s.old == nil && slices.ContainsFunc(ids, s.catalog.Reader().Needs)
	if s.replica.SetDamaged(needed); len(ids) > 0 && !needed {
		s.replica.SaveSnapshotSoon() // The last one may still need them.
	}
}

// Whole returns the state as one stream, which is the same on every replica. It is for comparing them.
func (s *State) Whole() io.WriterTo {
	if s.old != nil {
		return s.old.Freeze()
	}
	return s.catalog.Storage().Freeze()
}
