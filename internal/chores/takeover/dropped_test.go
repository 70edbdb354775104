package takeover_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARecoveryPausesDeletingInADroppedTable(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]func(*estate, func() onebox.Table) (point string){
		"dropped before it": func(e *estate, fill func() onebox.Table) string {
			fill().Drop()
			return e.latest()
		},
		"dropped by it": func(e *estate, fill func() onebox.Table) string {
			before := e.backUp()
			e.dropRows(fill())
			return before.String()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEstateWith(t, &tampv1.Settings{DeleteDelayMs: 60_000}, func(e *estate) {
				var files []string
				point := drop(e, func() onebox.Table {
					table := e.Create("later")
					files = table.Ingest(2)
					return table
				})
				time.Sleep(aMoment)
				must(e.T, e.restore(point))
				time.Sleep(3 * time.Minute)
				e.WantFiles(true, files...)

				namesake := e.Create("later")
				namesake.PauseDeleting(true)
				namesake.ResumeDropped()
				time.Sleep(3 * time.Minute)
				if e.WantFiles(false, files...); !namesake.Info().GetDeletingPaused() {
					e.T.Error("the new table of that name was resumed too")
				}
			})
		})
	}
}
