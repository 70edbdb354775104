package takeover_test

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

var faultEvery = flag.Int("fault-every", usualFaultEvery(), "how many of a recovery's requests apart its faults are tried; 1 tries all, in some minutes")

// No procedure makes so many requests.
const moreThanAnyMakes = 1000

// usualFaultEvery is high under the race detector, which makes each try some twenty times as slow.
func usualFaultEvery() int {
	if build, _ := debug.ReadBuildInfo(); build != nil && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return moreThanAnyMakes
	}
	return 17
}

// A record is all that a cluster has told its clients.
type record struct {
	cloned     backup.ID
	thenAt     time.Time
	then, last ledger
	ids        map[string]uint64
	// It was acknowledged, and waits for a salvage.
	upload string
}

// live gives the cluster a past with an import, a lost write, a clone, a drop that leaves a shard empty and idle, a deletion of rows
// and a revocation. The second store ends with all the files, and with the chain from before the last three.
func (e *estate) live() (r record) {
	imported := e.Create("imported")
	e.old.Edit(func(d onebox.Disk) { d["outside/1"] = []byte("an old row") })
	e.acknowledged = e.acknowledged.with(imported.Name, "an old row")
	imported.Do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{
		Table: imported.Name, Id: imported.Info().GetId(), Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: "outside/1", Bytes: 10, Rows: 1}}}},
	}}})
	e.write()
	r.upload = e.loseAWrite()
	must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))

	e.tableIn(0).Do(&wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: &tampv1.CreateCredentialRequest{Name: "leaked", Role: tampv1.Role_ROLE_READER, Digest: make([]byte, 32)}}})
	time.Sleep(5 * time.Second)
	r.cloned, r.then, r.ids = e.backUp(), e.acknowledged, map[string]uint64{}
	for name := range r.then {
		r.ids[name] = e.Table(name).Info().GetId()
	}
	_, err := backup.Lend(e.T.Context(), chores.Machine{}, e, r.cloned, &tampv1.BackupUses{Clones: []uint64{7}})
	must(e.T, err)
	r.thenAt = time.Now()
	time.Sleep(time.Second)
	e.copyBucket()
	dropped := e.tableIn(1 + imported.Shard%2)
	dropped.PauseDeleting(false)
	dropped.Drop()
	e.tableIn(0).Do(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: e.tableIn(0).Info().GetId(), Deletion: &tampv1.Deletion{Request: 1, Description: "a deletion"}, Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: []byte("k"), MaxKey: []byte("k")}}},
	}}})
	e.tableIn(0).Do(&wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: &tampv1.RevokeCredentialRequest{Name: "leaked"}}})
	for shard := range uint32(estateShards) {
		must(e.T, chores.Settle(e.T.Context(), e, shard))
	}
	r.last = e.acknowledged.without(dropped.Name).with(e.tableIn(0).Name, "deletion 1")
	return r
}

var waysOn = regexp.MustCompile(`finish it with --restore (\S+), or undo it with --restore latest --at (\S+)\. `)

// recoverAsAdvised restores the latest state on empty disks, and follows each refusal's advice that gives nothing up.
// It finishes a restore that was left half done, or undoes it, and reports whether there was one.
func (e *estate) recoverAsAdvised(endpoint string, undoes bool) (halfDone bool) {
	point, req := e.latest(), &tampv1.TakeoverRequest{}
	for {
		e.loseDisks(endpoint, point)
		err := e.takeOver(req)
		switch ways := waysOn.FindStringSubmatch(fmt.Sprint(err)); {
		case err == nil:
			return halfDone
		case strings.Contains(err.Error(), "--moved-to") && req.MovedTo == "":
			endpoint, req.MovedTo = onebox.Endpoint, otherStore
		case ways != nil && !halfDone:
			if point, halfDone = ways[1], true; undoes {
				before, err := backup.ParseTime(ways[2])
				must(e.T, err)
				point = e.at(before)
			}
		default:
			e.T.Fatal(err)
		}
	}
}

