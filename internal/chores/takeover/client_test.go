package takeover_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A ledger has each table's rows and deletions, as a client knows them from its acknowledgements alone. A row is what its file holds.
type ledger map[string][]string

func (l ledger) with(table string, items ...string) ledger {
	l = maps.Clone(l)
	l[table] = slices.Sorted(slices.Values(slices.Concat(l[table], items)))
	return l
}

func (l ledger) without(table string) ledger {
	l = maps.Clone(l)
	delete(l, table)
	return l
}

func (l ledger) equals(other ledger) bool { return maps.EqualFunc(l, other, slices.Equal) }

func (e *estate) store() (store *onebox.Store, settings *tampv1.Settings) {
	e.Look(0, func(c *catalog.Reader) { settings = c.Settings() })
	store, err := e.Open(settings.GetStore())
	must(e.T, err)
	return store, settings
}

func rowsOf(image *table.Image, in onebox.Disk) (rows []string) {
	for f := range listing.Files(image) {
		if data, found := in[f.Path]; found {
			rows = append(rows, string(bytes.TrimRight(data, "\x00")))
		} else {
			rows = append(rows, "nothing at "+f.Path)
		}
	}
	return rows
}

// read lists every table and its deletions, and reads the files from the store that the cluster names.
func (e *estate) read() ledger {
	store, _ := e.store()
	objects, got := store.Copy(), ledger{}
	for shard := range uint32(estateShards) {
		e.ReadOn(e.Leader(shard), shard, func(c *catalog.Reader) {
			if refusal := c.RefuseRead(); refusal != nil {
				e.T.Errorf("shard %d refuses: %v", shard, refusal)
			}
			for table := range c.TablesAfter(0) {
				if table.Dropped() {
					continue
				}
				got = got.with(table.Spec().Name, rowsOf(table.Image(), objects)...)
				for _, d := range c.Deletions(table, 0) {
					got = got.with(table.Spec().Name, fmt.Sprint("deletion ", d.GetRequest())) // Erasure forgets its description.
				}
			}
		})
	}
	return got
}

func (e *estate) wantOneOf(states ...ledger) ledger {
	e.T.Helper()
	got := e.read()
	if !slices.ContainsFunc(states, got.equals) {
		e.T.Errorf("a client reads %v, want one of %v", got, states)
	}
	return got
}

// wantClonesRows reads the backup that a clone was made from.
func (e *estate) wantClonesRows(r record) {
	faulty, settings := e.store()
	store := onebox.NewStore()
	store.Mount(faulty.Copy())
	vault := backup.NewVault(chores.Machine{}, store, settings)
	in, err := vault.FindComplete(e.T.Context(), r.cloned)
	must(e.T, err)
	got := ledger{}
	for name := range r.then {
		past, err := vault.LoadTable(e.T.Context(), in, name)
		must(e.T, err)
		got = got.with(name, rowsOf(past.Image, store.Copy())...)
	}
	if !got.equals(r.then) {
		e.T.Errorf("the clone reads %v, want %v", got, r.then)
	}
}

// A copier is a store as a salvage needs it.
type copier struct{ *onebox.Store }

func (c copier) Copy(ctx context.Context, from, to string, size int64) error {
	body, err := c.Get(ctx, from, 0, size)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil || !bytes.Equal(data, c.Store.Copy()[from]) { // A real store copies by itself, so no answer can spoil that.
		return onebox.ErrDown
	}
	return c.Put(ctx, to, bytes.NewReader(data), size)
}

// salvage passes later writes and deletions, and fails if anything is left.
func (e *estate) salvage() error {
	ctx, cancel := context.WithTimeout(e.T.Context(), 2*aMoment)
	defer cancel()
	report, err := e.salvager().Salvage(ctx, &tampv1.SalvageRequest{AsNewest: true, UndoDeletions: true})
	if err == nil && slices.ContainsFunc(report.Tables, func(t *tampv1.TableSalvage) bool { return t.Left > 0 }) {
		return fmt.Errorf("the salvage has stopped: %v", report)
	}
	return err
}

func (e *estate) salvager() salvage.Salvager {
	return salvage.Salvager{Env: chores.Machine{}, Shards: estateShards, Cluster: e, Open: func(s *tampv1.Store) (salvage.Store, error) {
		store, err := e.Open(s)
		return copier{store}, err
	}}
}

// afterwards takes the manual's steps that follow a recovery, down to those that delete.
func (e *estate) afterwards(tables ledger) {
	must(e.T, e.salvage())
	for name := range tables {
		e.Table(name).PauseDeleting(false)
	}
	_, err := e.salvager().EarlierUploads(e.T.Context(), true)
	must(e.T, err)
	time.Sleep(5 * time.Second)
}
