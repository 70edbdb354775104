package rules

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// HashOfDeclaration covers all of a Parquet table's spec that decides which columns a declaration gives it.
// It is logged, so how it is made must never change.
func HashOfDeclaration(spec *tampv1.TableSpec) uint64 {
	options := spec.GetFormatOptions()
	return xxhash.Sum64(fmt.Appendf(nil, "%t %d %s%s", spec.GetIceberg() != nil, len(options), options, spec.GetSchema()))
}

// NewColumnsOf takes a commit's or an import's declarations as the API leaves them once it has judged them. Only one is left, which has the
// table's spec before the commit as its spec, and the spec after the commit as its columns.
func NewColumnsOf(judged []*tampv1.DeclareSchemaRequest) *wire.NewColumns {
	if len(judged) == 0 {
		return nil
	}
	after := judged[0].GetColumns()
	return &wire.NewColumns{Extends: HashOfDeclaration(judged[0].GetSpec()), FormatOptions: after.GetFormatOptions(), Schema: after.GetSchema()}
}