func (e *estate) wantPromises(r record) {
	e.wantItsSettings()
	if !slices.ContainsFunc(e.backups(), func(h *wire.BackupHold) bool { return backup.IDOf(h) == r.cloned && len(h.Uses.GetClones()) == 1 }) {
		e.T.Error("the clone's backup is not kept")
	}
	e.wantClonesRows(r)
	for shard := range uint32(estateShards) {
		e.Look(shard, func(c *catalog.Reader) {
			store, err := e.Open(c.ChainStore())
			must(e.T, err)
			needed := maps.Collect(c.LostUploads())
			for image := range c.Images() {
				maps.Insert(needed, image.NeededFiles)
			}
			for path := range needed {
				if len(store.Paths(path)) == 0 {
					e.T.Errorf("the store lacks %s", path)
				}
			}
			for name, id := range r.ids {
				if table := c.Table(name); table != nil && table.Info().GetId() != id {
					e.T.Errorf("table %s had the id %d, and has %d", name, id, table.Info().GetId())
				}
			}
		})
	}
	e.Look(0, func(c *catalog.Reader) {
		if list := c.Credentials().GetCredentials(); len(list) != 1 || !list[0].Revoked {
			e.T.Errorf("the credentials are %v", list)
		}
	})
}

// A procedure readies itself, and returns what is to meet the fault.
type procedure struct {
	name string
	// The store that the next restore names.
	next               string
	goesBack, salvages bool
	ready              func(*estate, record) func() error
}

func procedures() []procedure {
	takingOver := func(e *estate, movedTo string) func() error {
		return func() error { return e.takeOver(&tampv1.TakeoverRequest{MovedTo: movedTo}) }
	}
	moving := func(e *estate, _ record) func() error { return e.move }
	return []procedure{
		{name: "a restore", ready: func(e *estate, _ record) func() error {
			e.loseDisks(onebox.Endpoint, e.latest())
			return takingOver(e, "")
		}},
		{name: "a restore of a backup", goesBack: true, ready: func(e *estate, r record) func() error {
			e.loseDisks(onebox.Endpoint, r.cloned.String())
			return takingOver(e, "")
		}},
		{name: "a restore of a time", goesBack: true, ready: func(e *estate, r record) func() error {
			e.loseDisks(onebox.Endpoint, e.at(r.thenAt))
			return takingOver(e, "")
		}},
		{name: "the takeover after an override", ready: func(e *estate, _ record) func() error {
			e.enterAll(chainstate.AwaitingTakeover)
			return takingOver(e, "")
		}},
		{name: "a takeover in a copy of the bucket", next: otherStore, ready: func(e *estate, _ record) func() error {
			e.loseToARestore()
			time.Sleep(time.Second)
			e.other.Mount(e.old.Copy())
			return takingOver(e, otherStore)
		}},
		{name: "a move with no seal", next: otherStore, ready: func(e *estate, _ record) func() error {
			return func() error { return e.moveWith(&tampv1.ConfigureRequest{OldStoreGone: true}) }
		}},
		{name: "a takeover", ready: func(e *estate, _ record) func() error {
			e.loseToARestore()
			return takingOver(e, "")
		}},
		{name: "a salvage", salvages: true, ready: func(e *estate, _ record) func() error { return e.salvage }},
		{name: "a move, and then the old store", ready: moving},
		{name: "a move, and then the new store", next: otherStore, ready: moving},
		{name: "a restore that ends a move", next: otherStore, ready: func(e *estate, _ record) func() error {
			e.other.Before(e.noLinksOf(0, 1, 2))
			_ = e.move() // It never ends.
			e.cutPower()
			e.loseDisks(onebox.Endpoint, e.latest())
			return takingOver(e, otherStore)
		}},
	}
}

// What one request meets. The first five are followed by a repeat of the command, if that fails.
const (
	failed   = "failed"
	spoilt   = "spoilt"
	absent   = "called absent"
	cutShort = "listed without its last"
	misSized = "listed with a wrong size"
	// After these the stores stay down until the operator's next step.
	thenRestored  = "cut off"
	thenUndone    = "cut off and undone"
	thenRepeated  = "cut off and repeated"
	thenRestarted = "cut off and restarted"
)

