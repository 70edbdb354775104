package disaster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	takeovers "github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (s *store) asSource(flags ...string) []string {
	return append([]string{"--store-endpoint", s.endpoint, "--bucket", storetest.Bucket}, flags...)
}

func (s *store) asDestination(flags ...string) []string {
	return append([]string{"--moved-to", s.endpoint}, flags...)
}

// mergeAndLoseTheOutput leaves table "t" with three batches, and returns a copy of the bucket that lacks their merge's output.
func (r *rig) mergeAndLoseTheOutput() *store {
	r.write("t", 3, 3)
	r.tamp("pause", "t", "--deleting")
	r.merge("t")
	output := r.liveFiles("t")
	r.awaitShipped()
	lagging := r.store.copy()
	lagging.remove(output...)
	return lagging
}

// Each accident befalls a cluster whose table "t" has two batches, all of them in the store. It returns the flags that the operator
// must give, and how many batches must come back.
var accidents = []struct {
	name   string
	config local.Config
	says   []string
	befall func(*rig) (flags []string, batches uint64)
}{
	{"every disk", local.Config{Nodes: 3, Shards: 2}, []string{"Every node is empty", "credentials work again: good"}, func(r *rig) ([]string, uint64) {
		r.returnTo(nil)
		return r.store.asSource(), 2
	}},
	{"every disk of a secured cluster", local.Config{Nodes: 1, Shards: 2, TLS: true}, []string{"Every node is empty"}, func(r *rig) ([]string, uint64) {
		r.returnTo(nil)
		return r.store.asSource(), 2
	}},
	{"every disk, and a spoilt table", oneNode, []string{"all that was committed after that state"}, func(r *rig) ([]string, uint64) {
		id := r.tamp("backup", "create")
		r.tamp("table", "drop", "t", "--yes")
		r.awaitShipped()
		r.returnTo(nil)
		return r.store.asSource("--restore", id), 2
	}},
	{"every disk, and a link", oneNode, []string{"In the tables of shard 0, for good", "has later links"}, func(r *rig) ([]string, uint64) {
		r.awaitLinks(4)
		r.returnTo(nil)
		links := r.store.paths(fmt.Sprintf("tamp/chain/%016x/0/", r.Genesis.ClusterId))
		r.store.remove(links[len(links)-2])
		return r.store.asSource(), 2
	}},
	{"a region, with a lagging copy of the bucket", threeNodes, []string{"t 1 0 1 file to rebuild", "Rebuilt "}, func(r *rig) ([]string, uint64) {
		lagging := r.mergeAndLoseTheOutput()
		r.write("t", 4, 4)
		r.returnTo(nil)
		r.store.down.Store(true)
		return lagging.asSource(), 3
	}},
	{"two disks of three, and the third is old", threeNodes, []string{"disks are empty or old", "from the store's history: 1", "credentials work again: good"}, func(r *rig) ([]string, uint64) {
		r.leaveBehind(0)
		r.write("t", 3, 3)
		r.awaitShipped()
		r.loseMembers(0)
		return nil, 3
	}},
	{"two disks of three, and only the third has a commit", threeNodes, []string{"From their own disks: 1"}, func(r *rig) ([]string, uint64) {
		r.store.blockChain()
		must(r.t, r.Nodes[1].Stop())
		r.write("t", 3, 3)
		survivor := r.takeDisks()[:1]
		r.store.unblock()
		r.boot(survivor)
		return nil, 3
	}},
	{"two disks of each of two shards on different members", sixNodes, []string{"Override the wait at"}, func(r *rig) ([]string, uint64) {
		own := r.takeDisks()
		r.boot(disks{own[0], "", "", own[3]})
		return nil, 2
	}},
	{"a member for good, and the power of the others", threeNodes, []string{"will stay off: n3", "n3 is down"}, func(r *rig) ([]string, uint64) {
		for i, folder := range r.takeDisks()[:2] {
			must(r.t, os.Rename(folder, r.Nodes[i].DataDir))
			must(r.t, r.Nodes[i].Start(r.ctx))
		}
		return nil, 2
	}},
	{"two disks of three, and the store", threeNodes, []string{"is gone for good", "Leave these credentials suspended", "Rebuilt "}, func(r *rig) ([]string, uint64) {
		lagging := r.mergeAndLoseTheOutput()
		survivor := r.takeDisks()[:1]
		r.store.down.Store(true)
		r.boot(survivor)
		return lagging.asDestination(), 3
	}},
	{"the folders are copies", threeNodes, []string{"data folders are copies"}, func(r *rig) ([]string, uint64) {
		r.boot(r.copyOf(r.takeDisks()))
		return nil, 2
	}},
	{"another copy has had the store", oneNode, []string{"later history than these disks", "t 0 2 1 write to salvage", "credentials work again: good"}, func(r *rig) ([]string, uint64) {
		originals := r.rehearse()
		r.write("t", 3, 3)
		copies := r.returnTo(originals)
		r.tamp("backup", "create")
		r.returnTo(copies)
		return nil, 3
	}},
	{"the store is rolled back", oneNode, []string{"so it was rolled back", "Rebuilt "}, func(r *rig) ([]string, uint64) {
		earlier := r.store.contents("tamp/")
		r.tamp("pause", "t", "--deleting")
		r.merge("t")
		r.awaitShipped()
		r.store.rollBack(earlier)
		r.awaitTrouble("tamp recover")
		return nil, 2
	}},
	{"the store is gone, and its copy lags", threeNodes, []string{"has lost its store at", "Rebuilt ", "Deleting or retention is paused in some tables"}, func(r *rig) ([]string, uint64) {
		lagging := r.mergeAndLoseTheOutput()
		r.store.down.Store(true)
		return lagging.asDestination(), 3
	}},
	{"one merge's output", oneNode, []string{"needs no restore", "Rebuilt "}, func(r *rig) ([]string, uint64) {
		r.tamp("pause", "t", "--deleting")
		r.merge("t")
		r.awaitShipped()
		r.store.remove(r.liveFiles("t")...)
		return nil, 2
	}},
}

