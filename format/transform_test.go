package format_test

import (
	"bytes"
	"iter"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// joinValues makes one row, under the last key, of those whose keys start with the same byte.
func joinValues(separator string, rows iter.Seq[*format.Row], emit func(*format.Row) error) error {
	var held format.Row
	for row := range rows {
		if held.Key != nil && held.Key[0] != row.Key[0] {
			if err := emit(&held); err != nil {
				return err
			}
			held.Value = nil
		} else if held.Key != nil {
			held.Value = append(held.Value, separator...)
		}
		held.Key, held.Value = bytes.Clone(row.Key), append(held.Value, row.Value...)
	}
	return emit(&held)
}

func TestATransformsRowsAreAccountedFor(t *testing.T) {
	store, spec := memstore.New(), &tampv1.TableSpec{Name: "t", Format: sstable.Format.Name()}
	writer, err := format.NewRunWriter(t.Context(), worker.NewTask(&tampv1.Lease{Prefix: "in-", Table: spec}, store, nil), sstable.Format)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	job, digest := &tampv1.Job{Rewrite: &tampv1.Rewrite{Fold: &tampv1.Downsampling{Transform: "+"}}}, uint64(0)
	for _, run := range []string{"a1=old a2=y b1=z", "a1=x"} {
		for row := range strings.FieldsSeq(run) {
			_ = writer.Add(&format.Row{Key: []byte(row[:2]), Value: []byte(row[3:])}) // EndRun has the error.
		}
		files, err := writer.EndRun()
		if err != nil {
			t.Fatal(err)
		}
		job.Inputs, digest = append(job.Inputs, &tampv1.Run{Files: files}), digest+files[0].GetDigest()
	}
	run := func(transform format.Transform) (worker.Result, error) {
		return format.Transformer(sstable.Format, transform).Merge(t.Context(), worker.NewTask(&tampv1.Lease{Prefix: "out-", Table: spec, Job: job}, store, nil))
	}

	result, err := run(joinValues)
	if err != nil {
		t.Fatal(err)
	}
	got := ""
	err = format.Scan(t.Context(), store, sstable.Format, spec, []*tampv1.Run{{Files: result.Files}}, func(_ *tampv1.Run, row *format.Row) error {
		got += " " + string(row.Key) + "=" + string(row.Value)
		return nil
	})
	if drops := result.Drops; err != nil || got != " a2=x+y b1=z" || drops.Folded != 1 || drops.Overwritten != 1 || drops.Digest+result.Files[0].GetDigest() != digest {
		t.Errorf("got%s, with %v and %v", got, drops, err)
	}

	for want, transform := range map[string]format.Transform{
		"did not read all": func(_ string, rows iter.Seq[*format.Row], emit func(*format.Row) error) error {
			rows(func(row *format.Row) bool { return emit(row) != nil })
			return nil
		},
		"more rows": func(_ string, rows iter.Seq[*format.Row], emit func(*format.Row) error) error {
			rows(func(row *format.Row) bool { return emit(row) == nil })
			return emit(&format.Row{Key: []byte("c")})
		},
		"has no transform": nil,
	} {
		if _, err := run(transform); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
