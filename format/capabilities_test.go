package format_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type needsOptions struct{ format.Format }

func (f needsOptions) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	if table.GetFormatOptions() == "" {
		return nil, errors.New("it has no options")
	}
	return f.Format.Codec(table)
}

func TestAFormatThatNeedsItsOptionsDeletesRows(t *testing.T) {
	if has := format.Merger(needsOptions{sstable.Format}).(worker.Capable).Capabilities(); !slices.Equal(has, []string{"sstable+delete", "sstable+slices"}) {
		t.Error(has)
	}
}
