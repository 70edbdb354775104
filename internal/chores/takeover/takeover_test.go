package takeover_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Long enough for a cold start's watch, and for garbage to be condemned, settled and deleted.
const aWhile = 2 * time.Minute

func inCluster(t *testing.T, o onebox.Options, test func(onebox.Table)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(onebox.New(t, o).Create("t")) })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// leading is a shard's leader, as a chores.Shard.
type leading struct {
	*onebox.Cluster
	id uint32
}

func (leading) Leads() bool { return true }

func (l leading) Inspect(ctx context.Context, f func(*catalog.Reader)) error { return l.Read(ctx, f) }

func (l leading) Read(_ context.Context, f func(*catalog.Reader)) error {
	l.Look(l.id, f)
	return nil
}

func operatorOf(c *onebox.Cluster) takeover.Operator {
	o := takeover.Operator{Env: chores.Machine{}, Genesis: c.Genesis, Cluster: c, Open: func(s *tampv1.Store) (takeover.Store, error) { return c.Open(s) }}
	o.CheckStore = func(ctx context.Context, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
		return o.CheckShard(ctx, leading{c, req.Shard}, req)
	}
	return o
}

var consent = &tampv1.TakeoverRequest{AcceptDataLoss: true}

func liveFiles(table *catalog.Table) (paths []string) {
	for f := range listing.Files(table.Image()) {
		paths = append(paths, f.Path)
	}
	return slices.Sorted(slices.Values(paths))
}

func wantLive(c onebox.Table, want ...string) {
	c.T.Helper()
	var got []string
	c.Look(c.Shard, func(state *catalog.Reader) { got = liveFiles(state.Table(c.Name)) })
	if slices.Sort(want); !slices.Equal(got, want) {
		c.T.Errorf("the table has %v, want %v", got, want)
	}
}

// loser returns an image that has lost to its original, which has then stopped, and the original's files.
func loser(c onebox.Table) (_ onebox.Table, files []string) {
	files = c.Ingest(1)
	image := c.Image()
	files = append(files, c.Ingest(2)...)
	time.Sleep(aWhile)
	c.Stop()
	lost := image.Start(c.T).Table(c.Name)
	time.Sleep(aWhile)
	if phase := lost.Status(c.Shard).GetChain().GetPhase(); phase != chainstate.Lost {
		c.T.Fatalf("the image is in %v", phase)
	}
	return lost, files
}

// A spy is a cluster that shows a test each of a takeover's steps first.
type spy struct {
	chores.Logger
	before func(*wire.RecoveryStep)
}

func (s spy) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if step := commands[0].GetRecovery(); step != nil && !step.GetAsk() {
		s.before(step)
	}
	return s.Logger.Log(ctx, id, commands...)
}

func TestReplicasAgreeOnAnAdoptedStateThoughOneCopiesAnotherInTheMiddle(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3}, func(c onebox.Table) {
		c, files := loser(c)
		o := operatorOf(c.Cluster)
		o.Cluster = spy{c.Cluster, func(step *wire.RecoveryStep) {
			if step.GetTake() != nil {
				c.Replace(c.Leader(0)%3 + 1)
				time.Sleep(5 * time.Second)
			}
		}}
		report, err := o.Takeover(c.T.Context(), consent)
		if err != nil || len(report.Shards) != 1 || !report.Shards[0].Adopts || report.Waiting != "" {
			t.Fatalf("the takeover gave %v, %v", report, err)
		}
		wantLive(c, files...)
		c.Merge()
		time.Sleep(aWhile)
		states := map[string]bool{}
		for member := range uint64(3) {
			c.On(member+1, 0, func(s *shard.Shard) {
				must(c.T, s.Catalog().Reader().Check())
				states[fmt.Sprint(s.Catalog().Reader().Incarnation(), liveFiles(s.Catalog().Reader().Table("t")))] = true
			})
		}
		if status := c.Status(0); len(states) != 1 || len(status.Diverged) > 0 {
			t.Errorf("the replicas have %v, and these differ: %v", states, status.Diverged)
		}
	})
}

