package parquet_test

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/worker"
)

func TestAMergeBringsNoNullToANestedIntegerThatPandasReadsExactly(t *testing.T) {
	t.Parallel()
	type span struct {
		ID *int64 `parquet:"id"`
	}
	type row struct {
		K     int64  `parquet:"k"`
		Spans []span `parquet:"spans,list"`
	}
	of := func(id int64) row { return row{Spans: []span{{&id}}} }
	large, null, empty := of(1<<53+1), row{Spans: []span{{}}}, row{}
	long := append(make([]row, 1<<17), large)
	long[0] = null
	const merges = -1
	for name, c := range map[string]struct {
		files [][]row
		stays int
	}{
		"a rare null":                  {[][]row{{large}, {null}, {large}}, 1},
		"a rare exact file":            {[][]row{{large, null}, {null}, {of(-1<<60 - 1)}}, 2},
		"both, far apart in one file":  {[][]row{{large}, long}, 1},
		"integers that floats hold":    {[][]row{{of(1 << 53), of(-1 << 63), of(-7)}, {null}}, merges},
		"files that it rounds already": {[][]row{{large, null}, {null, large}}, merges},
		"empty lists":                  {[][]row{{large}, {empty}}, merges},
	} {
		tb := newTable("k")
		for _, rows := range c.files {
			tb.mustPut(t, fileWith(t, rows))
		}
		_, err := tb.tryMerge(tb.runs)
		if c.stays == merges {
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		} else if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || !errors.Is(err, worker.ErrUnfit) || bad.Path != tb.runs[c.stays].Files[0].Path {
			t.Errorf("%s: got %v, want file %d to stay unmerged", name, err, c.stays)
		}
	}
}
