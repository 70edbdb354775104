package backup

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// HandedOver returns the tables whose files an importer may delete, by the heads of a backup's chain.
func (v *Vault) HandedOver(ctx context.Context, in Info) (tables []*tampv1.Table, err error) {
	for shard := uint32(0); shard < in.Shards && in.Chain != 0; shard++ {
		head, _, err := v.folder(in.Chain, shard).LoadHead(ctx)
		if err != nil {
			return nil, err
		} else if head == nil {
			continue
		}
		for t := range head.TablesAfter(0) {
			if table := t.Info(); table.HandedOver() {
				tables = append(tables, table)
			}
		}
	}
	return tables, nil
}
