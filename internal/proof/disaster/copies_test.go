package disaster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rehearse stops the cluster, and starts one on copies of its folders. It returns the originals.
func (r *rig) rehearse() disks {
	r.t.Helper()
	r.awaitShipped()
	originals := r.takeDisks()
	r.boot(r.copyOf(originals))
	r.awaitPhase(chainstate.Copy)
	return originals
}

// returnTo stops the cluster that runs, and starts another.
func (r *rig) returnTo(folders disks) (left disks) {
	r.t.Helper()
	left = r.takeDisks()
	r.boot(folders)
	return left
}

func TestACopyOfTheDataFoldersLeavesTheStoreAloneUntilATakeover(t *testing.T) {
	r := start(t, threeNodes)
	r.createTables(3)
	r.write("t0", 1, 2)
	r.write("t1", 1, 1)
	exported, chain := r.export("t1"), "tamp/chain/"
	originals := r.rehearse()
	files, links := r.store.files(), r.store.paths(chain)
	if said := r.tamp("status"); !strings.Contains(said, "The data folders are copies") {
		t.Errorf("status says:\n%s", said)
	}
	r.merge("t0")
	r.wantFailure("the data folders are copies", "backup", "create")
	r.tamp("pause", "t2", "--merging", "--deleting")
	r.wantFailure("the data folders are copies", "export", "t2")
	r.wantFailure("the data folders are copies", "resume", "t1", "--deleting", "--exported")
	r.wantFailure("--accept-data-loss", "takeover")
	r.boot(r.takeDisks()) // A reboot makes it no original.
	time.Sleep(aWhile)
	r.awaitPhase(chainstate.Copy)
	r.store.wantFiles(slices.Concat(files, exported))
	if now := r.store.paths(chain); !slices.Equal(links, now) {
		t.Errorf("the chain was %v, and is %v", links, now)
	}

	// The original has noticed nothing. Once it is gone, the copy takes over, and has what the original did meanwhile.
	copies := r.returnTo(originals)
	r.wantRefusedPut("was exported", "t1", 2)
	r.write("t2", 1, 1)
	r.tamp("backup", "create")
	r.returnTo(copies)
	r.awaitPhase(chainstate.Lost, chainstate.Halted)
	r.tamp(takeover()...)
	r.wantRows("t0", 2)
	r.wantRefusedPut("was exported", "t1", 2)
	r.wantRows("t2", 1)
	r.wantDeleting(r.store)
}

func TestACopyThatTakesOverKeepsWhatItHasCommitted(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.rehearse()
	r.write("t", 2, 2)
	r.tamp(takeover()...)
	r.wantRows("t", 2)
	r.tamp("export", "t")
	if said := r.tamp(takeover()...); !strings.Contains(said, "No shard") {
		t.Errorf("a repeat said %q", said)
	}
	r.awaitMarked()
	r.restart() // It is an original now.
	r.tamp(r.store.alias().move("--allow-missing")...)
}

// awaitMarked waits until no member takes its folder for a copy any more.
func (r *rig) awaitMarked() {
	r.await("the folders to count as originals", func() bool {
		return !slices.ContainsFunc(r.Addresses(), func(address string) bool {
			status, err := r.Client.NodeStatus(r.ctx, address)
			return err != nil || status.GetCopiedFolder()
		})
	})
}

func TestTheShardsThatAnEmptyMemberLeadsInACopyWaitForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 12})
	r.awaitShipped()
	r.boot(r.copyOf(r.takeDisks()[:2]))
	r.awaitPhase(chainstate.Copy)
	r.tamp(takeover()...)
	r.tamp("backup", "create")
}

func TestACopyOfOneShardsMembersWaitsForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 3})
	r.awaitShipped()
	must(t, os.Rename(r.copyOf(r.takeDisks())[0], r.Nodes[0].DataDir))
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitPhase(chainstate.Copy)
}

func TestOneMembersCopyIsOnlyAMove(t *testing.T) {
	r := start(t, threeNodes)
	r.awaitShipped()
	own := r.takeDisks()
	r.boot(slices.Concat(r.copyOf(own[:1]), own[1:]))
	r.tamp("backup", "create")
	r.awaitMarked()
}

func TestAMemberThatStartsLateDoesNotStopACopyThatHasTakenOver(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 2})
	r.rehearse()
	must(t, r.Nodes[2].Stop())
	r.tamp(takeover()...)
	r.tamp("backup", "create")
	must(t, r.Nodes[2].Start(r.ctx))
	r.awaitMarked()
	r.tamp("backup", "create")
}

