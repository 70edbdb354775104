//go:build interop

package parquet_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
)

var (
	firstSeed = flag.Int("schemas.seed", 1, "the seed of the first generated schema")
	schemas   = flag.Int("schemas", 100, "how many schemas to generate")
)

func TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	python(t, "faithful.py", "write", dir, strconv.Itoa(*firstSeed), strconv.Itoa(*schemas))
	cases, err := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil {
		t.Fatal(err)
	}
	refused := 0
	for _, folder := range cases {
		t.Run(filepath.Base(folder), func(t *testing.T) { refused += mergeCase(t, folder) })
	}
	// Writers sometimes store the same rows as different types, such as DuckDB's timestamps, which have no zone.
	if t.Logf("%d generated files were refused", refused); refused > *schemas/2 {
		t.Error("that is too many for the test to mean much")
	}
	python(t, "faithful.py", "check", dir)
}

// mergeCase removes the inputs that are refused, merges the others in two steps, and counts the refusals of generated files.
func mergeCase(t *testing.T, folder string) (refused int) {
	inputs, _ := filepath.Glob(filepath.Join(folder, "in*"))
	words, _ := os.ReadFile(filepath.Join(folder, "refused"))
	tb := newTable("k")
	for i, path := range inputs {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		switch err = tb.ingest(data); {
		case words != nil && i == len(inputs)-1:
			if err == nil || !strings.Contains(err.Error(), string(words)) {
				t.Fatalf("got %v, want %q in it", err, words)
			}
		case err == nil:
			continue
		case strings.Contains(filepath.Base(folder), "generated") && strings.Contains(err.Error(), "but the table's is"):
			t.Log(err)
			refused++
		default:
			t.Fatal(err)
		}
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	if strings.HasPrefix(filepath.Base(folder), "unmergeable") {
		if _, err := tb.tryMerge(tb.runs); !errors.Is(err, format.ErrUnsupported) {
			t.Errorf("the merge gave %v", err)
		}
		if err := os.RemoveAll(folder); err != nil {
			t.Fatal(err)
		}
		return 0
	}
	// These inputs are as earlier releases left some outputs.
	if err := tb.scanStrictly(t); (err != nil) != strings.HasPrefix(filepath.Base(folder), "unreadable") {
		t.Errorf("a strict scan of the inputs gave %v", err)
	}
	defer func() {
		if err := tb.scanStrictly(t); err != nil {
			t.Error(err)
		}
	}()
	tb.merge(t, min(2, len(tb.runs)))
	for i, data := range tb.merge(t, len(tb.runs)) {
		if err := os.WriteFile(filepath.Join(folder, fmt.Sprintf("out%d.parquet", i)), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return refused
}
