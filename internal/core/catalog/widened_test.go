package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestInAWidenedTableADigestMakesADuplicateOnlyOfAConvertedFile(t *testing.T) {
	for schema, want := range map[string]tampv1.VerdictKind{
		`{}`:                            duplicateKind,
		`{"evolved":true,"noted":true}`: duplicateKind,
		`{"evolved":true}`:              usedKind,
		`{"evolved":true,"widened":1,"noted":true}`: usedKind,
	} {
		c := &backedUp{Catalog: New(0, 1, nil)}
		spec := &tampv1.TableSpec{Name: "t", Format: table.ParquetFormat, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Schema: schema}
		c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
		step := func(checksum uint32, converted bool) *tampv1.CommitRequest {
			request := c.step(1, "a", withDigests(1))
			f := request.Runs[0].Files[0]
			f.Digest, f.ColumnDigest, f.Checksum = nil, new(uint64(1)), &checksum
			if converted {
				f.Bounds = predicate.MarkConverted(nil, f.Rows)
			}
			return request
		}
		c.wantVerdict(t, "the original", step(7, false), committedKind)
		c.wantVerdict(t, "its bytes in "+schema, step(7, false), duplicateKind)
		c.wantVerdict(t, "other bytes in "+schema, step(8, false), want)
		c.wantVerdict(t, "converted bytes in "+schema, step(8, true), duplicateKind)
	}
}