func TestACopyIsNotReleasedByAMove(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.tamp("pause", "t", "--merging", "--deleting")
	r.awaitShipped()
	originals, alias, other := r.takeDisks(), r.store.alias(), r.store.copy()
	unchanged, otherUnchanged := r.store.unchanged(), other.unchanged()
	for _, first := range [][]string{alias.move(), alias.move("--allow-missing", "--old-store-gone"), {"export", "t"}} {
		// It has only just started, and may have yet to find itself out.
		r.boot(r.copyOf(originals))
		r.wantFailure("the data folders are copies", first...)
		r.takeDisks()
	}
	r.boot(r.copyOf(originals))
	r.awaitPhase(chainstate.Copy)
	for _, to := range []*store{alias, other} {
		r.wantFailure("the data folders are copies", to.move()...)
		r.wantFailure("the data folders are copies", to.move("--allow-missing", "--old-store-gone")...)
	}
	r.tamp(r.store.move("--allow-missing", "--store-region", "us-east-1")...)
	r.wantFailure("the data folders are copies", "backup", "create")
	unchanged()
	otherUnchanged()
}

// beginTakeover logs one that cannot end until the store is unblocked.
func (r *rig) beginTakeover() {
	r.store.blockChain()
	impatient := r.operator
	var giveUp context.CancelFunc
	impatient.ctx, giveUp = context.WithCancel(r.ctx)
	ended := impatient.inBackground(takeover()...)
	for _, address := range r.addresses {
		operator{r.t, r.ctx, []string{address}, nil}.awaitPhase(chainstate.Arriving)
	}
	giveUp()
	if ended() == nil {
		r.t.Fatal("the takeover ended")
	}
}

// Shard 1's folder is copied before a takeover, and shard 0's after.
func TestACopyInheritsNoTakeover(t *testing.T) {
	r := start(t, local.Config{Nodes: 2, Replicas: 1, Shards: 2})
	r.write(r.createTable(tableIn(1)), 1, 1)
	r.rehearse()
	first := r.takeDisks()
	early := r.copyOf(first)
	r.boot(first)
	must(t, r.WaitReady(r.ctx))
	r.beginTakeover()
	late := r.copyOf(r.takeDisks())
	r.store.unblock()
	unchanged := r.store.unchanged()
	r.boot(disks{late[0], early[1]})
	r.awaitPhase(chainstate.Copy)
	time.Sleep(aWhile)
	unchanged()
	r.tamp(takeover()...)
	r.tamp("backup", "create")
}

func TestATakeoverEndsByItselfAfterAReboot(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.rehearse()
	r.awaitMarked()
	r.beginTakeover()
	own := r.takeDisks()
	r.store.unblock()
	r.boot(own)
	r.wantDeleting(r.store)
}

func TestACopyTakesOverInACopyOfTheBucketWhenItsStoreIsGone(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]local.Config{"alone": oneNode, "no member has every shard": {Nodes: 3, Replicas: 1, Shards: 3}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, config)
			r.write(r.createTable("t"), 1, 1)
			r.awaitShipped()
			copies, other := r.copyOf(r.takeDisks()), r.store.copy()
			r.store.down.Store(true)
			r.boot(copies)
			must(t, r.WaitReady(r.ctx))
			r.wantFailure("cannot look in", takeover()...)
			r.wantFailure("may have later commits", takeover("--moved-to", other.endpoint)...)
			r.tamp(takeover("--moved-to", other.endpoint, "--old-store-gone")...)
			r.write("t", 2, 2)
			r.wantDeleting(other)
			r.wantRows("t", 2)
		})
	}
}

// beside runs a node on a folder of its own, at another address. Clients would find the original by its list of members.
func (r *rig) beside(folder string) tampv1.TampClient {
	twin := servertest.Run(r.t, server.Config{Node: node.Config{DataDir: folder}})
	twin.TampClient = servertest.Dial(r.t, twin.Address)
	twin.Await(r.t, "the twin to start", (*tampv1.NodeStatus).GetReady)
	return twin
}

func TestNeitherACopyNorAnImageTakesARunningOriginalsStore(t *testing.T) {
	r := start(t, atEase(oneNode))
	r.write(r.createTable("t"), 1, 2)
	files := r.store.files()
	earlier := r.restart()
	for _, twin := range []tampv1.TampClient{r.beside(r.copyOf(earlier)[0]), r.beside(earlier[0])} {
		_, _ = twin.DropTable(r.ctx, &tampv1.DropTableRequest{Table: "t", Id: r.tableID("t")}) // It may have lost already.
		if _, err := twin.Takeover(r.ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true}); !strings.Contains(fmt.Sprint(err), "still running") {
			t.Errorf("the takeover gave %v", err)
		}
	}
	r.tamp("config", "set", "--backups-kept", "1")
	r.wantDeleting(r.store)
	r.store.wantFiles(files)
	r.wantRows("t", 2)
}

