//go:build interop

package parquet_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func python(t *testing.T, script string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), "python3", append([]string{"testdata/" + script}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// Python writes a folder of inputs for each case, and afterwards compares them with the outputs.
func TestFilesOfPyarrowAndDuckDBSurviveMerges(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	python(t, "interop.py", "write", dir)
	cases, err := os.ReadDir(dir)
	if err != nil || len(cases) == 0 {
		t.Fatal(cases, err)
	}
	for _, c := range cases {
		t.Run(c.Name(), func(t *testing.T) {
			read := func(name string) []byte {
				data, err := os.ReadFile(filepath.Join(dir, c.Name(), name))
				if err != nil {
					t.Fatal(err)
				}
				return data
			}
			tb := newTable(strings.Fields(string(read("sort_by")))...)
			tb.mustIngest(t, read("in0.parquet"), read("in1.parquet"))
			if err := tb.ingest(read("in2.parquet")); strings.HasPrefix(c.Name(), "refused") {
				if err == nil || !strings.Contains(err.Error(), "but the table's is") {
					t.Fatalf("got %v", err)
				}
				return
			} else if err != nil {
				t.Fatal(err)
			}
			t.Log(tb.spec.FormatOptions)
			tb.merge(t, 2)
			for i, data := range tb.merge(t, 2) {
				if err := os.WriteFile(filepath.Join(dir, c.Name(), fmt.Sprintf("out%d.parquet", i)), data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
	python(t, "interop.py", "check", dir)
}