func TestATakeoversStepsDoNothingWhenTheyComeAgain(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c, files := loser(c)
		var steps []*wire.Command
		o := operatorOf(c.Cluster)
		o.Cluster = spy{c.Cluster, func(step *wire.RecoveryStep) {
			for _, earlier := range steps {
				c.Ask(earlier)
			}
			steps = append(steps, &wire.Command{Op: &wire.Command_Recovery{Recovery: step}})
		}}
		_, err := o.Takeover(c.T.Context(), consent)
		must(c.T, err)
		files = append(files, c.Ingest(1)...)
		for _, step := range steps {
			c.Do(step)
		}
		wantLive(c, files...)
		c.Ingest(1)
	})
}

func TestATakeoverStartsAgainFromALinkThatLandsLate(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c, files := loser(c)
		// The links that have the original's last two files are still on their way.
		late := onebox.Disk{}
		links := slices.DeleteFunc(c.Store.Paths("tamp/chain/"), func(path string) bool { return !chain.Name(path[strings.LastIndex(path, "/")+1:]).Valid() })
		c.Store.Edit(func(d onebox.Disk) {
			for _, path := range links[len(links)-2:] {
				late[path] = d[path]
				delete(d, path)
			}
		})
		takes := 0
		o := operatorOf(c.Cluster)
		o.Cluster = spy{c.Cluster, func(step *wire.RecoveryStep) {
			if step.GetTake() != nil {
				takes++
				c.Store.Edit(func(d onebox.Disk) { maps.Copy(d, late) })
			}
		}}
		_, err := o.Takeover(c.T.Context(), consent)
		if must(c.T, err); takes != 2 {
			t.Errorf("the shard was taken over %d times", takes)
		}
		wantLive(c, append(files, c.Ingest(1)...)...)
	})
}

func TestATakeoverThatIsBeatenEachTimeEndsThoughAnotherShardIsHalted(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		image := c.Image()
		c.Ingest(1)
		time.Sleep(aWhile)
		twin := image.Start(c.T)
		time.Sleep(aWhile)
		o := operatorOf(twin)
		o.Unwatched = true
		o.Cluster = spy{twin, func(step *wire.RecoveryStep) {
			if step.GetTake() != nil {
				time.Sleep(10 * time.Second) // The original writes a link.
			}
		}}
		ctx, cancel := context.WithTimeout(c.T.Context(), time.Hour)
		defer cancel()
		if _, err := o.Takeover(ctx, consent); !errors.As(err, new(takeover.Refusal)) {
			t.Errorf("the takeover gave %v", err)
		}
	})
}

func TestAColdStartJustAfterATakeoverBeginsAnEpoch(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c, _ = loser(c)
		_, err := operatorOf(c.Cluster).Takeover(c.T.Context(), consent)
		must(c.T, err)
		if twin := c.Image().Start(c.T).Table("t"); c.Ingest(1)[0] == twin.Ingest(1)[0] {
			t.Error("the two have uploaded to one path")
		}
	})
}

func headOf(c onebox.Table) *catalog.Catalog {
	must(c.T, chores.Settle(c.T.Context(), c.Cluster, c.Shard))
	folder := chain.Folder{Env: chores.Machine{}, Store: c.Store, Root: "tamp", ID: c.Genesis.ClusterId, Shard: c.Shard}
	state, _, err := folder.LoadHead(c.T.Context())
	must(c.T, err)
	return state
}

func reloaded(t *testing.T, state *catalog.Catalog) *catalog.Catalog {
	var saved bytes.Buffer
	_, err := state.Storage().Freeze().WriteTo(&saved)
	must(t, err)
	state, err = catalog.Load(&saved)
	must(t, err)
	must(t, state.Reader().Check())
	return state
}

func tablesOf(state *catalog.Reader) (live map[string]string, known []string) {
	live = map[string]string{}
	for table := range state.TablesAfter(0) {
		if known = slices.AppendSeq(known, table.Known); !table.Dropped() {
			live[table.Spec().Name] = fmt.Sprint(table.ID(), liveFiles(table))
		}
	}
	return live, slices.Sorted(slices.Values(known))
}