// startWithATable starts the cluster that an accident befalls.
func startWithATable(t *testing.T, config local.Config) *rig {
	r := start(t, config)
	r.write(r.createTable("t"), 1, 2)
	r.createCredential("good")
	r.createCredential("leaked")
	r.tamp("credential", "revoke", "leaked")
	if config.TLS {
		r.tamp("backup", "create")
	} else {
		r.awaitShipped()
	}
	return r
}

func TestRecoverAloneMendsEachAccident(t *testing.T) {
	t.Parallel()
	for _, accident := range accidents {
		t.Run(accident.name, func(t *testing.T) {
			r := startWithATable(t, accident.config)
			flags, batches := accident.befall(r)
			text, err := r.tryRecover(flags...)
			t.Log(text, err)
			r.wantSaid(text, accident.says...)
			if strings.Contains(text, "Leave these credentials suspended") {
				r.wantCredential("good", "suspended")
				r.recover(flags, "credentials work again: good")
			} else {
				must(t, err)
			}
			r.wantRows("t", batches)
			r.wantCredential("good", "working")
			r.wantCredential("leaked", "revoked")
			r.write("t", batches+1, batches+1)

			r.recover(flags, "needs no restore", "has every file")
			r.tamp("backup", "create") // The recovery's own is complete by then.
			r.recover([]string{"--finish"})
			if left := r.tamp("table", "list", "--paused", "--json") + r.tamp("backup", "list"); strings.Contains(left, "paused") || strings.Contains(left, "until it is deleted") {
				t.Errorf("after the finish there is still:\n%s", left)
			}
			r.wantRows("t", batches+1)
		})
	}
}