func (r *rig) tableID(name string) uint64 {
	table, err := r.Client.GetTable(r.ctx, name)
	must(r.t, err)
	return table.Id
}

var epochBackup = regexp.MustCompile(`(?m)^(\S+) .* from a cold start`)

func TestAnImageOfAStoppedClustersDisksDeletesNoneOfItsFiles(t *testing.T) {
	r := start(t, oneNode)
	r.createTables(2)
	r.write("t0", 1, 2)
	r.write("t1", 1, 2)
	r.awaitShipped()
	originals, files := r.takeDisks(), r.store.files()
	r.boot(r.imageOf(originals))
	r.tamp("table", "drop", "t1", "--yes")
	r.merge("t0")
	r.wantDeleting(r.store)
	r.returnTo(originals)
	r.store.wantFiles(files)

	r.awaitPhase(chainstate.Lost)
	for _, follow := range []bool{false, true} {
		_, err := r.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: "t0", Follow: follow})
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), "another copy of it") {
			t.Errorf("the listing gave %v", err)
		}
	}
	r.wantFailure("has lost its store", "verify")
	r.tamp(takeover()...)
	r.wantRows("t0", 2)
	r.tamp("table", "restore", "t1", "--backup", epochBackup.FindStringSubmatch(r.tamp("backup", "list"))[1])
	r.wantRows("t1", 2)
}

func TestAClusterThatHasLostRefusesListingsWithoutAskingTheStore(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.returnTo(r.restart())
	r.awaitPhase(chainstate.Lost)
	r.store.watch(func(req *http.Request) bool {
		<-req.Context().Done()
		return true
	})
	r.wantFailure("has lost its store", "files", "t", "--timeout", "10s")
	r.takeDisks() // That ends its requests.
}

func TestARehearsalInItsOwnBucketNeverGetsBackToItsOriginals(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	originals := r.rehearse()
	own, third, unchanged := r.store.copy(), newStore(t), r.store.unchanged()
	r.tamp(takeover("--moved-to", own.endpoint)...)
	r.merge("t")
	r.wantDeleting(own)
	unchanged()
	r.awaitMarked()
	rehearsal := r.returnTo(originals)

	// The original goes on, and is not let into the rehearsal's bucket.
	r.tamp("backup", "create")
	r.restart() // Its turn is now the higher one.
	own.put(r.store.contents("tamp/"))
	for _, flags := range [][]string{nil, {"--allow-missing", "--old-store-gone"}} {
		r.wantFailure("a copy of this cluster", own.move(flags...)...)
	}
	moved := r.store.copy()
	r.tamp(moved.move()...)
	r.tamp("backup", "create")
	originals = r.returnTo(rehearsal)

	// Nor is the rehearsal let into either of the original's, by any address, from a store that is empty or down, or through a third.
	files := r.store.files()
	wantToStayOut := func() {
		t.Helper()
		for _, to := range []*store{r.store, r.store.alias(), moved} {
			for _, flags := range [][]string{{"--old-store-gone"}, {"--old-store-gone", "--allow-missing"}} {
				if _, err := r.run("", to.move(flags...)...); !strings.Contains(fmt.Sprint(err), "a copy of this cluster") || strings.Contains(err.Error(), "--allow-missing") {
					t.Fatalf("a move with %v gave %v", flags, err)
				}
			}
		}
	}
	own.rollBack(nil)
	must(t, r.WaitReady(r.ctx))
	wantToStayOut()
	own.down.Store(true)
	wantToStayOut()
	r.tamp(third.move("--old-store-gone", "--allow-missing")...)
	wantToStayOut()
	r.store.wantFiles(files)
	r.returnTo(originals)
	r.wantRows("t", 2)
	r.wantDeleting(moved)
}

