package legacy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0"
	"github.com/quarrystone/tamp/internal/legacy/level2"
	"github.com/quarrystone/tamp/internal/legacy/level2/rules"
	old "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A State is what a shard's entries of levels 0 to 2 have made. It is in one of its two catalogs.
//
// A genesis of the first release names no level, nor need one of the second. Such a shard has both catalogs, empty,
// until its first entry says which it is.
type State struct {
	first  *level0.Catalog
	second *level2.Catalog
}

// New returns the state before the first entry of a shard whose genesis is below level 3.
func New(live *tampv1.Genesis, shard uint32) *State {
	genesis := &api.Genesis{}
	stored, _ := live.MarshalVT()   // It keeps the fields that the live message no longer has.
	_ = genesis.UnmarshalVT(stored) // A field's number never changes its type.
	incarnation := rules.FirstIncarnation(genesis, shard)
	s := &State{second: level2.NewAtLevel(genesis.GetLevel(), shard, incarnation, genesis.GetSettings())}
	if genesis.GetLevel() <= old.BaseLevel {
		s.first = level0.New(shard, incarnation, genesis.GetSettings())
	}
	return s
}

// IsSnapshot reports whether what comes next is a snapshot of a level below 3.
func IsSnapshot(r *bufio.Reader) bool {
	version, _ := r.Peek(1) // A failure is met again by whoever reads on.
	return len(version) == 1 && (version[0] == level0.SnapshotVersion || version[0] == level2.SnapshotVersion)
}

// Takes reports whether an entry is of a level below 3.
func (*State) Takes(data []byte) bool { return old.EntryLevel(data) <= old.Level2 }

// Decode reads a snapshot that has passed IsSnapshot.
func Decode(r *bufio.Reader) (*State, error) {
	if version, _ := r.Peek(1); len(version) == 1 && version[0] == level0.SnapshotVersion {
		first, err := level0.Load(r)
		return &State{first: first}, err
	}
	second, err := level2.Load(r)
	return &State{second: second}, err
}

// Replay applies an entry that has passed Takes. The state is of no use after an error.
func (s *State) Replay(data []byte) error {
	if old.EntryLevel(data) == 0 {
		if s.first == nil {
			return errors.New("it is of level 0, and follows one of a higher level")
		}
		s.second = nil
		return s.first.Replay(data)
	}
	if s.second == nil {
		var err error
		if s.second, err = reload(s.first.Freeze()); err != nil {
			return fmt.Errorf("the state of level 0 does not convert: %w", err)
		}
	}
	s.first = nil
	return s.second.Replay(data)
}

// Freeze returns a snapshot at the state's own level, since more entries of that level may follow.
func (s *State) Freeze() io.WriterTo {
	if s.first != nil {
		return s.first.Freeze()
	}
	return s.second.Freeze()
}

// Convert returns the state as level 3 begins with it. It leaves this one as it is.
func (s *State) Convert() (*catalog.Catalog, error) {
	copied, err := reload(s.Freeze())
	if err != nil {
		return nil, err
	}
	return convert(copied)
}

func reload(frozen io.WriterTo) (*level2.Catalog, error) {
	return piped(writerOf(frozen), level2.Load)
}

func writerOf(frozen io.WriterTo) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := frozen.WriteTo(to)
		return err
	}
}

// piped gives one function what another writes, so that a snapshot is never whole in memory.
func piped[T any](write func(io.Writer) error, read func(io.Reader) (T, error)) (T, error) {
	r, w := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() { w.CloseWithError(write(w)) })
	defer writing.Wait()
	defer r.Close()
	return read(r)
}

// Load reads a snapshot of any level, as a backup holds it.
func Load(from io.Reader) (*catalog.Catalog, error) { return load(from, level2.Load) }

// LoadPast is Load for a catalog that is only listed, beside a cluster that has gone on from it.
func LoadPast(from io.Reader) (*catalog.Catalog, error) { return load(from, level2.LoadPast) }

func load(from io.Reader, loadOld func(io.Reader) (*level2.Catalog, error)) (*catalog.Catalog, error) {
	r := bufio.NewReader(from)
	if !IsSnapshot(r) {
		return catalog.Load(r)
	}
	c, err := loadOld(r)
	if err != nil {
		return nil, err
	}
	return convert(c)
}