// strike has the stores fail one of the coming requests, or all from that on, or give a wrong answer to it. It returns their count.
func (e *estate) strike(fault string, request int32) *atomic.Int32 {
	count := new(atomic.Int32)
	for _, store := range []*onebox.Store{e.old, e.other} {
		if fault == spoilt {
			store.Spoil(func(onebox.Request) bool { return count.Add(1) == request })
			continue
		}
		if fault == cutShort || fault == misSized {
			store.Garble(func(page []s3store.Entry) []s3store.Entry {
				switch {
				case count.Add(1) != request:
				case fault == cutShort:
					return page[:len(page)-1]
				default:
					page[len(page)-1].Bytes ^= 1
				}
				return page
			})
			continue
		}
		store.Before(func(r onebox.Request) error {
			switch {
			case fault == absent:
				if (r.Verb == "GET" || r.Verb == "HEAD") && count.Add(1) == request {
					return fs.ErrNotExist
				}
			case count.Add(1) == request || count.Load() > request && fault != failed:
				return onebox.ErrDown
			}
			return nil
		})
	}
	return count
}

func TestARecoveryThatMeetsAFaultAtAnyRequestLosesNothing(t *testing.T) {
	t.Parallel()
	for i, p := range procedures() {
		for k, fault := range []string{thenRestored, failed, spoilt, absent, thenRepeated, thenRestarted, thenUndone, cutShort, misSized} {
			every := *faultEvery
			if k > 2 && fault != cutShort && every > 1 {
				every *= 3
			}
			if fault == thenUndone && !p.goesBack || every > moreThanAnyMakes {
				continue
			}
			t.Run(p.name+", "+fault, func(t *testing.T) {
				t.Parallel()
				for request, reached := int32(1+(3*i+k)%every), true; reached && request < moreThanAnyMakes && !t.Failed(); request += int32(every) {
					t.Run(fmt.Sprint("at ", request), func(t *testing.T) {
						inEstate(t, func(e *estate) { reached = e.try(p, fault, request) })
					})
				}
			})
		}
	}
}

// try reports whether the procedure made so many requests.
func (e *estate) try(p procedure, fault string, request int32) bool {
	r := e.live()
	run, want := p.ready(e, r), []ledger{r.last}
	count := e.strike(fault, request)
	err := run()
	reached := count.Load() >= request
	switch fault {
	case thenRestarted:
		e.cutPower()
		e.Cluster = e.Image().Start(e.T)
		time.Sleep(aMoment)
	case thenRepeated:
		e.mendStores()
		time.Sleep(aMoment)
	}
	if err != nil && fault != thenRestored && fault != thenUndone {
		// A restart makes a backup, which the copy lacks.
		if err = run(); fault == thenRestarted && strings.Contains(fmt.Sprint(err), "lacks the backup") {
			e.other.Mount(e.old.Copy())
			err = run()
		}
		must(e.T, err)
	}
	if (p.goesBack || p.salvages) && err == nil {
		want = nil
	}
	if p.salvages {
		want = append(want, r.last.with(e.tableIn(0).Name, r.upload))
	}
	if p.goesBack {
		want = append(want, r.then)
	}
	if err == nil {
		e.wantOneOf(want...)
		e.wantPromises(r)
	}
	// An operator names the new store only once the cluster has.
	next := onebox.Endpoint
	e.Look(0, func(c *catalog.Reader) {
		if c.Settings().GetStore().GetEndpoint() == otherStore || catalog.IsUnborn(c.Recovery()) {
			next = cmp.Or(p.next, next)
		}
	})
	e.cutPower()
	if halfDone := e.recoverAsAdvised(next, fault == thenUndone); halfDone && fault == thenUndone {
		want = []ledger{r.last}
	} else if halfDone {
		want = []ledger{r.then}
	}
	state := e.wantOneOf(want...)
	if e.afterwards(state); p.salvages {
		state = r.last
	}
	e.wantOneOf(state.with(e.tableIn(0).Name, r.upload))
	e.wantPromises(r)
	return reached
}
