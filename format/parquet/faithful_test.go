//go:build interop

package parquet_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/worker"
)

var (
	firstSeed = flag.Int("schemas.seed", 1, "the seed of the first generated schema")
	schemas   = flag.Int("schemas", 100, "how many schemas to generate")
)

func TestEveryReaderReadsFromAnOutputWhatItReadFromTheInputs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	python(t, "faithful.py", "write", dir, strconv.Itoa(*firstSeed), strconv.Itoa(*schemas))
	refused := mergeCases(t, dir, slices.Clone)
	// Writers sometimes store the same rows as different types, such as DuckDB's timestamps, which have no zone.
	if t.Logf("%d generated files were refused", refused); refused > *schemas/2 {
		t.Error("that is too many for the test to mean much")
	}
	python(t, "faithful.py", "check", dir)
}

// The files that are stored as they are get a seal, as Python's have, and every row group is large enough to be copied.
func TestEveryReaderReadsFromCopiedRowGroupsWhatItReadFromTheInputs(t *testing.T) {
	var withNotes, withoutNotes int
	dir := t.TempDir()
	python(t, "faithful.py", "write", dir, strconv.Itoa(*firstSeed), strconv.Itoa(*schemas/2), "apart")
	restoreSizes, stopCounting := parquet.CopyEveryGroup(), parquet.CountCopies(&withNotes, &withoutNotes)
	mergeCases(t, dir, parquet.Sealed)
	restoreSizes()
	stopCounting()
	t.Parallel()
	if t.Logf("%d row groups were copied with notes, and %d without", withNotes, withoutNotes); min(withNotes, withoutNotes) < *schemas/5 {
		t.Error("that is too few for the test to mean much")
	}
	python(t, "faithful.py", "check", dir)
}

func TestAWriterAdmitsWhatEveryOtherDoes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	python(t, "cases.py", "write", dir)
	mergeCases(t, dir, slices.Clone)
	python(t, "cases.py", "check", dir)
}

// mergeCases counts the refusals of generated files. stored gives the bytes of a file that is not converted.
func mergeCases(t *testing.T, dir string, stored func([]byte) []byte) (refused int) {
	cases, err := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil || len(cases) == 0 {
		t.Fatal(cases, err)
	}
	for _, folder := range cases {
		t.Run(filepath.Base(folder), func(t *testing.T) {
			c := &mergeCase{T: t, table: newTable("k"), folder: folder, stored: stored}
			refused += c.storeInputs()
			c.mergeInputs()
		})
	}
	return refused
}

// A mergeCase has a folder, as faithful.py describes it.
type mergeCase struct {
	*testing.T
	*table
	folder string
	stored func([]byte) []byte
}

func (c *mergeCase) read(name string) string {
	data, _ := os.ReadFile(filepath.Join(c.folder, name))
	return string(data)
}

func (c *mergeCase) write(name string, data []byte) {
	if err := os.WriteFile(filepath.Join(c.folder, name), data, 0o600); err != nil {
		c.Fatal(err)
	}
}

func (c *mergeCase) remove(name string) {
	if err := os.RemoveAll(filepath.Join(c.folder, name)); err != nil {
		c.Fatal(err)
	}
}

func (c *mergeCase) storeInput(name string) error {
	data := []byte(c.read(name))
	switch c.read("mode") {
	case "put":
		err := c.put(data)
		if err == nil {
			c.write("put"+name, c.store.Object(c.runs[len(c.runs)-1].Files[0].Path))
		}
		return err
	case "older":
		// Earlier releases stored no schema. Nor did they widen a column, so the table still says if it was.
		defer func() {
			evolved := strings.HasPrefix(c.spec.Schema, `{"evolved":true`)
			if c.spec.Schema = ""; evolved {
				c.spec.Schema = `{"evolved":true}`
			}
		}()
	}
	return c.ingest(c.stored(data))
}

// storeInputs removes those that are refused.
func (c *mergeCase) storeInputs() (refused int) {
	inputs, _ := filepath.Glob(filepath.Join(c.folder, "in*"))
	words := c.read("refused")
	for i, path := range inputs {
		switch err := c.storeInput(filepath.Base(path)); {
		case words != "" && words != "stays" && i == len(inputs)-1:
			if err == nil || !strings.Contains(err.Error(), words) {
				c.Fatalf("got %v, want %q in it", err, words)
			}
		case err == nil:
			continue
		case strings.Contains(c.Name(), "generated") && strings.Contains(err.Error(), "but the table's is"):
			c.Log(err)
			refused++
		default:
			c.Fatal(err)
		}
		c.remove(filepath.Base(path))
	}
	return refused
}

// mergeInputs takes two steps.
func (c *mergeCase) mergeInputs() {
	if c.read("refused") == "stays" {
		if _, err := c.tryMerge(c.runs); !errors.Is(err, format.ErrUnsupported) || !errors.Is(err, worker.ErrUnfit) {
			c.Errorf("the merge gave %v", err)
		}
		c.remove("")
		return
	}
	// These inputs are as earlier releases left some outputs.
	err := c.scanStrictly(c.T)
	// With tiny pages, pyarrow may begin a list's chunk with an empty one, and then cannot read its own file.
	if err != nil && c.read("short") != "" && c.read("mode") != "put" && strings.Contains(err.Error(), "a page with no values") {
		err = nil
	}
	if (err != nil) != (strings.Contains(c.Name(), "unreadable") && c.read("mode") != "put") {
		c.Errorf("a strict scan of the inputs gave %v", err)
	}
	c.merge(c, min(2, len(c.runs)))
	for i, data := range c.merge(c, len(c.runs)) {
		c.write(fmt.Sprintf("out%d.parquet", i), data)
	}
	if err := c.scanStrictly(c.T); err != nil {
		c.Error(err)
	}
	schema, err := columns.Load(c.spec)
	if err != nil {
		c.Fatal(err)
	}
	message, err := columns.EncodeArrow(schema.Arrow(schema.Metadata(), nil))
	if err != nil {
		c.Fatal(err)
	}
	c.write("schema", message)
}
