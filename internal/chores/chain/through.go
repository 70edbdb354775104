package chain

import (
	"context"

	"github.com/quarrystone/tamp/s3store"
)

// Through returns the folder without what follows a link and its checkpoint. A listing of that ends, however fast links arrive.
func (f Folder) Through(link Name) Folder {
	f.Store = storeThrough{f.Store, f.Prefix() + string(link) + "~"}
	return f
}

type storeThrough struct {
	Store
	end string
}

func (s storeThrough) WalkAfter(ctx context.Context, prefix, after string, visit func(s3store.Entry)) error {
	for {
		page, err := s.List(ctx, prefix, after)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, entry := range page {
			if after = entry.Path; after > s.end {
				return nil
			}
			visit(entry)
		}
	}
}
