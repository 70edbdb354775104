package crashed

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The later releases have the chain already. The earlier ones migrate to it.
var (
	beforeTheChain = []string{"first", "second", "third-unfinished", "third-half-finished", "third", "third-restored"}
	withTheChain   = []string{"fourth", "fifth-half-finished", "fifth", "fifth-restored", "sixth-half-finished", "sixth", "sixth-restored"}
)

type listed struct {
	ID                          string
	Complete, Exported, Missing bool
}

func (r *rig) listed(id string) (backup listed) {
	all := lines[listed](r, "backup", "list")
	if i := slices.IndexFunc(all, func(b listed) bool { return b.ID == id }); i >= 0 {
		return all[i]
	}
	return backup
}

func TestEachReleasesClusterUpgradesWhole(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Concat(beforeTheChain, withTheChain) {
		t.Run(name, func(t *testing.T) {
			r := open(t, name)
			r.startOriginals()
			r.awaitShards("level 3", func(s *tampv1.ShardStatus) bool { return s.GetLevel() >= wire.BaseLevel })
			r.wantTables(r.Tables)
			r.wantCredentials()
			must(t, r.put("unsure")) // Commits do not wait for the migration.
			if err := r.put("exported"); err == nil || !strings.Contains(err.Error(), "was exported") {
				t.Errorf("a write to the exported table gave %v", err)
			}

			r.awaitChain()
			for label, b := range r.Backups {
				if got := r.listed(b.ID); !got.Complete || got.Exported != (label == "exported") {
					t.Errorf("the backup %q is listed as %+v", label, got)
				}
				r.wantTables(b.Tables, "--backup", b.ID)
			}
			last := slices.DeleteFunc(r.paths("tamp/stamps/"), func(path string) bool {
				return !strings.Contains(path, fmt.Sprint("/", uint64(math.MaxUint64), "-"))
			})
			// A stamp's second object has the stamp's name, a dot and a random part. It is not counted.
			plain := slices.DeleteFunc(slices.Clone(last), func(path string) bool {
				return slices.ContainsFunc(last, func(stamp string) bool { return strings.HasPrefix(path, stamp+".") })
			})
			isOdd := func(path string) bool { return !strings.HasSuffix(path, fmt.Sprintf("-%016x", 0)) }
			if (len(plain) != 4 || slices.ContainsFunc(plain, isOdd)) && slices.Contains(beforeTheChain, name) {
				t.Errorf("the last stamps are %v", last)
			}

			r.finishUpgrade()
			r.wantTables(r.Tables)

			clone := r.cloneOf(r.Backups["plain"].ID)
			for name, want := range r.Backups["plain"].Tables { // A clone numbers its runs anew.
				if got := clone.contents(name); !slices.Equal(got.paths(), want.paths()) || !reflect.DeepEqual(got.Rows, want.Rows) {
					t.Errorf("the clone's %s has %v, and had %v", name, got, want)
				}
			}

			// The chain alone now has the cluster.
			r.tamp("backup", "create")
			r.kill()
			r.start("empty")
			r.tamp("init", strings.Join(r.Addresses, ","), "--restore", "latest", "--store-endpoint", r.Endpoint, "--accept-data-loss", "--old-credentials", "keep")
			r.wantTables(r.Tables)
			r.wantCredentials()
			must(t, r.put("events", "--producer", "p", "--sequence", "16"))
			if err := r.put("exported"); err == nil || !strings.Contains(err.Error(), "was exported") {
				t.Errorf("after the restore, a write to the exported table gave %v", err)
			}
		})
	}
}

func TestEachReleasesBackupStartsAChain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"first", "second", "third-half-finished"} {
		t.Run(name, func(t *testing.T) {
			r := open(t, name)
			from := r.Backups["plain"]
			r.start("empty")
			r.tamp("init", strings.Join(r.Addresses, ","), "--restore", from.ID, "--store-endpoint", r.Endpoint, "--accept-data-loss", "--old-credentials", "keep")
			r.wantTables(from.Tables)
			// The first release left no record of what followed a backup.
			if name != "first" {
				r.wantCredentials()
				if err := r.put("exported"); err == nil || !strings.Contains(err.Error(), "was exported") {
					t.Errorf("a write to a table that was exported after the backup gave %v", err)
				}
			}
			must(t, r.put("unsure"))
			r.awaitChain()
			if exported := r.listed(r.Backups["exported"].ID); !exported.Complete || !exported.Exported || !r.listed(from.ID).Complete {
				t.Errorf("the backups are\n%s", r.tamp("backup", "list"))
			}
		})
	}
}

