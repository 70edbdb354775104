package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A writer makes a chain whose every entry creates a table, a second after the one before.
type writer struct {
	*testing.T
	Folder
	objects *memstore.Store
	state   *catalog.Catalog
	timeMs  int64
	mine    Name
	last    Link
	path    Path
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newWriter(t *testing.T) *writer {
	t.Parallel()
	objects := memstore.New()
	w := &writer{T: t, Folder: Folder{Env: chores.Machine{}, Store: objects, Root: "tamp", ID: 0xabc, Shard: 0}, objects: objects, state: catalog.New(0, 1, nil)}
	w.claim()
	w.link(1)
	w.checkpoint()
	return w
}

func (w *writer) claim() {
	w.mine = Claim(w.mine.Turn()+1, 7)
	if err := w.PutClaim(w.Context(), w.mine); err != nil {
		w.Fatal(err)
	}
}

func (w *writer) work(n int) (entries [][]byte) {
	for range n {
		w.timeMs += 1000
		create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: fmt.Sprint("t", w.timeMs), Format: "test"}}
		entry := &wire.Entry{TimeMs: w.timeMs, AgeMs: w.timeMs, Commands: []*wire.Command{{Op: &wire.Command_CreateTable{CreateTable: create}}}}
		w.state.Apply(entry)
		entries = append(entries, wire.EncodeEntry(entry))
	}
	return entries
}

func (w *writer) put(parent Link, h *wire.LinkHeader, entries [][]byte) Name {
	w.mine, h.TimeMs, h.AgeMs = w.mine.Next(), w.timeMs, w.timeMs
	w.last = must(w.PutLink(w.Context(), w.mine, parent, h, entries))
	w.path = w.path.Then(w.last)
	return w.mine
}

func (w *writer) link(entries int) Name { return w.put(w.last, &wire.LinkHeader{}, w.work(entries)) }

// jump writes a link that has no parent, and not yet a checkpoint.
func (w *writer) jump(entries int) Name {
	w.claim()
	w.work(entries)
	return w.put(Link{}, &wire.LinkHeader{Previous: string(w.last.Name)}, nil)
}

func (w *writer) checkpoint() {
	w.path = w.path.From(must(w.PutCheckpoint(w.Context(), w.last, w.state.Storage().Freeze(), &Upload{})))
}

func (w *writer) get(object string) []byte       { return w.objects.Object(w.Prefix() + object) }
func (w *writer) set(object string, data []byte) { w.objects.SetObject(w.Prefix()+object, data) }

func (w *writer) names() (names []string) {
	for _, object := range must(w.Store.List(w.Context(), w.Prefix(), "")) {
		names = append(names, strings.TrimPrefix(object.Path, w.Prefix()))
	}
	return names
}

func (w *writer) flip(object string, at int) {
	data := slices.Clone(w.get(object))
	data[(at+len(data))%len(data)] ^= 4
	w.set(object, data)
}

func tablesIn(c *catalog.Reader) (n int) {
	for range c.TablesAfter(0) {
		n++
	}
	return n
}

func (w *writer) wantHead(name Name, tables, faults int) {
	w.Helper()
	c, head, err := w.LoadHead(w.Context())
	if err != nil || head.Link.Name != name || len(head.Faults) != faults || (c == nil) != (name == "") {
		w.Fatalf("the head is %+v, %v; want %s with %d faults", head, err, name, faults)
	}
	if c != nil && tablesIn(c.Reader()) != tables {
		w.Fatalf("the head has %d tables, not %d", tablesIn(c.Reader()), tables)
	}
}

func (w *writer) trim(keep Keep) {
	w.Helper()
	keep.Settled = w.last.Name
	trim, err := w.Trimmable(w.Context(), keep)
	if err != nil {
		w.Fatal(err)
	}
	w.Store.Delete(w.Context(), trim.Paths)
}

func TestTheHeadIsTheStateOfTheHighestWholeLink(t *testing.T) {
	w := newWriter(t)
	second := w.link(2)
	from := w.last
	w.claim()
	w.link(3)
	top := w.link(0)
	// A deposed leader's link lands late.
	must(w.PutLink(t.Context(), second.Next(), from, &wire.LinkHeader{}, nil))
	w.wantHead(top, 6, 0)
	var want, got bytes.Buffer
	c, _, err := w.Load(t.Context(), top)
	must(w.state.Storage().Freeze().WriteTo(&want))
	if must(must(c, err).Storage().Freeze().WriteTo(&got)); !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Error("the replayed state is not the writer's")
	}
	if head := must(w.Head(t.Context())); !slices.Equal(head.Path.Links(), w.path.Links()) || !bytes.Equal(head.Link.Hash, w.last.Hash) {
		t.Errorf("the path is %v, not %v", head.Path.Links(), w.path.Links())
	}

	root := w.jump(4)
	w.wantHead(top, 6, 0)
	w.checkpoint()
	w.wantHead(root, 10, 0)
}

