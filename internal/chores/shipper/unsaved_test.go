package shipper_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const unsavedBound = 2 * storeLease

// writesFor commits a file every second, and returns how long that went on, up to five minutes.
func writesFor(c onebox.Table, meanwhile func(time.Duration)) time.Duration {
	began := time.Now()
	for ; time.Since(began) < 5*time.Minute; time.Sleep(time.Second) {
		meanwhile(time.Since(began))
		lease := c.Ask(c.BeginIngest())
		if strings.Contains(lease.GetRefusal().GetReason(), "writes wait") {
			break
		} else if lease.GetLease() != nil {
			c.Ask(c.Upload(lease, 1).Commit)
		}
	}
	return time.Since(began)
}

func alter(c onebox.Table, req *tampv1.AlterTableRequest) *wire.Command {
	req.Table, req.Id, req.Revision = c.Name, c.Info().GetId(), c.Info().GetRevision()
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}
}

func TestWritesWaitOnceUnsavedChangesAreTwoLeasesOld(t *testing.T) {
	for name, cut := range map[string]func(onebox.Table, bool){
		"only a worker reaches the store": func(c onebox.Table, on bool) { c.CutOff(on) },
		"the keys can only list":          func(c onebox.Table, on bool) { c.Store.Before(map[bool]onebox.Hook{true: noWritesToTheChain}[on]) },
	} {
		t.Run(name, func(t *testing.T) {
			var first atomic.Pointer[onebox.Cluster]
			options := withAWorker(threeMembers, &first)
			options.Settings = &tampv1.Settings{LeaseMs: 200_000}
			inCluster(t, options, func(c onebox.Table) {
				first.Store(c.Cluster)
				c.Ingest(2)
				time.Sleep(aWhile)
				cut(c, true)
				open := c.Upload(c.Do(c.BeginIngest()), 1)
				if wrote := writesFor(c, func(time.Duration) {}); wrote < unsavedBound || wrote > unsavedBound+2*time.Second {
					c.T.Fatalf("it took writes for %v", wrote)
				}
				for _, cmd := range []*wire.Command{
					open.Commit, alter(c, &tampv1.AlterTableRequest{Drop: &tampv1.Cells{All: true}}),
					{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: c.Name, Id: c.Info().GetId()}}},
				} {
					if outcome := c.Ask(cmd); outcome != nil && outcome.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
						c.T.Fatalf("%v got %v", cmd, outcome)
					}
				}
				c.Merge()
				c.Do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: c.Name}}})
				c.Do(alter(c, &tampv1.AlterTableRequest{DeletingPaused: new(true)}))
				if served := servesFor(c); served < time.Minute || chainOf(c).GetWritesWait() == "" {
					c.T.Fatalf("it listed the table for %v, and says %v", served, chainOf(c))
				}

				time.Sleep(5 * time.Minute) // The commit that waits keeps its lease.
				cut(c, false)
				time.Sleep(5 * time.Second)
				if files := c.Info().GetFiles(); files != 2 {
					c.T.Errorf("the table has %d files, and should have the merge's and that of the commit that waited", files)
				}
				c.Ingest(1)
			})
		})
	}
}

func noWritesToTheChain(r onebox.Request) error {
	if strings.Contains(r.Path, "/chain/") {
		return noWrites(r)
	}
	return nil
}

func TestNoRestartStartsTheAgeOfUnsavedChangesAfresh(t *testing.T) {
	for name, snapshotFloor := range map[string]uint64{"from the log": 0, "from a snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, onebox.Options{Members: 3, SnapshotFloor: snapshotFloor}, func(c onebox.Table) {
				time.Sleep(aWhile)
				c.Store.Before(noWritesToTheChain)
				restarts := 0
				wrote := writesFor(c, func(since time.Duration) {
					if leader := c.Leader(0); since > time.Duration(restarts+1)*10*time.Second {
						restarts++
						c.Replace(leader)
						time.Sleep(3 * time.Second)
					}
				})
				if wrote > unsavedBound+10*time.Second {
					c.T.Errorf("it took writes for %v, through %d changes of leader", wrote, restarts)
				}
			})
		})
	}
}

func TestTurningTheStoreLeaseOffEndsTheBound(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		c.Store.Before(noWritesToTheChain)
		writesFor(c, func(time.Duration) {})
		off := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(0))}, AcceptDataLoss: true}
		c.Do(&wire.Command{Op: &wire.Command_Configure{Configure: off}})
		c.Ingest(1)
	})
}

// commitLarge commits about 1 MB of metadata, and reports whether that was acknowledged.
func commitLarge(c onebox.Table) bool {
	lease := c.Ask(c.BeginIngest())
	if lease.GetLease() == nil {
		return false
	}
	upload, commit := c.Upload(lease, 1), &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
	for i := range 1000 {
		file := &tampv1.File{Path: fmt.Sprint(upload.Path, i), Bytes: 1, Rows: 1, Blob: make([]byte, 1000)}
		commit.Runs = append(commit.Runs, &tampv1.Run{Window: int64(i), Files: []*tampv1.File{file}})
	}
	return c.Ask(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}}).GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED
}

func TestNoIngestIsAcknowledgedThatASalvageWouldLack(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Store.Before(noWritesToTheChain)
		acknowledged := 0
		for acknowledged < 20 && commitLarge(c) {
			acknowledged++
		}
		var unsaved catalog.Unsaved
		c.Look(c.Shard, func(state *catalog.Reader) { unsaved = state.Unsaved() })
		if remembered := unsaved.IngestBytes / 1e6; !unsaved.IsFull() || remembered < acknowledged {
			c.T.Fatalf("%d ingests were acknowledged, and a salvage would have %d", acknowledged, remembered)
		}
		c.Store.Before(nil)
		time.Sleep(5 * time.Second)
		// Load alone makes nobody wait for the next link that is due.
		for i := range 24 {
			if time.Sleep(50 * time.Millisecond); !commitLarge(c) {
				c.T.Fatalf("ingest %d had to wait beside a sound store", i)
			}
		}
	})
}

func TestAFullStoreLiftsTheBoundOnlyForWhatFreesRoom(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(2)
		time.Sleep(aWhile)
		c.Store.Fill()
		time.Sleep(10 * time.Second)
		c.Create("first")
		time.Sleep(2 * unsavedBound)
		create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "second", Format: "f"}}
		if outcome := c.Ask(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: create}}); !strings.Contains(outcome.GetRefusal().GetReason(), "writes wait") {
			c.T.Errorf("a table is made beside changes that are two minutes old: %v, in %v", outcome, chainOf(c))
		}
		c.Drop()
	})
}
