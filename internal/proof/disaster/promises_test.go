package disaster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// No file shows that this is the wrong store.
func TestAClusterWithNoFilesAcknowledgesNoRevocationInAnEmptyStore(t *testing.T) {
	r := start(t, oneNode)
	r.createCredential("leaked")
	r.tamp("backup", "create")
	r.store.rollBack(nil)
	_, err := servertest.Dial(t, r.addresses[0]).RevokeCredential(r.ctx, &tampv1.RevokeCredentialRequest{Name: "leaked"})
	if !strings.Contains(fmt.Sprint(err), "repeat it") {
		t.Errorf("the revocation gave %v", err)
	}
}

func TestAClusterWithoutItsStoreAcknowledgesNoRevocationAndEndsNoExport(t *testing.T) {
	t.Parallel()
	for _, phase := range []tampv1.ChainPhase{chainstate.Copy, chainstate.Lost} {
		t.Run(phase.String(), func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 1)
			r.createCredential("leaked")
			r.export("t")
			var originals disks
			if phase == chainstate.Copy {
				originals = r.rehearse()
			} else {
				originals = r.returnTo(r.restart())
				r.awaitPhase(phase)
			}
			unchanged, node := r.store.unchanged(), servertest.Dial(t, r.addresses[0])
			ctx, cancel := context.WithTimeout(r.ctx, 2*aWhile)
			defer cancel()
			_, exportErr := node.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Exported: new(false)})
			_, revokeErr := node.RevokeCredential(ctx, &tampv1.RevokeCredentialRequest{Name: "leaked"})
			if exportErr == nil || revokeErr == nil {
				t.Errorf("the end of the export gave %v, and the revocation %v", exportErr, revokeErr)
			}
			unchanged()
			r.returnTo(originals)
			r.wantRefusedPut("was exported", "t", 2)
		})
	}
}

func TestWhatIsPromisedInAMovesLastLookOutlastsACrashAndTheOldStore(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.createCredential("leaked")
	id := r.tamp("backup", "create")
	other := r.store.copy()
	looking, promised := make(chan struct{}), make(chan struct{})
	var once sync.Once
	other.watch(func(*http.Request) bool {
		if settings, _ := r.Client.Configure(r.ctx, nil); settings.GetStoreFence()%2 == 1 {
			once.Do(func() { close(looking); <-promised })
		}
		return false
	})
	moved := r.inBackground(other.move()...)
	<-looking
	r.tamp("export", "--backup", id)
	r.export("t")
	r.tamp("credential", "revoke", "leaked")
	r.store.blockChain()
	other.unblock()
	close(promised)
	r.awaitPhase(chainstate.Sealed)
	own := r.takeDisks()
	r.store.unblock()
	r.boot(own)
	must(t, moved())

	r.store.down.Store(true)
	r.returnTo(nil)
	r.tamp(r.restore("latest", other, "--old-credentials", "keep")...)
	r.wantCredential("leaked", "revoked")
	r.wantRefusedPut("was exported", "t", 2)
	r.wantFailure("--exported", "backup", "delete", id)
	r.wantRows("t", 1, "--backup", id)
}

func TestAMoveKeepsTheFilesOfAnExportedBackupThatIsMissing(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.awaitShipped()
	before, files := r.store.contents("tamp/"), r.store.files()
	id := r.tamp("backup", "create")
	r.tamp("export", "--backup", id)
	r.store.rollBack(before)
	r.tamp("table", "drop", "t", "--yes")
	r.turnOver()
	other := r.store.copy()
	other.remove(files[0])
	r.wantFailure(files[0], other.move()...)
	other.put(r.store.contents(files[0]))
	r.tamp(other.move()...)
	r.turnOver()
	r.wantDeleting(other)
	other.wantFiles(files)
	if listed := r.tamp("backup", "list"); !strings.Contains(listed, "missing, and holds its files") {
		t.Errorf("the backups are:\n%s", listed)
	}
	r.wantFailure("--exported", "backup", "delete", id, "--yes")
}

func TestARestoreBringsBackNoExportThatHasEnded(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	before := r.tamp("backup", "create")
	r.export("t")
	during := r.tamp("backup", "create")
	r.tamp("resume", "t", "--deleting", "--exported")
	for _, id := range []string{before, during} {
		r.returnTo(nil)
		r.tamp(r.restore(id, r.store)...)
		r.write("t", 2, 2)
	}
}

func TestABackupCannotExpireWhileATableIsRestoredFromItAcrossAMove(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	id := r.tamp("backup", "create")
	r.tamp("table", "drop", "t", "--yes")
	other := r.store.copy()
	copying, moved := make(chan struct{}), make(chan struct{})
	var once sync.Once
	r.store.watch(func(req *http.Request) bool {
		if req.Header.Get("X-Amz-Copy-Source") != "" {
			once.Do(func() { close(copying) })
			<-moved
		}
		return false
	})
	restore := []string{"table", "restore", "t", "--backup", id, "--as", "past"}
	restored := r.inBackground(restore...)
	<-copying
	r.tamp(other.move()...)
	r.turnOver()
	time.Sleep(aWhile)
	close(moved)
	if err := restored(); err != nil {
		t.Log(err) // The move has ended its lease.
		r.tamp(restore...)
	}
	r.store.down.Store(true)
	r.wantRows("past", 2)
	r.await("the backup to expire", func() bool { return !slices.Contains(r.backups(), id) })
}

// The cluster goes on from an earlier backup, so its catalog has never had the later one's files.
func TestAMoveIsRefusedWithoutTheFilesThatOnlyAnEarlierReleasesBackupNames(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	_, backups := s.recorded("third")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cluster, later := operator{t: t, ctx: ctx}.spare(), backups["plain"].ID
	cluster.tamp(cluster.restore(backups["exported"].ID, s, "--old-credentials", "revoke", "--ship-every", "200ms")...)
	cluster.awaitPhase(chainstate.Open)
	cluster.tamp("export", "--backup", later, "events")
	cluster.turnOver()
	live := cluster.liveFiles("events")
	onlyLater := slices.DeleteFunc(strings.Fields(cluster.tamp("files", "events", "--backup", later)), func(word string) bool {
		return !strings.HasPrefix(word, "tamp/") || slices.Contains(live, word)
	})[0]
	other := s.copy()
	other.remove(onlyLater)
	cluster.wantFailure(onlyLater, other.move()...)
	other.put(s.contents(onlyLater))
	cluster.tamp(other.move()...)
}

// A node lets in whom the list names, and nobody while it gets none.
func TestARestoreOfAnEarlierReleasesBackupVouchesForNobodyUntilItHasReadTheRevocations(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	_, backups := s.recorded("third")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var asked atomic.Bool
	s.watch(func(req *http.Request) bool {
		refused := strings.Contains(req.URL.RawQuery, "revocations")
		asked.CompareAndSwap(false, refused)
		return refused
	})
	cluster := operator{t: t, ctx: ctx}.spare()
	restored := cluster.inBackground(cluster.restore(backups["plain"].ID, s, "--old-credentials", "keep", "--ship-every", "200ms")...)
	cluster.await("a request for the revocations", asked.Load)
	node := servertest.Dial(t, cluster.addresses[0])
	if list, err := node.ListCredentials(ctx, &tampv1.ListCredentialsRequest{}); err == nil {
		t.Errorf("before the store has answered, the cluster vouches for %v", list)
	}
	s.unblock()
	must(t, restored())
	cluster.await("the revocations to be read", func() bool {
		_, err := node.ListCredentials(ctx, &tampv1.ListCredentialsRequest{})
		return err == nil
	})
}
