package compat

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/view/collect"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These describe a table in ways that the release which wrote the fixtures did not.
var laterFields = []protoreflect.FullName{
	"tamp.v1.Table.overlaid_rows", "tamp.v1.Table.garbage_bytes", "tamp.v1.Table.backup_bytes",
	"tamp.v1.Table.untimed_runs", "tamp.v1.Retention.paused", "tamp.v1.Table.held_by_backup_unix_ms",
}

// released returns a copy of a message without the later fields.
func released[M proto.Message](m M) M {
	m = proto.CloneOf(m)
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if slices.Contains(laterFields, field.FullName()) {
			m.ProtoReflect().Clear(field)
		}
		return true
	})
	return m
}

// A removal is what the releases said of one.
type removal struct {
	Number  uint64
	Paths   []string
	Outputs []*tampv1.File
}

func removals(all iter.Seq[collect.Removal]) (list []removal) {
	for r := range all {
		list = append(list, removal{r.Number, r.Paths, r.Outputs})
	}
	return list
}
