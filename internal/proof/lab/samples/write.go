package samples

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type parquetRow struct {
	Tenant string  `parquet:"tenant,dict"`
	Series string  `parquet:"series,dict"`
	Time   int64   `parquet:"time,timestamp(millisecond)"`
	Value  float64 `parquet:"value"`
}

// UploadNext stores the cell's next file under an ingest's lease, through the calls that the manual gives to writers.
func (c *Cell) UploadNext(ctx context.Context, by *client.Client, store worker.Store, ingest *client.Ingest) ([]*tampv1.File, error) {
	if c.Format == Sstable {
		return c.uploadSstable(ctx, worker.NewTask(ingest.Lease.Lease, store, ingest))
	}
	data, err := c.encodeParquet(c.nextFile())
	if err != nil {
		return nil, err
	}
	file, err := parquet.Upload(ctx, by, store, ingest, "0.parquet", bytes.NewReader(data), int64(len(data)))
	return []*tampv1.File{file}, err
}

func (c *Cell) uploadSstable(ctx context.Context, task *worker.Task) ([]*tampv1.File, error) {
	w, err := format.NewRunWriter(ctx, task, sstable.Format)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	var row format.Row
	for _, s := range c.nextFile() {
		if c.Order == TimeFirst {
			row.Key = append(binary.BigEndian.AppendUint64(row.Key[:0], uint64(s.ms)), c.names[s.series]...)
		} else {
			row.Key = binary.BigEndian.AppendUint64(append(row.Key[:0], c.names[s.series]...), uint64(s.ms))
		}
		row.Value = binary.BigEndian.AppendUint64(row.Value[:0], math.Float64bits(s.value))
		if err := w.Add(&row); err != nil {
			return nil, err
		}
	}
	return w.EndRun()
}

func (c *Cell) encodeParquet(rows []sample) ([]byte, error) {
	names := make([]string, len(c.names))
	for i, name := range c.names {
		names[i] = string(name)
	}
	var data bytes.Buffer
	w := parquetgo.NewGenericWriter[parquetRow](&data, parquetgo.Compression(&parquetgo.Zstd), parquetgo.MaxRowsPerRowGroup(1<<20))
	batch := make([]parquetRow, 0, 4096)
	for i, s := range rows {
		batch = append(batch, parquetRow{names[s.series][:tenantBytes], names[s.series], s.ms, s.value})
		if len(batch) == cap(batch) || i == len(rows)-1 {
			if _, err := w.Write(batch); err != nil {
				return nil, errors.Join(err, w.Close())
			}
			batch = batch[:0]
		}
	}
	err := w.Close()
	return data.Bytes(), err
}