// Rule 1 cannot tell that the original lives, and the rehearsal has no backup left that has the original's tables.
func TestARehearsalDoesNotGetBackThoughItsOriginalHasWrittenNoLink(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"takeover", "override", "restore"} {
		t.Run(how, func(t *testing.T) {
			r := start(t, threeNodes)
			r.write(r.createTable("t"), 1, 2)
			r.awaitShipped()
			originals := r.takeDisks()
			own, unchanged := r.store.copy(), r.store.unchanged()
			switch how {
			case "takeover":
				r.boot(r.copyOf(originals))
				r.awaitPhase(chainstate.Copy)
				r.tamp(takeover("--moved-to", own.endpoint)...)
			case "override":
				r.boot(r.copyOf(originals[:1]))
				must(t, r.override("--moved-to", own.endpoint))
			default:
				r.boot(nil)
				r.tamp(r.restore("latest", own)...)
			}
			r.tamp("resume", "--all", "--deleting")
			r.tamp("table", "drop", "t", "--yes")
			r.turnOver()
			wantToStayOut := func() {
				t.Helper()
				for _, to := range []*store{r.store, r.store.alias()} {
					r.wantFailure("a copy of this cluster", to.move("--allow-missing")...)
					r.wantFailure("a copy of this cluster", to.move("--allow-missing", "--old-store-gone")...)
				}
			}
			wantToStayOut()

			// Neither a third store nor another takeover makes it forget.
			third := own.copy()
			r.tamp(third.move()...)
			r.returnTo(nil)
			r.tamp(r.restore("latest", third)...)
			wantToStayOut()
			unchanged()
			r.returnTo(originals)
			r.wantRows("t", 2)
			r.wantDeleting(r.store)
		})
	}
}

func TestAClusterThatWentOnInACopyOfItsBucketMovesBackOnceThatIsCopied(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.rehearse()
	other := r.store.copy()
	r.tamp(takeover("--moved-to", other.endpoint)...)
	r.write("t", 2, 2)
	r.tamp("backup", "create")
	r.store.put(other.contents("tamp/"))
	r.tamp(r.store.move()...)
	other.down.Store(true)
	r.wantRows("t", 2)
}

func TestAStaleCopyDoesNotFollowItsOriginalToAnotherStore(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	stale, other := r.restart(), r.store.copy()
	r.tamp(other.move()...)
	r.takeDisks()
	unchanged := other.unchanged()
	r.store.rollBack(nil)
	r.boot(stale)
	for _, flags := range [][]string{{"--old-store-gone"}, {"--old-store-gone", "--allow-missing"}} {
		r.wantFailure("a copy of this cluster", other.move(flags...)...)
	}
	unchanged()
}

func TestARehearsedOverridesBucketDoesNotBlockItsOriginalsRestore(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.boot(r.copyOf(r.takeDisks()[:1]))
	own, unchanged := r.store.copy(), r.store.unchanged()
	must(t, r.override("--moved-to", own.endpoint))
	r.write("t", 2, 2)
	r.tamp(own.copy().move()...)
	unchanged()
	spare := r.spare()
	spare.tamp(spare.restore("latest", r.store)...)
	spare.wantRows("t", 1)
}

func TestAnOriginalTakesOverTheStoreThatARehearsalWonAndSealed(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	originals := r.rehearse()
	r.tamp(takeover()...)
	r.tamp(r.store.copy().move()...)
	r.returnTo(originals)
	r.awaitPhase(chainstate.Lost)
	r.wantFailure("--old-store-gone", takeover()...)
	r.tamp(takeover("--old-store-gone")...)
	r.write("t", 2, 2)
	r.wantRows("t", 2)
	r.wantDeleting(r.store)
}

func TestAClusterThatHasLostLetsInOnlyRoot(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2, TLS: true})
	admin := r.operator
	admin.login = r.Admin.Args()
	r.createTable("t")
	r.tamp("backup", "create")
	own := r.takeDisks()
	stale := r.imageOf(own)
	r.boot(own)
	r.createCredential("later")
	r.tamp("backup", "create")
	r.returnTo(stale)
	r.await("the loss", func() bool { said, _ := r.run("", "status"); return strings.Contains(said, "has lost") })
	r.await("the admin to be shut out", func() bool {
		_, err := admin.run("", "takeover", "--timeout", "2s")
		return !strings.Contains(fmt.Sprint(err), "--accept-data-loss")
	})
	r.tamp(takeover()...)
	r.wantCredential("later", "suspended")
	r.tamp("credential", "resume", "--all")
	r.await("the admin to be let in", func() bool { _, err := admin.run("", "table", "list", "--timeout", "2s"); return err == nil })
}

// The folders and the bucket were both copied to new machines, and this is no rehearsal.
func TestAStoreThatACopyHasLeftForGoodGetsItsNote(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.rehearse()
	r.tamp(takeover("--moved-to", r.store.copy().endpoint, "--old-store-gone")...)
	r.awaitNote(r.store)
	spare := r.spare()
	spare.wantFailure("has moved", spare.restore("latest", r.store)...)
}
