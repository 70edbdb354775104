package lab

import (
	"bytes"
	"context"
	"encoding/binary"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type rowShape struct{ keyBytes, valueBytes int }

var rowShapes = map[string]rowShape{"small": {16, 8}, "wide": {24, 200}}

// uploadSstable stores the ith input of a large merge, made by Pebble's own writer. All inputs cover one
// range of keys, so the next row may come from any, and about one row in ten overwrites another.
func (b *bench) uploadSstable(ctx context.Context, task *worker.Task, i int) (*tampv1.File, error) {
	shape := rowShapes[b.merge.shape]
	var data objstorage.MemObj
	w := sstable.NewWriter(&data, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev3, BlockSize: 32 << 10})
	row := format.Row{Key: bytes.Repeat([]byte{'k'}, shape.keyBytes), Value: make([]byte, shape.valueBytes)}
	var rows, digest uint64
	var minKey []byte
	for ; rows%256 != 0 || float64(w.Raw().EstimatedSize()) < b.merge.fileMB*1e6 || rows == 0; rows++ {
		hash := mix(b.seed, uint64(i), rows)
		binary.BigEndian.PutUint64(row.Key[shape.keyBytes-16:], rows/100) // A series, and a time within it.
		binary.BigEndian.PutUint64(row.Key[shape.keyBytes-8:], rows%100*50+hash%50)
		for at := 0; at < len(row.Value); at += 8 {
			// Half of a wide value is common words, so that it compresses as real ones do.
			hash = mix(hash)
			if at%32 >= 16 {
				hash = mix(hash % 16)
			}
			binary.LittleEndian.PutUint64(row.Value[at:], hash)
			hash += rows + uint64(i)<<40 + uint64(at)<<48
		}
		if err := w.Set(row.Key, row.Value); err != nil {
			return nil, err
		}
		digest += row.Hash()
		if rows == 0 {
			minKey = bytes.Clone(row.Key)
		}
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	file, err := task.Upload(ctx, strconv.Itoa(i)+".sst", bytes.NewReader(data.Data()), data.Size())
	if err != nil {
		return nil, err
	}
	file.Rows, file.Digest, file.MinKey, file.MaxKey = rows, &digest, minKey, row.Key
	return file, nil
}