// wantNothingSaved shows that a cluster which waits commits, and has written no link and no stamp.
func (r *rig) wantNothingSaved(stamps []string) {
	r.t.Helper()
	must(r.t, r.put("unsure"))
	if _, err := r.run("", "backup", "create"); err == nil || !strings.Contains(err.Error(), "nothing is saved") {
		r.t.Errorf("a backup gave %v", err)
	}
	if links, now := r.paths("tamp/chain/"), r.paths("tamp/stamps/"); len(links) > 0 || !slices.Equal(now, stamps) {
		r.t.Errorf("the store has the links %v, and the stamps %v in place of %v", links, now, stamps)
	}
}

func TestTroubleHoldsAMigrationUpUntilATakeover(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]struct {
		cluster, says string
		cause         func(r *rig, stamps string)
	}{
		"copied folders":        {"third-unfinished", "data folders are copies", nil},
		"a copy's stamp":        {"third-half-finished", "shard 0 did not write", func(r *rig, stamps string) { r.touch(stamps + "0/00000000000000009999-0000000000000001") }},
		"no stamp":              {"third", "lacks shard 0's last stamp", func(r *rig, stamps string) { r.remove(r.paths(stamps + "0/0")...) }},
		"a store that was left": {"third", "has moved to another", func(r *rig, stamps string) { r.touch(stamps + "left-9") }},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, trouble.cluster)
			if trouble.cause != nil {
				trouble.cause(r, "tamp/stamps/"+r.cluster()+"/")
			}
			stamps := r.paths("tamp/stamps/")
			if trouble.cause != nil {
				r.startOriginals()
			} else {
				r.start("n")
			}
			r.awaitWarning(trouble.says)
			r.wantNothingSaved(stamps)
			r.await("the takeover", func() bool { // Not every shard need have said yet that it waits.
				r.tamp("takeover", "--accept-data-loss")
				return len(r.paths("tamp/chain/"+r.cluster()+"/")) > 0 && !strings.Contains(r.tamp("status"), "takeover")
			})
			r.awaitChain()
			r.wantTables(r.Tables)
			if !r.listed(r.Backups["exported"].ID).Exported {
				t.Error("the export of a backup is forgotten")
			}
		})
	}
}