func TestRecoverGivesUpOnlyWhatItsPlanShowed(t *testing.T) {
	r := startWithATable(t, oneNode)
	r.write(r.createTable("other"), 1, 1)
	first, second := r.liveFiles("t")[1], r.liveFiles("other")[0]
	r.awaitShipped()
	r.returnTo(nil)
	r.store.remove(first)
	unchanged := r.store.unchanged()
	text, code, err := r.plan(r.store.asSource()...)
	must(t, err)
	r.wantSaid(text, `t 1 2 1 file lost; replay sequence 2 of producer "p"`)
	if _, err := r.run("yes\n", append([]string{"recover"}, r.store.asSource()...)...); err == nil {
		t.Fatal("a pipe has given consent")
	}
	unchanged()
	forecast, err := r.client().CheckRestore(r.ctx, r.addresses[0], &tampv1.CheckRestoreRequest{
		Settings: &tampv1.Settings{Store: r.store.location()}, From: "latest", Takeover: &tampv1.TakeoverRequest{Forecast: true},
	})
	must(t, err)

	// Another file goes while the operator reads. The command notices, and so does the node.
	lost := r.store.contents(second)
	r.store.remove(second)
	r.wantFailure("is not the one with the code", append([]string{"recover", "--accept", code}, r.store.asSource()...)...)
	_, err = r.client().Init(r.ctx, client.InitOptions{
		Settings: &tampv1.Settings{Store: r.store.location()}, Restore: "latest",
		Takeover: &tampv1.TakeoverRequest{AcceptDataLoss: true, AllowMissing: true, Accepted: takeovers.Accept(forecast.Shards)},
	})
	r.wantSaid(fmt.Sprint(err), "lacks other files")
	r.store.put(lost)
	unchanged()

	// The lost file stays in its table until it is replayed, and nothing of that table is deleted meanwhile.
	r.wantFailure("1 table cannot be read: t", append([]string{"recover", "--accept", code}, r.store.asSource()...)...)
	r.tamp("backup", "create")
	r.recover([]string{"--finish"}, "These tables stay paused", "1 table: other")
	r.wantSaid(r.tamp("table", "list", "--paused")+r.tamp("backup", "list"), " t ", "until it is deleted")
	r.write("t", 2, 2)
	r.recover(nil, "has every file")
	r.wantRows("t", 2)
}

func TestRecoverRefusesWhatItCannotDecide(t *testing.T) {
	t.Parallel()
	for name, doubt := range map[string]func(*rig) (who operator, flags []string, refusal string){
		"empty nodes, and no store": func(r *rig) (operator, []string, string) {
			return r.spare(), nil, "add --store-endpoint"
		},
		"the cluster still runs": func(r *rig) (operator, []string, string) {
			return r.spare(), r.store.asSource(), "another cluster is still running"
		},
		"a silent node may have data": func(r *rig) (operator, []string, string) {
			spare := r.spare()
			r.Nodes[0].Kill()
			spare.addresses = append(spare.addresses, r.addresses[0])
			return spare, r.store.asSource(), "may still have data"
		},
		"a majority is only stopped": func(r *rig) (operator, []string, string) {
			r.Nodes[1].Kill()
			r.Nodes[2].Kill()
			r.await("the leader to step down", func() bool { _, err := r.run("", "status"); return err != nil })
			return r.operator, nil, "Start the members that are down"
		},
		"a restore on nodes that have data": func(r *rig) (operator, []string, string) {
			return r.operator, r.store.copy().asSource(), "is for a restore on empty nodes"
		},
		"a past time on nodes that have data": func(r *rig) (operator, []string, string) {
			return r.operator, r.store.asSource("--at", time.Now().Format(time.RFC3339)), "are for empty nodes"
		},
		"a move from a store that works": func(r *rig) (operator, []string, string) {
			return r.operator, r.store.copy().asDestination(), "still answers"
		},
		"the store is down": func(r *rig) (operator, []string, string) {
			r.store.down.Store(true)
			return r.operator, nil, "add --moved-to"
		},
		"the store is empty": func(r *rig) (operator, []string, string) {
			r.store.rollBack(nil)
			return r.operator, nil, "has nothing of this cluster"
		},
		"the cluster has moved": func(r *rig) (operator, []string, string) {
			r.tamp(r.store.copy().move()...)
			r.takeDisks()
			return r.spare(), r.store.asSource(), "has moved from"
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startWithATable(t, atEase(threeNodes))
			who, flags, refusal := doubt(r)
			text, code, err := who.plan(flags...)
			if code != "" {
				t.Fatalf("there is a plan:\n%s", text)
			}
			r.wantSaid(fmt.Sprint(err), "nothing was changed", refusal)
		})
	}
}

