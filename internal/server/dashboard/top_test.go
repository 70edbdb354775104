//go:build interop

package dashboard_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
)

func TestThePageRanksTheBusiestTables(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	create(t, n, markup("many"), "f")
	create(t, n, "large", "f")
	ingest(t, n, markup("many"), 0, 1, 1, 1)
	ingest(t, n, "large", 0, 4<<20)

	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#top tbody tr:first-child", markup("many"))
	b.await("#top", "2 active tables", "$5 a million PUTs")
	b.screenshot("top")
	b.act(`#top a[href="#top=bytes"]`, "click", object{})
	b.await("#top tbody tr:first-child", "large")
	b.wantClean()
}
