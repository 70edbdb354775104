package backup

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// PresentTables returns those at the heads of a backup's chain, with the dropped ones whose files an importer may delete.
func (v *Vault) PresentTables(ctx context.Context, in Info) (tables []*tampv1.Table, err error) {
	for shard := uint32(0); shard < in.Shards && in.Chain != 0; shard++ {
		head, _, err := v.folder(in.Chain, shard).LoadHead(ctx)
		if err != nil {
			return nil, err
		} else if head == nil {
			continue
		}
		for t := range head.Reader().TablesAfter(0) {
			if table := t.Info(); !t.Dropped() || table.HandedOver() {
				tables = append(tables, table)
			}
		}
	}
	return tables, nil
}
