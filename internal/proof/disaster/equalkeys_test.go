package disaster

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

// A hotRow has the one key of its table, and a value that says when it came.
type hotRow struct {
	Key   string `parquet:"key"`
	Value string `parquet:"value"`
}

const hotBatches, rowsOfHotBatch = 9, 250

// mergeHotKey fills a table whose files end within its one key, and merges it. The inputs stay.
func (r *rig) mergeHotKey(table string, flags ...string) (files []string) {
	r.tamp(append([]string{"table", "create", table, "--append-only", "--target-file-size", "64KiB", "--full-run-size", "1GiB"}, flags...)...)
	r.tamp("pause", table, "--merging", "--deleting")
	for batch := range hotBatches {
		var rows []hotRow
		var lines strings.Builder
		for i := range rowsOfHotBatch {
			rows = append(rows, hotRow{"hot", fmt.Sprint("row", batch*rowsOfHotBatch+i, "-", rand.Text(), rand.Text(), rand.Text())})
			fmt.Fprintf(&lines, `{"key": "hot", "value": %q}`+"\n", rows[i].Value)
		}
		args := []string{"put", table}
		if len(flags) > 0 {
			args = append(args, filepath.Join(r.t.TempDir(), "0.parquet"))
			must(r.t, parquet.WriteFile(args[2], rows, parquet.Compression(&parquet.Zstd)))
		}
		_, err := r.run(lines.String(), args...)
		must(r.t, err)
	}
	r.tamp("resume", table, "--merging")
	r.tamp("table", "merge", table)
	r.await("merging", func() bool { return r.table(table).Runs == 1 && r.table(table).Jobs == 0 })
	r.tamp("pause", table, "--merging")
	if files = r.liveFiles(table); len(files) < 2 || len(files) >= hotBatches {
		r.t.Fatalf("the merge left the files %q", files)
	}
	return files
}

var numberOfHotRow = regexp.MustCompile(`row(\d+)-`)

func (o operator) wantHotRows(table string, flags ...string) {
	o.t.Helper()
	found := numberOfHotRow.FindAllStringSubmatch(o.tamp(append([]string{"scan", table}, flags...)...), -1)
	for i, match := range found {
		if match[1] != strconv.Itoa(i) {
			o.t.Fatalf("row %d of table %s is number %s", i, table, match[1])
		}
	}
	if len(found) != hotBatches*rowsOfHotBatch {
		o.t.Fatalf("table %s has %d rows", table, len(found))
	}
}

var hotTables = map[string][]string{
	"t":        nil,
	"sorted":   {"--format", "parquet", "--format-options", `{"sort_by":["key"]}`},
	"unsorted": {"--format", "parquet", "--format-options", `{"unsorted":true}`},
	"tied":     {"--format", "parquet", "--format-options", `{"unsorted":true}`, "--partition-by", "key"},
}

func TestAKeyThatSpansFilesIsWholeInEveryCopyOfItsTable(t *testing.T) {
	r := start(t, oneNode)
	must(t, r.AddWorkers(1))
	for table, flags := range hotTables {
		r.mergeHotKey(table, flags...)
	}
	r.wantHotRows("t", "--key", "hot")
	r.wantHotRows("sorted", "--key", "hot")
	r.wantFailure("has no sort order", "scan", "unsorted", "--key", "hot")
	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	for table := range hotTables {
		r.tamp("table", "restore", table, "--backup", "latest", "--as", table+"-copy")
		r.wantHotRows(table + "-copy")
		clone.wantHotRows(table)
	}
	r.tamp("verify", "--contents")
	r.importer("next", r.handOver()).wantHotRows("t")
}

func TestALostFileThatSharesItsKeyIsRebuiltWithNoRowRepeated(t *testing.T) {
	r := start(t, oneNode)
	must(t, r.AddWorkers(1))
	for table, flags := range hotTables {
		r.store.remove(r.mergeHotKey(table, flags...)...)
		r.tamp("table", "rebuild", table)
		r.wantHotRows(table)
	}
	r.tamp("verify", "--contents")

	// With most of the inputs gone too, the rest are fewer than the lost file's rows, and are all in its neighbour.
	files := r.mergeHotKey("other")
	var inputs []string
	for path := range r.store.contents(filepath.Dir(files[0]) + "/") {
		if !slices.Contains(files, path) {
			inputs = append(inputs, path)
		}
	}
	slices.SortFunc(inputs, func(a, b string) int { return strings.Compare(filepath.Base(a)[1:], filepath.Base(b)[1:]) })
	r.store.remove(append(inputs[:hotBatches-1], files[0])...)
	if r.wantFailure("still lacks", "table", "rebuild", "other"); !slices.Equal(r.liveFiles("other"), files) {
		t.Errorf("without consent, the rebuild left the files %q", r.liveFiles("other"))
	}
	if out := r.tamp("table", "rebuild", "other", "--accept-data-loss"); !strings.Contains(out, "Removed") || !slices.Equal(r.liveFiles("other"), files[1:]) {
		t.Errorf("the rebuild left the files %q, and says: %s", r.liveFiles("other"), out)
	}
}
