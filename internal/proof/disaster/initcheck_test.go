package disaster

import (
	"net/http"
	"testing"
)

func TestInitMakesNoClusterIfItsCheckOfTheStoreFails(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	node := operator{t: t, ctx: t.Context()}.spare()
	init := s.alone("init", node.addresses[0])
	node.wantFailure("NoSuchBucket", append(init, "--bucket", "absent")...)
	s.watch(func(req *http.Request) bool { return req.URL.Query().Has("start-after") })
	node.wantFailure("the check of the store failed", init...)
	s.unblock()
	node.tamp(init...)
}
