package legacy

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2"
	old "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// convert uses up a frozen catalog. It writes that as a snapshot of level 2, rewrites this as one of level 3, and loads it.
//
// Messages are carried over by their fields' numbers, and what the live ones lack is left behind.
// TestEveryOldFieldIsCarriedOrLeftOnPurpose watches over that. Packed runs and garbage are copied as they are.
func convert(c *level2.Catalog) (*catalog.Catalog, error) {
	level, untouched, forgetful := c.Level(), c.Untouched(), c.LostHistory()
	migrates := !untouched && c.Settings().GetStore().GetEndpoint() != ""
	if !untouched {
		c.Finish()
	}
	frozen := c.Freeze()
	return piped(func(to io.Writer) error {
		_, err := piped(writerOf(frozen), func(from io.Reader) (struct{}, error) {
			r := &rewriter{from: bufio.NewReaderSize(from, 64<<10), to: bufio.NewWriterSize(to, 64<<10)}
			if r.rewrite(level, migrates, forgetful); r.err != nil {
				return struct{}{}, fmt.Errorf("converting the state of level %d: %w", level, r.err)
			}
			return struct{}{}, r.to.Flush()
		})
		return err
	}, catalog.Load)
}

func (r *rewriter) rewrite(level uint32, migrates, forgetful bool) {
	_, err := r.from.ReadByte() // The version.
	r.fail(cmp.Or(err, r.to.WriteByte(catalog.SnapshotVersion)))
	header := &old.CatalogHeader{}
	r.rewriteHeader(header, migrates)
	for range header.GetTables() {
		r.rewriteTable()
	}
	r.carryEach(header.GetJobs(), &wire.SavedJob{})
	r.carryEach(header.GetLeases(), &wire.SavedLease{})
	for range header.GetVerdictPages() + header.GetLedgerPages() {
		r.put(r.next())
	}
	if migrates {
		r.putPart("inheritance", &wire.Inheritance{Packed: r.marshal(inherited(header, level)), Forgetful: forgetful})
	}
	if header.GetPlacement() != nil {
		r.putPart("placement", header.GetPlacement())
	}
	if header.GetPromise() != nil {
		r.putPart("promise", header.GetPromise())
	}
	r.put(nil)
}

func inherited(h *old.CatalogHeader, level uint32) *old.CatalogHeader {
	return &old.CatalogHeader{
		Level: level, Incarnations: h.GetIncarnations(), LastCounter: h.GetLastCounter(), Stamps: h.GetStamps(),
		Settings: &api.Settings{StoreAccepted: h.GetSettings().GetStoreAccepted()},
	}
}

// Inherited returns what a shard knew of its store when it rose to level 3: the fields of its header that inherited keeps.
func Inherited(inheritance *wire.Inheritance) (*old.CatalogHeader, error) {
	h := &old.CatalogHeader{}
	return h, h.UnmarshalVT(inheritance.GetPacked())
}

// A rewriter reads the items of one snapshot, and writes those of another. It keeps its first error.
type rewriter struct {
	from *bufio.Reader
	to   *bufio.Writer
	item []byte
	err  error
}

func (r *rewriter) rewriteHeader(header *old.CatalogHeader, migrates bool) {
	item, live := r.next(), &wire.CatalogHeader{}
	r.fail(header.UnmarshalVT(item))
	r.carry(item, live)
	live.Level = wire.BaseLevel
	live.Chain, live.Backups = chainOf(header, migrates), tagsOf(live.GetBackups(), migrates)
	if header.GetSettings().GetStoreAccepted() != 0 {
		live.Settings.StoreMove = &tampv1.StoreMove{} // A writer may still have the address of another store.
	}
	r.put(r.marshal(live))
}

// chainOf returns a chain that has yet to begin. Its epoch is the one that the last cold start would have begun.
func chainOf(h *old.CatalogHeader, migrates bool) (chain *wire.Chain) {
	if skipped := h.GetStarts().GetSkipped(); len(skipped) > 0 {
		chain = &wire.Chain{Epoch: &wire.Epoch{FirstCounter: skipped[len(skipped)-1].GetLast() + 1}}
	}
	if migrates {
		chain = &wire.Chain{Epoch: chain.GetEpoch(), Stage: tampv1.ChainPhase_CHAIN_PHASE_MIGRATING}
	}
	return chain
}

// tagsOf completes the holds of old backups, whose ids were their numbers.
func tagsOf(b *wire.Backups, migrates bool) *wire.Backups {
	b = cmp.Or(b, &wire.Backups{})
	for _, h := range b.Holds {
		h.Id, h.OldLayout = h.Number, true
	}
	if b.LastId = b.Last; migrates {
		b.Last = max(b.Last, catalog.OldHoldsFrom)
	}
	return b
}

func (r *rewriter) rewriteTable() {
	item, table, live := r.next(), &old.TableHeader{}, &wire.TableHeader{}
	r.fail(table.UnmarshalVT(item))
	r.carry(item, live)
	if table.GetCollected() > 0 {
		live.Condemned = &wire.Condemned{Through: table.GetCollected(), Earlier: table.GetCollected()}
	}
	if table.GetImporting() && table.GetImportName() == "" {
		live.ImportName = catalog.UnknownImport
	}
	r.put(r.marshal(live))
	r.copyPacked() // Runs.
	r.copyPacked() // Garbage.
	if table.GetImportedRuns() > 0 {
		r.copyPacked()
	}
	r.carryEach(table.GetKept(), &wire.KeptRuns{})
}

// copyPacked copies items through an empty one.
func (r *rewriter) copyPacked() {
	for more := true; more; {
		item := r.next()
		r.put(item)
		more = len(item) > 0
	}
}

func (r *rewriter) carryEach(n uint64, live message) {
	for range n {
		r.carry(r.next(), live)
		r.put(r.marshal(live))
	}
}

func (r *rewriter) carry(item []byte, live proto.Message) {
	r.fail(proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(item, live))
}

// next returns an item, which lasts until the next call. This process wrote its length, so that is sound.
func (r *rewriter) next() []byte {
	size, err := binary.ReadUvarint(r.from)
	if r.fail(err); r.err != nil {
		return nil
	}
	r.item = slices.Grow(r.item[:0], int(size))[:size]
	_, err = io.ReadFull(r.from, r.item)
	r.fail(err)
	return r.item
}

func (r *rewriter) put(item []byte) {
	_, _ = r.to.Write(binary.AppendUvarint(r.to.AvailableBuffer(), uint64(len(item)))) // It keeps its first error.
	_, err := r.to.Write(item)
	r.fail(err)
}

func (r *rewriter) putPart(name string, m message) {
	r.put([]byte(name))
	r.put(r.marshal(m))
}

type message interface {
	proto.Message
	MarshalVT() ([]byte, error)
}

func (r *rewriter) marshal(m message) []byte {
	item, err := m.MarshalVT()
	r.fail(err)
	return item
}

func (r *rewriter) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}