func TestALinkWithAMissingAncestorIsNotTheHead(t *testing.T) {
	w := newWriter(t)
	first := w.mine
	second := w.link(1)
	w.claim()
	third := w.link(1)
	w.set(string(second), nil)
	w.wantHead(first, 1, 0)
	if gap := must(w.Head(t.Context())).Gap; gap != second {
		t.Errorf("the gap is at %q", gap)
	}
	if _, _, err := w.Load(t.Context(), third); !errors.Is(err, ErrBroken) {
		t.Error(err)
	}
	w.set(first.piece(0), nil)
	w.wantHead("", 0, 1)
}

func TestAStrayWithALinksNameShowsNoGap(t *testing.T) {
	w := newWriter(t)
	first := w.mine
	stray := first.Next().Next()
	for _, data := range [][]byte{[]byte("not a link"), w.get(string(first))} {
		w.set(string(stray), data)
		if head := must(w.Head(t.Context())); head.Link.Name != first || head.Gap != "" {
			t.Errorf("the head is %q, and the gap is at %q", head.Link.Name, head.Gap)
		}
	}
}

func TestALookNeedsEveryObjectOfItsPathAndNothingAfterIt(t *testing.T) {
	w := newWriter(t)
	w.link(1)
	w.checkpoint()
	w.claim()
	w.link(1)
	look := func() error {
		_, err := w.Look(t.Context(), w.path, w.mine)
		return err
	}
	for _, object := range w.names() {
		owner, _ := ownerOf(object)
		needed, data := owner >= w.path.Checkpoint.Name() && owner.Number() > 0, w.get(object)
		for _, changed := range [][]byte{nil, append(slices.Clone(data), 0)} {
			if w.set(object, changed); errors.Is(look(), ErrBroken) != needed {
				t.Errorf("with %s changed, the look gave %v", object, look())
			}
		}
		w.set(object, data)
	}
	w.set(string(Claim(w.mine.Turn(), 6)), []byte{})
	if err := look(); err != nil {
		t.Errorf("a lower claim of the same turn: %v", err)
	}
	for _, later := range []Name{Claim(w.mine.Turn(), 8), Claim(w.mine.Turn()+1, 0), w.mine.Next()} {
		if w.set(string(later), []byte{}); !errors.Is(look(), ErrOvertaken) {
			t.Errorf("with %s, the look gave %v", later, look())
		}
		w.set(string(later), nil)
	}
	w.claim()
	if w.set(string(w.mine), nil); !errors.Is(look(), ErrBroken) {
		t.Errorf("without its claim, the look gave %v", look())
	}
	if w.jump(0); !errors.Is(look(), ErrBroken) {
		t.Errorf("with no parent and no checkpoint, the look gave %v", look())
	}
}

func TestStraysAreReportedAndStopNothing(t *testing.T) {
	w := newWriter(t)
	top := w.link(1)
	strays := []string{"notes.txt", "zzz/a", string(top) + ".bak", string(top) + ".piece-1", strings.ToUpper(string(Claim(0xaa, 1))), string(Claim(1<<64-1, 1))}
	for _, stray := range strays {
		w.set(stray, []byte("x"))
	}
	w.wantHead(top, 2, len(strays))
	if l, err := w.Look(t.Context(), w.path, w.mine); err != nil || len(l.Faults) != len(strays) || !errors.Is(l.Faults[0], ErrStray) {
		t.Errorf("the look gave %v, %v", l, err)
	}
	w.checkpoint()
	w.trim(Keep{SinceMs: w.timeMs})
	w.wantHead(top, 2, len(strays))

	// A copy of a link under a later name is no link, though it must be claimed over.
	w.set(string(Claim(9, 9).Next()), w.get(string(top)))
	w.wantHead(top, 2, len(strays)+1)
	w.objects.SetObject(Prefix(w.Root)+"check-1/1", []byte("x"))
	w.objects.SetObject(Prefix(w.Root)+"0000000000000001/notes", []byte("x"))
	other := w.Folder
	other.ID++
	if err := other.PutClaim(t.Context(), Claim(1, 1)); err != nil {
		t.Fatal(err)
	}
	if ids := must(IDs(t.Context(), w.Store, w.Root)); !slices.Equal(ids, []uint64{w.ID, other.ID}) {
		t.Errorf("the chains are %x", ids)
	}
}

