package parquet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var errRefused = errors.New("refused")

type slowPuts struct {
	worker.Store
	refused string
}

func (s slowPuts) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	if time.Sleep(time.Second); path == s.refused {
		return errRefused
	}
	return s.Store.Put(ctx, path, body, size)
}

func TestSmallFilesUploadTogetherAndNoFailureIsMissed(t *testing.T) {
	type row struct {
		K int64 `parquet:"k"`
	}
	var files [][]byte
	for k := range int64(100) {
		files = append(files, fileWith(t, []row{{k}}))
	}
	for _, refused := range []string{"", "3.parquet", "99.parquet"} {
		synctest.Test(t, func(t *testing.T) {
			tb, began := newTable("k"), time.Now()
			w, err := parquet.NewWriter(tb.spec, worker.NewTask(&tampv1.Lease{Table: tb.spec}, slowPuts{tb.store, refused}, nil))
			if err != nil {
				t.Fatal(err)
			}
			wait := w.UploadInBackground(t.Context())
			err = w.Admit(t.Context(), bytes.NewReader(files[0]), int64(len(files[0])))
			for i := 0; i < len(files) && err == nil; i++ {
				var runs []*tampv1.Run
				runs, err = w.Upload(t.Context(), fmt.Sprint(i), bytes.NewReader(files[i]), int64(len(files[i])))
				tb.runs = append(tb.runs, runs...)
			}
			if err = errors.Join(err, wait()); errors.Is(err, errRefused) != (refused != "") || time.Since(began) > 2*time.Second {
				t.Fatalf("with %q refused, the uploads took %v and gave %v", refused, time.Since(began), err)
			}
			for k := 0; k < len(files) && refused == ""; k++ {
				if rows := rowsOf[row](t, tb.store.Object(tb.runs[k].Files[0].Path)); len(rows) != 1 || rows[0].K != int64(k) {
					t.Fatalf("file %d has %v", k, rows)
				}
			}
		})
	}
}
