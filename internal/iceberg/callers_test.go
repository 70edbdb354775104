package iceberg_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestANewCredentialIsServedOnceEveryMemberHasBeenReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	r.wants(http.StatusOK, "", "")
	nightly := client.NewSecret()
	r.check(r.admin.CreateCredential(t.Context(), "nightly", tampv1.Role_ROLE_READER, nightly))
	spare, err := r.AddSpare()
	r.check(err)
	r.check(spare.Start(t.Context()))
	_, err = r.admin.AddNodes(t.Context(), spare.Address)
	r.check(err)
	_, err = r.admin.RemoveNodes(t.Context(), r.Nodes[0].Name)
	r.check(err)
	for deadline := time.Now().Add(2 * time.Minute); !slices.Equal(r.admin.Addresses(), []string{spare.Address}); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the members are still %v", r.admin.Addresses())
		}
	}
	r.Nodes[0].Kill()
	r.wants(http.StatusOK, "", "")
	r.token = nightly
	r.wants(http.StatusOK, "", "")
}
