package disaster

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARestoreThatHasYetToReadItsStateAnswersNothingFromTheEmptyOne(t *testing.T) {
	r := start(t, oneNode)
	id := r.tamp("backup", "create")
	spare := r.spare()
	node := servertest.Dial(t, spare.addresses[0])
	_, err := node.Init(r.ctx, &tampv1.InitRequest{Id: 1, Genesis: &tampv1.Genesis{
		ClusterId: 7, Incarnation: 1, Shards: 1, Replicas: 1, Level: wire.ReleaseLevel, RestoredFrom: id, AcceptDataLoss: true,
		Settings: &tampv1.Settings{Store: r.store.location()}, Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: spare.addresses[0]}},
	}})
	must(t, err)
	spare.awaitPhase(chainstate.AwaitingTakeover)
	for what, ask := range map[string]func() (any, error){
		"the backups":  func() (any, error) { return node.ListHeldBackups(r.ctx, &tampv1.ListHeldBackupsRequest{}) },
		"the settings": func() (any, error) { return node.Status(r.ctx, &tampv1.StatusRequest{CurrentSettings: true}) },
	} {
		spare.await(what, func() bool {
			answer, err := ask()
			if status.Code(err) == codes.Unavailable {
				return false
			}
			if !strings.Contains(status.Convert(err).Message(), "must first take over") {
				t.Errorf("%s are %v, with error %v", what, answer, err)
			}
			return true
		})
	}
}

func TestARestoreAsksForTheSavedEncryptionFromItsFirstWrite(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("config", "set", "--store-encryption", "AES256")
	r.awaitShipped()
	r.takeDisks()
	spare := r.spare()
	r.store.watch(func(req *http.Request) bool {
		if req.Method == http.MethodPut && req.Header.Get("X-Amz-Server-Side-Encryption") == "" {
			t.Errorf("%s asks for none", req.URL.Path)
		}
		return false
	})
	spare.tamp(spare.restore("latest", r.store)...)
}
