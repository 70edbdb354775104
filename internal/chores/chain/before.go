package chain

import (
	"context"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// HasObjectsBefore reports whether the store has any link, checkpoint or piece from before a link. It leaves out claims,
// which are empty, and the pieces that the floor's checkpoint shares. The floor must not be before that link.
func (f Folder) HasObjectsBefore(ctx context.Context, link, floorName Name) (bool, error) {
	kept, err := f.readFloor(ctx, floorName)
	if err != nil {
		return false, err
	}
	for after := ""; ; {
		page, err := f.Store.List(ctx, f.Prefix(), after)
		if err != nil {
			return false, err
		}
		for _, entry := range page {
			object := strings.TrimPrefix(entry.Path, f.Prefix())
			if object >= string(link) {
				return false, nil
			}
			if owner, ours := ownerOf(object); ours && owner.Number() > 0 && !kept.has[object] {
				return true, nil
			}
			after = entry.Path
		}
		if len(page) < s3store.PageSize {
			return false, nil
		}
	}
}