func TestRecoverRefusesFlagsThatMakeNoSense(t *testing.T) {
	nobody := operator{t, t.Context(), []string{"127.0.0.1:1"}, nil}
	for flags, refusal := range map[string]string{
		"--dry-run --accept 0123abcd":            "give only one",
		"--finish --moved-to http://127.0.0.1:1": "--finish comes after",
		"--except t":                             "is for --finish",
		"--json":                                 "is for --dry-run",
		"--dry-run --max-age 5m":                 "with --dry-run and --store-endpoint",
		"--at yesterday":                         "is not a time",
		"--store-endpoint 127.0.0.1:1":           "http",
		"--moved-to bucket":                      "http",
	} {
		nobody.wantFailure(refusal, append([]string{"recover"}, strings.Fields(flags)...)...)
	}
}

func TestRecoverOverridesAClusterWithNoStore(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := local.Start(ctx, local.Config{Nodes: 3, Shards: 2, MetadataOnly: true})
	must(t, err)
	defer func() { must(t, c.Close()) }()
	r := &rig{operator: operator{t, ctx, c.Addresses(), nil}, Cluster: c}
	must(t, r.WaitReady(ctx))
	r.tamp("node", "ok-to-stop", "n2", "--wait", "1m")
	must(t, r.Nodes[1].Stop()) // So the first member has every commit.
	r.createCredential("good")
	r.createTable("t")
	r.boot(r.takeDisks()[:1])
	text, err := r.tryRecover()
	r.wantSaid(text+fmt.Sprint(err), "Revocations may be among them", "still suspended: good")
	r.recover(nil, "credentials work again: good")
	r.recover([]string{"--finish"}, "1 table: t")
}

func TestRecoverGoesOnAfterAnInterruption(t *testing.T) {
	t.Parallel()
	// It is cut off while the cluster waits to save its first link.
	interrupt := func(r *rig, flags []string) {
		r.store.blockChain()
		_, code, err := r.plan(flags...)
		must(r.t, err)
		impatient := r.operator
		var giveUp context.CancelFunc
		impatient.ctx, giveUp = context.WithCancel(r.ctx)
		ended := impatient.inBackground(slices.Concat([]string{"recover", "--accept", code}, flags)...)
		r.awaitPhase(chainstate.Arriving)
		if giveUp(); ended() == nil {
			r.t.Fatal("the recovery ended")
		}
		r.store.unblock()
	}
	// It has made only so many of the nodes members.
	initOnly := func(r *rig, nodes int) {
		genesis := &tampv1.Genesis{
			ClusterId: 7, Incarnation: 7, IncarnationPerShard: true, Level: wire.ReleaseLevel, Shards: 1, Replicas: 3, KeepCredentials: true, AcceptDataLoss: true,
			Settings: &tampv1.Settings{Store: r.store.location()}, RestoredFrom: fmt.Sprintf("%016x-latest", r.Genesis.ClusterId), Members: r.Genesis.Members,
		}
		for i, address := range r.addresses[:nodes] {
			_, err := servertest.Dial(r.t, address).Init(r.ctx, &tampv1.InitRequest{Genesis: genesis, Id: uint64(i + 1)})
			must(r.t, err)
		}
	}
	for name, begin := range map[string]func(*rig){
		"a restore, in its init":        func(r *rig) { r.returnTo(nil); initOnly(r, 1) },
		"a restore, before its state":   func(r *rig) { r.returnTo(nil); initOnly(r, 3) },
		"a restore, before it is saved": func(r *rig) { r.returnTo(nil); interrupt(r, r.store.asSource()) },
		"an override":                   func(r *rig) { r.boot(r.takeDisks()[:1]); interrupt(r, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startWithATable(t, threeNodes)
			begin(r)
			r.recover(r.store.asSource())
			r.wantRows("t", 2)
			r.wantCredential("good", "working")
			r.wantCredential("leaked", "revoked")
			r.write("t", 3, 3)
		})
	}
}

func TestThePlanForTheRestOfARestoreNamesItsBackupAndWhatThatLoses(t *testing.T) {
	r := startWithATable(t, oneNode)
	id := r.tamp("backup", "create")
	r.write(r.createTable("later"), 1, 1)
	r.awaitShipped()
	r.returnTo(nil)
	_, err := servertest.Dial(t, r.addresses[0]).Init(r.ctx, &tampv1.InitRequest{Id: 1, Genesis: &tampv1.Genesis{
		ClusterId: 7, Incarnation: 7, IncarnationPerShard: true, Level: wire.ReleaseLevel, Shards: 1, Replicas: 1, AcceptDataLoss: true,
		Settings: &tampv1.Settings{Store: r.store.location()}, RestoredFrom: id, Members: r.Genesis.Members,
	}})
	must(t, err)
	r.recover(nil, "Finish the restore of "+id, "all that was committed after that state", "made since then: later", "Revoke these credentials for good: good")
	r.wantRows("t", 2)
	r.wantCredential("good", "revoked")
}

