package stamp

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// A backup that an override made the catalog forget looks, later, like one that an operator has put back. So the
// override leaves a note of it, outside the backup's folder, which an operator might copy:
//
//	ROOT/stamps/CLUSTER/0/forgotten-INCARNATION-NUMBER

const forgottenFormat = "%08x-%d"

func (r Records) forgotten() string { return r.stamps(catalog.BackupShard) + "forgotten-" }

// NoteForgotten says that the override which began an incarnation forgot the backup with this number.
func (r Records) NoteForgotten(ctx context.Context, incarnation uint32, number uint64) error {
	return putEmpty(ctx, r.Store, r.forgotten()+fmt.Sprintf(forgottenFormat, incarnation, number))
}

// Forgotten returns the notes that these incarnations left: each one's backup's number, by its path.
func (r Records) Forgotten(ctx context.Context, incarnations []uint32) (map[string]uint64, error) {
	notes := map[string]uint64{}
	err := r.Store.Walk(ctx, r.forgotten(), func(object s3store.Entry) {
		var incarnation uint32
		var number uint64
		_, err := fmt.Sscanf(strings.TrimPrefix(object.Path, r.forgotten()), forgottenFormat, &incarnation, &number)
		if err == nil && slices.Contains(incarnations, incarnation) {
			notes[object.Path] = number
		}
	})
	return notes, err
}
