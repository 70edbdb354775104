package disaster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoMemberAcknowledgesARevocationInAnEmptyStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 4, Shards: 2})
	r.write(r.createTable(tableIn(1)), 1, 1)
	r.createCredential("leaked")
	r.tamp("backup", "create")
	r.store.down.Store(true)
	right := r.store.contents("tamp/")
	r.store.rollBack(nil)
	r.store.down.Store(false)
	errs := make(chan error, len(r.Nodes))
	for _, address := range r.addresses {
		node := servertest.Dial(t, address)
		go func() {
			_, err := node.RevokeCredential(r.ctx, &tampv1.RevokeCredentialRequest{Name: "leaked"})
			errs <- err
		}()
	}
	for range r.Nodes {
		if err := <-errs; !strings.Contains(fmt.Sprint(err), "repeat it") {
			t.Errorf("the revocation gave %v", err)
		}
	}
	r.store.rollBack(right)
	r.tamp("credential", "revoke", "leaked")
	r.returnTo(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.wantCredential("leaked", "revoked")
}

func TestAStoreThatIsEmptyForAWhileCostsNothing(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	id := r.tamp("backup", "create")
	r.store.down.Store(true)
	right := r.store.contents("tamp/")
	r.store.rollBack(nil)
	r.store.down.Store(false)
	r.awaitTrouble("lacks files")
	r.wantFailure("--allow-missing", takeover()...)
	r.store.rollBack(right)
	r.wantDeleting(r.store)
	r.wantRows("t", 2)
	r.wantRows("t", 2, "--backup", id)
}

// rollBackPastAMerge leaves the table with an output that the store has lost, and returns the inputs, which are back.
func (r *rig) rollBackPastAMerge() (inputs []string) {
	// Only without its store lease does a cluster take changes to tables in such a store.
	r.tamp("config", "set", "--store-lease", "off", "--accept-data-loss")
	r.createTables(2)
	r.write("t0", 1, 2)
	r.write("t1", 1, 1)
	r.awaitShipped()
	inputs, earlier := r.liveFiles("t0"), r.store.contents("tamp/")
	r.tamp("pause", "t0", "--deleting")
	r.merge("t0")
	r.awaitShipped()
	r.store.rollBack(earlier)
	r.tamp("resume", "t0", "--deleting")
	r.awaitTrouble("lacks files")
	time.Sleep(aWhile)
	r.store.wantFiles(inputs)
	return inputs
}

func TestARolledBackStoreIsRestoredFrom(t *testing.T) {
	r := start(t, oneNode)
	r.rollBackPastAMerge()
	r.returnTo(nil)
	// The cluster may have written a link since the rollback, which shows that some are missing.
	if _, err := r.run("", r.restore("latest", r.store)...); strings.Contains(fmt.Sprint(err), "has later links that need it") {
		r.tamp(r.restore("latest", r.store, "--give-up-commits")...)
	} else {
		must(t, err)
	}
	r.wantRows("t0", 2)
	r.wantDeleting(r.store)
}

func TestGivingUpWhatARollbackTookKeepsWhatCameBack(t *testing.T) {
	r := start(t, oneNode)
	inputs := r.rollBackPastAMerge()
	r.write("t1", 2, 2)
	r.wantFailure("--allow-missing", takeover()...)
	r.tamp(takeover("--allow-missing")...)
	r.tamp("resume", "--all", "--deleting")
	r.tamp("pause", "t0", "--merging")
	r.wantDeleting(r.store)
	r.wantRows("t1", 2)
	r.store.wantFiles(inputs) // They are the only copy of their rows.
}

func TestARollbackThatTakesOnlyLinksIsMendedWithNoOperator(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.createCredential("leaked")
	r.awaitShipped()
	earlier := r.store.contents("tamp/")
	r.export("t")
	r.tamp("credential", "revoke", "leaked")
	r.store.rollBack(earlier)
	r.tamp("backup", "create")
	r.returnTo(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.wantCredential("leaked", "revoked")
	r.wantRefusedPut("was exported", "t", 2)
}
