package takeover

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAForecastKnowsTheFormatsThatARebuildMerges(t *testing.T) {
	var names []string
	for _, f := range builtin.Formats {
		names = append(names, f.Name())
	}
	if !slices.Equal(names, ancestry.MergeableFormats) {
		t.Errorf("the built-in formats are %q, and a forecast knows %q", names, ancestry.MergeableFormats)
	}
}

func TestAFullListOfLossesMakesRoomForATableThatCanBeRebuilt(t *testing.T) {
	check := &tampv1.StoreCheck{}
	for i := range maxListedTables {
		noteLoss(check, &tampv1.TableLoss{Table: fmt.Sprint(i), LostFiles: 1})
	}
	noteLoss(check, &tampv1.TableLoss{Table: "z", RebuildableFiles: 1})
	if !slices.ContainsFunc(check.Tables, func(loss *tampv1.TableLoss) bool { return loss.Table == "z" }) || check.UnlistedTables != 1 || check.Total.LostFiles != maxListedTables {
		t.Errorf("%d tables are unlisted, the total is %v, and z may be among them", check.UnlistedTables, check.Total)
	}
}

func TestAForecastPromisesNoSalvageThatCannotBe(t *testing.T) {
	runs := runstore.AppendPartial(nil, runstore.Place{}, []runstore.File{{Name: "0", Bytes: 1, Rows: 10}})
	plain, gone := &wire.Ingest{Runs: runs}, &wire.Ingest{Runs: runs}
	list := &wire.LostIngests{Spec: &tampv1.TableSpec{Name: "t"}, Ingests: []*wire.Ingest{plain, gone, {Runs: runs, Replaced: &tampv1.Cells{}}}}
	check := &tampv1.StoreCheck{}
	noteLeftOut(check, []*wire.LostIngests{list}, 5, func(in *wire.Ingest) bool { return in == gone })
	if got := check.Total; got.LeftOutIngests != 1 || got.UnsalvageableIngests != 7 || got.LeftOutRows != 30 {
		t.Errorf("the forecast is %v", got)
	}
}
