package disaster

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func everyRequest(*http.Request) bool { return true }

func linksAndClaims(req *http.Request) bool {
	return req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/chain/")
}

// awaitFirstLooksRefusal fails if a table is described meanwhile.
func (r *rig) awaitFirstLooksRefusal(table string) {
	node := servertest.Dial(r.t, r.addresses[0])
	r.await("the refusal", func() bool {
		got, err := node.GetTable(r.ctx, &tampv1.GetTableRequest{Table: table})
		if err == nil {
			r.t.Fatalf("before it has read the store, the cluster says %v", got)
		}
		return strings.Contains(err.Error(), "must first read its store")
	})
}

func TestOldDisksListNothingAndVouchForNobodyWhileTheStoreIsSilent(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	r.createCredential("leaked")
	old := r.restart()
	r.write("t", 2, 2)
	r.tamp("credential", "revoke", "leaked")
	r.awaitShipped()
	r.store.watch(everyRequest)
	r.returnTo(old)
	r.awaitFirstLooksRefusal("t")
	if list, err := servertest.Dial(t, r.addresses[0]).ListCredentials(r.ctx, &tampv1.ListCredentialsRequest{}); err == nil && !list.GetLost() {
		t.Errorf("the cluster vouches for %v", list)
	}
	r.store.unblock()
	r.awaitPhase(chainstate.Lost, chainstate.Halted)
	r.tamp(takeover()...)
	r.wantRows("t", 2)
}

func TestAClusterWhoseStoreWentWithThePowerMovesToACopy(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	folders, copied := r.takeDisks(), r.store.copy()
	r.store.watch(everyRequest)
	r.boot(folders)
	r.awaitFirstLooksRefusal("t")
	r.tamp(copied.move("--old-store-gone")...)
	r.write("t", 3, 3)
	r.wantRows("t", 3)
}

func TestNoListingTellsASequenceThatIsInDoubt(t *testing.T) {
	r := start(t, oneNode)
	r.createTable("t")
	r.awaitShipped()
	r.store.watch(linksAndClaims)
	r.write("t", 1, 1)
	r.boot(r.takeDisks())
	r.wantRows("t", 1)
	listing, err := servertest.Dial(t, r.addresses[0]).ListFiles(r.ctx, &tampv1.ListFilesRequest{Table: "t", Sequences: true})
	must(t, err)
	if part, err := listing.Recv(); err == nil || !strings.Contains(err.Error(), "no sequence is given") {
		t.Errorf("the listing has the sequences %v; error %v", part.GetSequences(), err)
	}
}

func TestOldDisksTellNoSettingsWhileTheStoreIsSilent(t *testing.T) {
	r := start(t, oneNode)
	r.createTable("t")
	old := r.restart()
	r.tamp("config", "set", "--backups-kept", "77")
	r.awaitShipped()
	r.store.watch(everyRequest)
	r.returnTo(old)
	r.awaitFirstLooksRefusal("t")
	node := servertest.Dial(t, r.addresses[0])
	r.await("the refusal of the settings", func() bool {
		status, err := node.Status(r.ctx, &tampv1.StatusRequest{CurrentSettings: true})
		if err == nil {
			t.Fatalf("the current settings are %v", status.GetSettings())
		}
		return strings.Contains(err.Error(), "must first read its store")
	})
	r.wantFailure("", "config", "show", "--timeout", "1s")
}
