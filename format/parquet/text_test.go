package parquet_test

import (
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
)

// A reader reuses the memory of its texts, and what it knew of one must not pass to the next.
func TestTextThatIsNotUTF8IsFoundAfterSoundTextsInItsPlace(t *testing.T) {
	t.Parallel()
	type row struct {
		K     int64  `parquet:"k"`
		Coded string `parquet:"coded,dict"`
		Plain string `parquet:"plain,plain"`
	}
	for _, last := range []row{{Coded: "\xff"}, {Plain: "\xff"}} {
		rows := make([]row, 40_001)
		for i := range rows {
			rows[i] = row{int64(i), "a", "a"}
		}
		rows[40_000] = row{40_000, last.Coded, last.Plain}
		if err := newTable("k").put(fileWith(t, rows, pq.MaxRowsPerRowGroup(10_000))); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
			t.Errorf("%+v gave %v", last, err)
		}
	}
}
