package disaster

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestAnOverrideWaitsForAMemberThatIsStillStarting(t *testing.T) {
	r := start(t, threeNodes)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	for i, folder := range r.takeDisks()[:2] {
		must(t, os.Rename(folder, r.Nodes[i].DataDir))
	}
	must(t, r.Nodes[1].Start(r.ctx))
	r.Nodes[1].Pause()
	must(t, r.Nodes[0].Start(r.ctx))
	override := []string{"node", "override", r.Nodes[0].Address}
	r.await("the first member to wait", func() bool {
		_, err := r.run("", override...)
		return strings.Contains(err.Error(), "add --accept-data-loss")
	})
	ended := r.inBackground(append(override, "--accept-data-loss")...)
	time.Sleep(time.Second / 2)
	r.Nodes[1].Resume()
	must(t, ended())
	r.wantRows("t", 1)
}
