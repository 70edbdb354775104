//go:build interop

package dashboard_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestEveryWayToATableArrivesAndNothingIsClipped(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	for _, table := range []string{"events", "events-of-the-eastern-warehouse"} {
		create(t, n, table, "f")
		for window := range int64(60) {
			ingest(t, n, table, window, 9<<20, 9<<20, 9<<20, 9<<20)
		}
	}
	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#plots .reading", "runs")
	_, err := n.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "events", MergingPaused: new(true)})
	check(t, err)
	b.await("#events", "Merging is paused")
	b.await("#worst", "eastern", "paused")
	for part, width := range map[string]int{"worst": 1280, "events": 375} {
		b.resize(width)
		b.screenshot(part)
		if hidden := b.eval(`const box = document.querySelector(args[0]); return box.scrollWidth - box.clientWidth`, "#"+part+" .scroll"); hidden != "0" {
			t.Errorf("at %d px, %s px of the %s are hidden", width, hidden, part)
		}
	}

	if top := b.eval(`
		document.body.style.minHeight = "9000px";
		scrollTo(0, 900);
		location.hash = "table=events&cell=-5";
		await new Promise((resolve) => addEventListener("hashchange", resolve));
		return scrollY;`); top != "0" {
		t.Errorf("the table opens %s px down", top)
	}
	b.await("#picture", "with the most runs")

	b.eval(`location.hash = "table=events&cell=500"`)
	b.await("#picture", "none this far")
	b.act("#picture .heading a", "click", object{})
	b.await("#picture", " to 60")

	b.act("#search", "value", object{"text": "eastern" + enterKey})
	b.await("#table h1", "events-of-the-eastern-warehouse")
	b.wantClean()
}
