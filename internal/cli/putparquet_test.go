package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pq "github.com/parquet-go/parquet-go"
)

func TestParquetFilesAreConvertedTogetherUntilOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &putCmd{}
		for range 3 * conversionsAtOnce {
			c.Files = append(c.Files, os.DevNull)
		}
		var ended atomic.Int32
		err := c.eachParquet(conversionsAtOnce, func(i int, _ io.ReaderAt, _ int64) error {
			defer ended.Add(1)
			time.Sleep(time.Hour / time.Duration(1+i))
			return errors.New("file " + strconv.Itoa(i))
		})
		if err == nil || !strings.HasSuffix(err.Error(), "file 0") || ended.Load() != conversionsAtOnce {
			t.Errorf("%d files ended, with %v", ended.Load(), err)
		}
	})
}

func TestTheLastParquetFileWinsThoughTheFirstTakesLonger(t *testing.T) {
	type row struct {
		Key  int `parquet:"key"`
		File int `parquet:"file"`
	}
	r, args := duringPut(t, nil), []string{"put", "p"}
	for file, count := range []int{100_000, 1, 1, 1, 1, 1} {
		rows := make([]row, count)
		for key := range rows {
			rows[key] = row{key, file}
		}
		name := filepath.Join(t.TempDir(), "rows.parquet")
		if err := pq.WriteFile(name, rows); err != nil {
			t.Fatal(err)
		}
		args = append(args, name)
	}
	r.expect("", "", "table", "create", "p", "--format", "parquet", "--format-options", `{"sort_by": ["key"]}`, "--newest-wins")
	r.expect("Committed", "", args...)
	r.expect(`"file":5`, "", "scan", "p", "--key", "0")
}
