package shard

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/dispatch"
	"github.com/quarrystone/tamp/internal/core/level0"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A State is what a shard's log makes, and what a snapshot replaces.
//
// Each entry says its level. Those of level 0 replay on the frozen catalog of that level, and the first one of
// level 1 raises the level: the frozen catalog writes a snapshot, and the live one loads it. Replicas may
// start from different snapshots, but all convert the same state, since they do so at the same entry.
type State struct {
	catalog    *catalog.Catalog
	dispatcher *dispatch.Dispatcher
	// Nil once the level has risen. Until then this is the state, and catalog only a copy for status and reads.
	old *level0.Catalog
	// Whether the copy was ever made, and whether it is current.
	copied, current bool
	// Set while nothing has been applied, if the first release may have made the genesis. The first entry may then be of either level.
	genesis *tampv1.Genesis
}

// NewState returns the state before a shard's first entry.
func NewState(genesis *tampv1.Genesis, shard uint32) *State {
	s := stateOf(catalog.NewAtLevel(genesis.GetLevel(), shard, rules.FirstIncarnation(genesis, shard), genesis.GetSettings()))
	if genesis.GetLevel() <= wire.BaseLevel {
		s.genesis = genesis
	}
	return s
}

func stateOf(c *catalog.Catalog) *State { return &State{catalog: c, dispatcher: dispatch.New(c)} }

// Decode reads a snapshot into a *State, which the replica restores. It is slow, so it runs off the loop.
func Decode(from io.Reader) (any, error) {
	r := bufio.NewReader(from)
	if version, _ := r.Peek(1); len(version) == 1 && version[0] == level0.SnapshotVersion {
		old, err := level0.Load(r)
		if err != nil {
			return nil, err
		}
		s := stateOf(catalog.NewAtLevel(wire.BaseLevel, old.Shard(), old.Incarnation(), old.Settings()))
		s.old = old
		return s, nil
	}
	c, err := catalog.Load(r)
	if err != nil {
		return nil, err
	}
	return stateOf(c), nil
}

// Replay applies a committed entry whose outcomes nobody hears, and returns how many commands of level 1 it held.
func (s *State) Replay(data []byte) (commands int, err error) {
	commands, _, err = s.replayEntry(data)
	return commands, err
}

func (s *State) replayEntry(data []byte) (commands int, declines []*wire.Command, err error) {
	if wire.EntryLevel(data) == 0 && (s.old != nil || s.genesis != nil) {
		s.old, s.genesis, s.current = s.levelZero(), nil, false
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

func (s *State) levelZero() *level0.Catalog {
	if s.old != nil {
		return s.old
	}
	return level0.New(s.catalog.Shard(), s.catalog.Incarnation(), s.genesis.GetSettings())
}

// Current returns a catalog that holds everything applied. At level 0 that may cost a conversion of the whole state.
func (s *State) Current() *catalog.Catalog {
	if s.old == nil || s.current {
		return s.catalog
	}
	var saved bytes.Buffer
	_, err := s.old.Freeze().WriteTo(&saved)
	if err == nil {
		s.catalog, err = catalog.Load(&saved)
	}
	if err != nil {
		panic(fmt.Sprintf("shard %d: the state of level 0 does not convert: %v", s.old.Shard(), err))
	}
	s.dispatcher, s.copied, s.current = dispatch.New(s.catalog), true, true
	return s.catalog
}

// raiseLevel reports whether the state was at level 0.
func (s *State) raiseLevel() (raised bool) {
	s.Current()
	raised = s.old != nil
	s.old, s.genesis = nil, nil
	return raised
}

// freeze is replica.Machine's Freeze. A state that entries of level 0 may still follow is saved at that level.
func (s *State) freeze() io.WriterTo {
	if s.old != nil || s.genesis != nil {
		return s.levelZero().Freeze()
	}
	if !s.catalog.Prepare() {
		return nil
	}
	return s.catalog.Freeze()
}
