package parquet_test

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestKnownBugStoredTextThatIsNotUTF8IsMergedWithSoundRows(t *testing.T) {
	tb := gaugeTable(false)
	tb.rewrite = nil
	tb.mustIngest(t, fileOf(t, gauge{Host: "sound"}), fileOf(t, gauge{Host: "caf\xe9"}))
	if tb.scanStrictly(t) == nil {
		t.Error("a check of the contents found nothing")
	}
	var wrong error
	if _, err := tb.tryMerge(tb.runs); err == nil {
		wrong = errors.New("the sound row is now in a file that DuckDB and polars refuse")
	}
	known.Bug(t, wrong)
}