// Each file must end up in one place: none that is live is garbage too, and none is forgotten.
func TestGoingBackGivesThePastsTablesAndAccountsForEveryFile(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inCluster(t, onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 3_600_000, BackupEveryMs: 60_000}}, func(c onebox.Table) {
				random := rand.New(rand.NewPCG(seed, 0))
				var pasts []*catalog.Catalog
				for range 25 {
					table := c.Table(fmt.Sprint("t", random.IntN(3)))
					switch info, choice := table.Info(), random.IntN(6); {
					case info == nil:
						c.Create(table.Name)
					case choice == 0:
						table.Drop()
					case choice <= 2 && info.Runs > 1:
						table.Merge()
					default:
						table.Ingest(1 + random.IntN(2))
					}
					time.Sleep(time.Duration(random.IntN(30)) * time.Second)
					pasts = append(pasts, headOf(c))
				}
				head := headOf(c)
				_, before := tablesOf(head.Reader())
				for i, past := range pasts {
					want, _ := tablesOf(past.Reader())
					state := reloaded(c.T, head)
					must(c.T, state.Offline().Rewind(past))
					if live, known := tablesOf(reloaded(c.T, state).Reader()); !maps.Equal(live, want) || !slices.Equal(known, before) {
						t.Fatalf("back at step %d, the tables are %v and know %v; want %v and %v", i, live, known, want, before)
					}
				}
			})
		})
	}
}

func TestGoingBackToACondemnedFileIsRefused(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs := c.Ingest(2)
		past := headOf(c)
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "DELETE" {
				return onebox.ErrDown
			}
			return nil
		})
		c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(true, inputs...)
		if err := headOf(c).Offline().Rewind(past); !strings.Contains(fmt.Sprint(err), "may have been deleted") {
			t.Errorf("going back gave %v", err)
		}
	})
}

// Nothing commits while an override waits for this check, and an operator repeats it until the store is mended.
func TestAStoreThatLacksEveryFileIsFoundInAFewRequests(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		const files = 500
		c.Ingest(files)
		o, empty := operatorOf(c.Cluster), onebox.NewStore()
		o.Open = func(*tampv1.Store) (takeover.Store, error) { return empty, nil }
		check, err := o.CheckShard(c.T.Context(), leading{c.Cluster, 0}, &tampv1.CheckStoreRequest{Store: c.Genesis.Settings.Store})
		if requests := empty.Requests(); err != nil || check.GetMissingFiles() != files || len(requests) > 3 {
			t.Errorf("%d requests gave %v, %v", len(requests), check, err)
		}
	})
}

func TestATakeoverDoesNotGoOnFromASealThatComesAfterItsPlan(t *testing.T) {
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), "http://new.invalid": onebox.NewStore()}}, func(c onebox.Table) {
		image := c.Image()
		time.Sleep(aWhile)
		twin := image.Start(c.T)
		time.Sleep(aWhile)
		o := operatorOf(twin)
		o.Unwatched = true
		o.Cluster = halting{twin, func() {
			_, err := operatorOf(c.Cluster).Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://new.invalid"}}})
			must(c.T, err)
		}}
		if _, err := o.Takeover(c.T.Context(), consent); !strings.Contains(fmt.Sprint(err), "has moved") {
			t.Errorf("the takeover gave %v", err)
		}
	})
}

// halting calls before as a takeover stops a shard.
type halting struct {
	chores.Logger
	before func()
}

func (h halting) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetChain().GetEnter() == chainstate.AwaitingTakeover {
		h.before()
	}
	return h.Logger.Log(ctx, id, commands...)
}

func TestAnImageFromTheMiddleOfAMoveDoesNotTakeItBack(t *testing.T) {
	other := onebox.NewStore()
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), "http://new.invalid": other}}, func(c onebox.Table) {
		move := func(c *onebox.Cluster, endpoint string) error {
			_, err := operatorOf(c).Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: endpoint}}})
			return err
		}
		other.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.Contains(r.Path, tampv1.FormatClusterID(c.Genesis.ClusterId)+"/0/") {
				return onebox.ErrDown
			}
			return nil
		})
		if err := move(c.Cluster, "http://new.invalid"); !strings.Contains(fmt.Sprint(err), "the move is decided") {
			t.Fatalf("the move gave %v", err)
		}
		twin := c.Image().Start(c.T)
		if err := move(twin, onebox.Endpoint); !errors.As(err, new(takeover.Refusal)) {
			t.Errorf("the move back gave %v", err)
		}
	})
}