func TestNoDamagedByteIsBelieved(t *testing.T) {
	w := newWriter(t)
	first := w.mine
	second := w.link(1)
	third := w.link(1)
	w.checkpoint()
	fourth := w.link(1)
	for _, c := range []struct {
		object         string
		head           Name
		tables, faults int
	}{
		{string(fourth), third, 3, 1},
		{string(third), second, 2, 1},
		// The log since the earlier checkpoint stands in.
		{third.checkpoint(), fourth, 4, 1},
		{third.piece(0), fourth, 4, 2},
		{string(second), fourth, 4, 0},
		{first.piece(0), fourth, 4, 0},
	} {
		data := w.get(c.object)
		for at := range data {
			w.flip(c.object, at)
			w.wantHead(c.head, c.tables, c.faults)
			w.set(c.object, data)
		}
	}
}

func TestALinkOfAnotherHistoryWithTheSameNameIsNoParent(t *testing.T) {
	w := newWriter(t)
	first := w.last
	second := w.link(1)
	w.link(1)
	must(w.PutLink(t.Context(), second, first, &wire.LinkHeader{}, nil))
	w.wantHead(second, 1, 1)
}

func TestAnObjectOfANewerReleaseIsNotTakenForDamage(t *testing.T) {
	w := newWriter(t)
	top := w.link(1)
	object, _ := frameAs(formatVersion+1, linkMagic, nil, nil)
	w.set(string(top), object)
	if _, err := w.Head(t.Context()); !errors.Is(err, ErrNewer) {
		t.Error(err)
	}
}

func TestAChainThatRisesToALaterLevelIsRefused(t *testing.T) {
	w, record := newWriter(t), &wire.ClusterRecord{Level: wire.Level + 1}
	parent := w.last
	for _, rise := range []*wire.Command{
		{Op: &wire.Command_CopyCluster{CopyCluster: record}},
		{Op: &wire.Command_Recovery{Recovery: &wire.RecoveryStep{Step: &wire.RecoveryStep_Take{Take: &wire.Takeover{Record: record}}}}},
	} {
		w.claim()
		w.put(parent, &wire.LinkHeader{}, [][]byte{wire.EncodeEntry(&wire.Entry{Commands: []*wire.Command{rise}})})
		if _, _, err := w.LoadHead(t.Context()); !errors.Is(err, catalog.ErrNewerFormat) {
			t.Errorf("%v: %v", rise, err)
		}
	}
}

// interrupted runs a function before one step: a listed object, or a read.
type interrupted struct {
	Store
	steps int
	do    func()
}

func (s *interrupted) step() {
	if s.steps--; s.steps == 0 {
		s.do()
	}
}

func (s *interrupted) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.step()
	return s.Store.Get(ctx, path, offset, length)
}

func (s *interrupted) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	return s.Store.WalkAfter(ctx, prefix, after, func(e s3store.Entry) { visit(e); s.step() })
}

type oneAtATime struct{ chores.Machine }

func (oneAtATime) Parallel(int) int { return 1 }

func TestATrimAtAnyPointOfASearchHidesNoSettledLink(t *testing.T) {
	t.Parallel()
	for steps := 1; steps <= 16; steps++ {
		t.Run(fmt.Sprint(steps), func(t *testing.T) {
			w := newWriter(t)
			tag := w.link(1)
			w.claim()
			w.link(1)
			settled := w.link(1)
			reader := w.Folder
			reader.Env, reader.Store = oneAtATime{}, &interrupted{w.Store, steps, func() {
				w.link(1)
				w.checkpoint()
				w.trim(Keep{SinceMs: w.timeMs, Tags: []*wire.TagLink{{Link: string(tag)}}})
			}}
			if c, head, err := reader.LoadHead(t.Context()); err != nil || head.Link.Name < settled || tablesIn(c.Reader()) < 4 {
				t.Errorf("the head is %+v, %v", head, err)
			}
		})
	}
}