// pulse stamps as shard 0 of a cluster of the third release does, until the result is called.
func (r *rig) pulse(cluster string) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for counter := 5000; ; counter++ {
			_ = r.store.Put(r.ctx, fmt.Sprintf("tamp/stamps/%s/0/%020d-%016x", cluster, counter, 1), strings.NewReader(""), 0)
			select {
			case <-stopping:
				return
			case <-time.After(4 * time.Second):
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func TestAMigrationWaitsWhileARelatedClusterRuns(t *testing.T) {
	r := open(t, "third-restored")
	stop := r.pulse(r.cluster())
	r.startOriginals()
	r.awaitWarning("cluster " + r.cluster() + ", which shares this one's files, still runs")
	stop()
	if links := r.paths("tamp/chain/"); len(links) > 0 {
		t.Errorf("the store has the links %v", links)
	}
	r.awaitChain()
}

func TestOldFoldersThatStartAfterTheUpgradeHaveLost(t *testing.T) {
	r := open(t, "first")
	for i := range r.Addresses {
		must(t, os.CopyFS(filepath.Join(r.dir, fmt.Sprint("old", i+1)), os.DirFS(filepath.Join(r.dir, fmt.Sprint("n", i+1)))))
	}
	r.startOriginals()
	r.awaitChain()
	must(t, r.put("unsure"))
	r.tamp("backup", "create")
	written := r.contents("unsure")
	r.kill()
	r.start("old")
	node := servertest.Dial(t, r.Addresses[0])
	r.await("every shard to know of the loss", func() bool {
		overview, _ := node.Overview(r.ctx, &tampv1.OverviewRequest{})
		knowing := slices.DeleteFunc(slices.Clone(overview.GetShards()), func(s *tampv1.ShardStatus) bool {
			return s.GetState() != tampv1.ReplicaState_REPLICA_STATE_LEADER || s.GetChain().GetRival() == nil && len(s.GetChain().GetLostShards()) == 0
		})
		return len(knowing) == 4 && !overview.GetReady()
	})
	r.tamp("takeover", "--accept-data-loss")
	r.awaitChain()
	r.wantTables(map[string]contents{"unsure": written})
}

// The catalog has no hold for any of what protects the files here.
func TestWhatOnlyTheStoreKnewOfKeepsItsFiles(t *testing.T) {
	t.Parallel()
	const relative = "00000000000000aa"
	for name, claim := range map[string]struct {
		leave func(r *rig)
		end   []string
	}{
		"a relative's export": {
			func(r *rig) { r.touch("tamp/exports/" + relative + "/3/67-" + hashOf("events")) },
			[]string{"resume", "events", "--deleting", "--exported"},
		},
		"a relative's exported backup that is missing": {
			func(r *rig) {
				r.touch("tamp/stamps/" + r.cluster() + "/0/watched-" + relative + "-20270101T000000.000Z")
			},
			[]string{"backup", "delete", relative + "-20270101T000000.000Z", "--exported", "--yes"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, "third")
			r.touch("tamp/stamps/" + relative + "/parted") // Nothing says where it comes from.
			claim.leave(r)
			r.startOriginals()
			r.awaitChain()
			r.tamp("config", "set", "--delete-delay", "1ms", "--ship-every", "200ms")
			// No backup of the cluster's own is left to hold anything, and one table loses all its rows.
			r.await("the backups to be deleted", func() bool {
				own := slices.DeleteFunc(lines[listed](r, "backup", "list"), func(b listed) bool { return strings.HasPrefix(b.ID, relative) })
				for _, b := range own {
					_, _ = r.run("", "backup", "delete", b.ID, "--exported", "--yes") // It may be ending already.
				}
				return len(own) == 0
			})
			r.tamp("table", "drop-windows", "events", "--no-partition", "--yes")
			files := r.Tables["events"].paths()
			r.awaitShards("the garbage to be judged", func(s *tampv1.ShardStatus) bool {
				return s.GetShard() != 3 || s.GetBackupFiles() == 0 && s.GetGarbageFiles() == s.GetHeldFiles()
			})
			if left := r.count(files); left != len(files) {
				t.Fatalf("%d of %d files are left", left, len(files))
			}
			r.tamp(claim.end...)
			r.await("the files to go", func() bool { return r.count(files) == 0 })
			if exported := r.Tables["exported"].paths(); r.count(exported) != len(exported) {
				t.Error("the exported table has lost files")
			}
		})
	}
}

func hashOf(name string) string { return fmt.Sprintf("%016x", xxhash.Sum64String(name)) }

func TestAnUpgradeOutlastsCrashesAndAStoreThatIsDown(t *testing.T) {
	r := open(t, "third-half-finished")
	store := r.children.Processes()[0]
	store.Pause()
	r.startOriginals()
	for i := range 9 { // The first of these fall in the replay and the conversion.
		time.Sleep(time.Duration(i*i) * 20 * time.Millisecond)
		must(t, r.nodes[i%3].Restart(r.ctx))
	}
	r.awaitWarning("until the earlier release's records there have been read")
	r.awaitWarning("no table is served until the store has been read")
	if _, err := r.run("", "table", "create", "early", "--timeout", "1s"); err == nil {
		t.Error("folders that may be old copies made a table before they had read the store")
	}
	store.Resume()
	r.tamp("table", "create", "new")
	for i := 0; len(r.paths("tamp/chain/")) == 0; i++ {
		time.Sleep(4 * time.Second)
		must(t, r.nodes[i%3].Restart(r.ctx))
	}
	r.awaitChain()
	r.wantTables(r.Tables)
	r.wantCredentials()
	if !r.listed(r.Backups["exported"].ID).Exported || strings.Contains(r.tamp("status"), "differ") {
		t.Errorf("status says:\n%s%s", r.tamp("status"), r.tamp("backup", "list"))
	}
}
