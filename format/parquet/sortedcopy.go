package parquet

import (
	"context"
	"errors"
	"io"

	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// WriteSorted writes a copy of a file with its rows in a table's order, for an import. The copy keeps the file's own schema, so it
// merges with whatever the file would have. The same file always gives the same bytes, whatever columns and policy the table has by then.
func WriteSorted(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, to io.Writer) error {
	own, err := newCodec(table)
	if err != nil {
		return err
	}
	keys := own.table.Keys
	keys.Ties = columns.Ties{} // The import checks the copy's cell.
	c := &codec{table: &columns.Schema{Keys: keys}}
	in, _, err := openNew(ctx, file, size)
	if err != nil {
		return err
	}
	task := worker.NewTask(&tampv1.Lease{Table: &tampv1.TableSpec{Name: table.GetName(), Format: Name}}, nil, nil)
	j := &job{codec: c, ctx: ctx, task: task, runs: [][]*input{{in}}, inputs: []*input{in}}
	p, err := c.newPass(ctx, in.schema, j.runs)
	if err != nil {
		return err
	}
	p.mends = true
	var rows uint64
	err = (&conversion{job: j, in: in, pass: p, sorts: true}).run(func(_ Cell, described *tampv1.File, data *io.SectionReader) error {
		if rows > 0 {
			return errors.New(`sorted, its nested columns would need several files: write it with any columns of its path, and add it with "tamp put"`)
		}
		rows = described.Rows
		_, err := io.Copy(to, data)
		return err
	})
	if err == nil && rows != uint64(in.rows) {
		err = errors.New(`it is not sorted, and repeats a key, which a file of a newest-wins table may not: write it with any columns of its path, and add it with "tamp put", which keeps each key's last row`)
	}
	return err
}

// IsEmpty reports whether a file is sound Parquet that has no rows.
func IsEmpty(file io.ReaderAt, size int64) bool {
	in, err := openInput(file, size, nil)
	return err == nil && in.rows == 0 && in.checkNotJoined() == nil
}

// EndsAsParquet reports whether a file has Parquet's magic bytes at its end.
func EndsAsParquet(file io.ReaderAt, size int64) bool {
	var end [len(magic)]byte
	n, _ := file.ReadAt(end[:], max(0, size-int64(len(end))))
	return string(end[:n]) == magic
}