func TestTrimmingLeavesTagsAndTheWindowAndNothingElse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newWriter(t), rand.New(rand.NewPCG(seed, 0))
			var keep Keep
			var tablesOfTags []int
			var times []int64
			for range 25 {
				if n := random.IntN(10); n == 0 {
					w.jump(1)
					w.checkpoint()
				} else if n == 1 {
					w.claim()
				}
				w.link(2)
				times = append(times, w.timeMs-1000, w.timeMs)
				if random.IntN(4) == 0 {
					w.checkpoint()
				}
				if random.IntN(8) == 0 {
					keep.Tags, tablesOfTags = append(keep.Tags, &wire.TagLink{Link: string(w.mine)}), append(tablesOfTags, tablesIn(w.state.Reader()))
				}
				keep.SinceMs = w.timeMs - 9000
				w.trim(keep)
			}
			for i, tag := range keep.Tags {
				if got := tablesIn(must(w.LoadTag(t.Context(), tag)).Reader()); got != tablesOfTags[i] {
					t.Errorf("tag %d has %d tables, not %d", i, got, tablesOfTags[i])
				}
			}
			for _, at := range times {
				if c, err := w.LoadAt(t.Context(), at+500, ""); at >= keep.SinceMs && !errors.Is(err, ErrOutOfReach) && tablesIn(must(c, err).Reader()) != int(at/1000) {
					t.Errorf("at %d there were %d tables", at, tablesIn(c.Reader()))
				}
				if at >= keep.SinceMs && tablesIn(must(w.LoadAt(t.Context(), at, "")).Reader()) != int(at/1000) {
					t.Errorf("the state at %d is wrong", at)
				}
			}
			w.link(0)
			w.checkpoint()
			w.trim(Keep{SinceMs: w.timeMs})
			if left := w.names(); !slices.Equal(left, []string{string(w.mine), w.mine.checkpoint(), w.mine.piece(0)}) {
				t.Errorf("trimming left %q", left)
			}
		})
	}
}

func TestNothingIsTrimmedForACheckpointThatIsDamaged(t *testing.T) {
	w := newWriter(t)
	top := w.link(1)
	w.checkpoint()
	w.flip(top.piece(0), -1)
	w.trim(Keep{SinceMs: w.timeMs})
	w.wantHead(top, 2, 2)
}

func TestWhatIsLeftOfAMissingTagIsNotTrimmed(t *testing.T) {
	w := newWriter(t)
	lost := w.link(1)
	tags := []*wire.TagLink{{Link: string(w.link(1))}}
	w.link(1)
	w.checkpoint()
	data := w.get(string(lost))
	w.set(string(lost), nil)
	if sizes := must(w.TagSizes(t.Context(), tags)); sizes[0] != 0 {
		t.Errorf("a missing tag has %d bytes", sizes[0])
	}
	w.trim(Keep{SinceMs: w.timeMs, Tags: tags})
	w.set(string(lost), data)
	if c := must(w.LoadTag(t.Context(), tags[0])); tablesIn(c.Reader()) != 3 || must(w.TagSizes(t.Context(), tags))[0] == 0 {
		t.Errorf("the tag has %d tables", tablesIn(c.Reader()))
	}
}

func TestATimeThatTheChainCannotGiveIsRefused(t *testing.T) {
	w := newWriter(t)
	w.link(2)
	w.jump(2)
	w.checkpoint()
	for at, want := range map[int64]string{999: "the earliest is of 1970-01-01T00:00:01Z", 4000: "none between 1970-01-01T00:00:03Z and 1970-01-01T00:00:05Z"} {
		if _, err := w.LoadAt(t.Context(), at, ""); !errors.Is(err, ErrOutOfReach) || !strings.Contains(err.Error(), want) {
			t.Errorf("at %d: %v", at, err)
		}
	}
	for at, want := range map[int64]int{1000: 1, 2999: 2, 3000: 3, 5000: 5, 9000: 5} {
		if got := tablesIn(must(w.LoadAt(t.Context(), at, "")).Reader()); got != want {
			t.Errorf("at %d there were %d tables, not %d", at, got, want)
		}
	}
	if _, err := w.LoadAt(t.Context(), 1<<40, Claim(9000, 1).Next()); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("a store that lacks the later links gave %v", err)
	}
}

func TestALargeStateIsCutIntoPieces(t *testing.T) {
	w := newWriter(t)
	state := bytes.Repeat([]byte("0123456"), pieceBytes/3)
	c := must(w.PutCheckpoint(t.Context(), w.last, bytes.NewReader(state), &Upload{}))
	if got := must(io.ReadAll(w.snapshot(t.Context(), c))); len(c.Pieces) != 3 || !bytes.Equal(got, state) {
		t.Errorf("%d pieces gave %d bytes", len(c.Pieces), len(got))
	}
}
