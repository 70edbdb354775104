package manifests

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// emptyParquet has no column and no row.
const emptyParquet = "PAR1" + "\x15\x02\x19\x1c\x48\x06schema\x15\x00\x00\x16\x00\x19\x0c\x00" + "\x14\x00\x00\x00PAR1"

// WithDecoy returns the same snapshot with another manifest list, which also has a file of no rows in every partition's range.
//
// pyiceberg sends an overwrite that finds nothing to delete as an append, so two at once would both add their rows.
// Its scans skip an empty file, but every one of its deletes matches it. So the overwrite shows as one, and is refused.
func (b Bucket) WithDecoy(ctx context.Context, edition *Edition, shape *metadata.Shape, s *Snapshot) (metadata.Snapshot, error) {
	r := recorder{Shape: shape, bucket: b.Address(""), snapshot: s.ID, sequence: s.Sequence}
	path, err := b.Write(ctx, edition.Path("decoy.parquet"), []byte(emptyParquet))
	if err != nil {
		return metadata.Snapshot{}, err
	}
	empty := &tampv1.File{Path: path, Bytes: uint64(len(emptyParquet))}
	file := encodeManifest(manifestHeader(shape, metadata.Timeless), []entry{r.entryOf(&tampv1.Run{}, metadata.Timeless, empty)})
	m := &manifest{size: int64(len(file)), files: 1}
	if m.path, err = b.Write(ctx, edition.Path("decoy-m.avro"), file); err != nil {
		return metadata.Snapshot{}, err
	}
	m.record = r.listHead(m).None()
	list, err := b.Write(ctx, edition.Path("decoy-list.avro"), r.encodeList(append(slices.Clip(s.manifests), m)))
	shown := s.Snapshot
	shown.List = b.Address(list)
	return shown, err
}