func TestFinishingARecoveryWaitsForLostChangesAndResumesWhatItNames(t *testing.T) {
	r := startWithATable(t, oneNode)
	r.tamp("table", "retain", r.createTable("aged"), "30d", "--window-length", "1h", "--yes")
	r.createTable("mine")
	originals := r.rehearse()
	r.tamp("table", "drop", "t", "--yes")
	copies := r.returnTo(originals)
	r.tamp("backup", "create")
	r.returnTo(copies)
	r.wantFailure("has yet to be recovered", "recover", "--finish")
	r.recover(nil, "In table t:")
	r.wantFailure("the recovery lost 1 change", "recover", "--finish")
	r.tamp("salvage", "--give-up")
	r.wantFailure("nothing was changed", "recover", "--finish", "--except", "mistyped")

	finish := []string{"--finish", "--except", "mine"}
	_, code, err := r.plan(finish...)
	must(t, err)
	r.wantFailure("is not the one with the code", "recover", "--finish", "--accept", code)
	r.recover(finish, "2 tables: aged, t", "aged (keeps 30d)")
	for name, paused := range map[string]bool{"aged": false, "t": false, "mine": true} {
		table, err := r.client().GetTable(r.ctx, name)
		if err != nil || table.DeletingPaused != paused || table.Retention.GetPaused() {
			t.Errorf("after the finish there is %v; error %v", table, err)
		}
	}
}

func TestADryRunOnACopyOfTheBucketSaysHowRecentARestoreWouldBe(t *testing.T) {
	r := startWithATable(t, local.Config{Nodes: 1, Shards: 2})
	r.tamp("config", "set", "--delete-delay", "10m")
	r.tamp("pause", "t")
	nobody := operator{t, r.ctx, []string{"127.0.0.1:1"}, nil}
	drill := func(s *store, maxAge time.Duration) (said struct {
		Point time.Time `json:"recovery_point"`
		Rows  uint64    `json:"rows_at_risk"`
	}, _ error,
	) {
		text, err := nobody.run("", append([]string{"recover", "--dry-run", "--json", "--max-age", maxAge.String()}, s.asSource()...)...)
		must(t, json.Unmarshal([]byte(text), &said))
		return said, err
	}

	// One shard is idle, and writes no link. That does not make the copy look old.
	idleSince := time.Now()
	r.await("the recovery point to move on", func() bool {
		said, err := drill(r.store, time.Hour)
		must(t, err)
		return said.Point.After(idleSince.Add(2 * time.Second))
	})
	beforeLast := time.Now()
	time.Sleep(2 * time.Second)
	r.write("t", 3, 3)
	r.awaitShipped()
	r.await("the recovery point to pass the write", func() bool {
		said, _ := drill(r.store, time.Hour)
		return said.Point.After(beforeLast.Add(2 * time.Second))
	})
	files, copied := r.liveFiles("t"), r.store.copy()
	copiedAt := time.Now()

	// The newest file is still on its way, which is no cause for an alert. An old file that is missing is one.
	copied.remove(files[2])
	copied.watch(func(req *http.Request) bool { return req.Method != http.MethodGet && req.Method != http.MethodHead })
	unchanged := copied.unchanged()
	if said, err := drill(copied, time.Since(beforeLast)); err != nil || said.Rows != 2 || said.Point.After(copiedAt.Add(time.Second)) {
		t.Errorf("without its newest file, the copy gives %+v, %v", said, err)
	}
	unchanged()
	copied.remove(files[0])
	_, err := drill(copied, time.Since(beforeLast))
	r.wantSaid(fmt.Sprint(err), "would lose up to 2 rows")
	_, err = drill(copied, time.Millisecond)
	r.wantSaid(fmt.Sprint(err), "would be too old")
	nobody.wantFailure("no restore from this store would succeed", append([]string{"recover", "--dry-run"}, newStore(t).asSource()...)...)
}
