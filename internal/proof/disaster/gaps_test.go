package disaster

import (
	"fmt"
	"testing"
)

func TestARestoreThatWouldStopAtAMissingLinkNeedsConsent(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.awaitLinks(4)
	r.takeDisks()
	r.boot(nil)
	links := r.store.paths(fmt.Sprintf("tamp/chain/%016x/0/", r.Genesis.ClusterId))
	r.store.remove(links[len(links)-2])
	r.wantFailure("lacks "+links[len(links)-2]+", and has later links", r.restore("latest", r.store)...)
	r.wantFailure("add --give-up-commits", r.restore("latest", r.store, "--allow-missing")...)
	r.tamp(r.restore("latest", r.store, "--give-up-commits")...)
	r.wantRows("t", 1)
}
