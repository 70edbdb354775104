// Package parquet is the format of Parquet files of any schema, sorted by a table's declared columns.
// format/parquet/README.md gives the key encoding and the rules of ingest.
//
// A table has one schema (internal/columns). Writers make whole files with their own tools, and [Upload] converts them to
// it. A merge then keeps three promises:
//
//   - It changes no value for any reader. Its outputs have the table's schema (target.go), and it refuses a file that was
//     stored as it came and would then be read otherwise (asstored.go).
//   - It loses and alters no row. It moves one column at a time (pass.go), and a digest that binds each row's values
//     together is compared with each input's (digest.go). Some outputs are also read back (merge.go). A row group
//     that no other run reaches is copied, and checked by its checksum (copying.go).
//   - It stays within the worker's memory budget, whatever the inputs' pages are like (memory.go).
package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Name is the TableSpec.format of tables of Parquet files.
const Name = "parquet"

// TiedCells is the capability that a table needs of its writers if its cells are tied to its columns. Put it in
// [client.Config] if every file of the client's comes from [UploadRuns] or a [Writer], or has passed [CheckCell].
const TiedCells = "parquet+cells"

// Format merges Parquet files.
var Format format.Format = parquetFormat{}

// ErrNoRows is wrapped by the refusal of an empty file.
var ErrNoRows = errors.New("it has no rows")

// ErrNotSorted is wrapped by the refusal of a file whose rows are not in the table's order.
var ErrNotSorted = errors.New("it is not sorted")

type parquetFormat struct{}

func (parquetFormat) Name() string { return Name }

// Capabilities are those of a worker that has the format. See [worker.Capable].
func (parquetFormat) Capabilities() []string {
	return []string{"parquet+schema", "parquet+delete", "parquet+sweep", "parquet+fold", Name + tampv1.SlicesCapability, TiedCells, "parquet+unsorted"}
}

func (parquetFormat) Codec(table *tampv1.TableSpec) (format.Codec, error) { return newCodec(table) }

// codec is a [format.FileMerger].
type codec struct {
	table     *columns.Schema
	published bool
}

// recentSchemas saves a worker parsing a table's columns for each job. Tables with the same ones share an entry.
var recentSchemas [16]atomic.Pointer[loadedSchema]

type loadedSchema struct {
	formatOptions, text string
	schema              *columns.Schema
}

func loadSchema(table columns.Spec) (*columns.Schema, error) {
	slot := &recentSchemas[xxhash.Sum64String(table.GetFormatOptions())%uint64(len(recentSchemas))]
	if last := slot.Load(); last != nil && last.formatOptions == table.GetFormatOptions() && last.text == table.GetSchema() {
		return last.schema, nil
	}
	schema, err := columns.Load(table)
	if err == nil {
		slot.Store(&loadedSchema{table.GetFormatOptions(), table.GetSchema(), schema})
	}
	return schema, err
}

func newCodec(table *tampv1.TableSpec) (*codec, error) {
	options, err := columns.OfTable(table, loadSchema)
	if err != nil {
		return nil, err
	}
	return &codec{table: options, published: table.GetIceberg() != nil}, nil
}

func (*codec) Extension() string { return ".parquet" }

// NewWriter implements [format.Codec].
func (*codec) NewWriter(io.Writer) (format.Writer, error) {
	return nil, errors.New("a Parquet table takes whole files, not keys and values: write one with any Parquet library")
}

// Describe is for a file that is to be stored as it is, where [Upload] would convert it. It reads all of it, and refuses it
// with the cause unless a merge would change none of its values. It returns what a commit says of the file, all but its path.
//
// It also returns the table's spec with the file's columns added, which is table itself if the file adds none. Otherwise
// give it to [Declare] before the commit, so that no other writer can give those columns other types. Give it the table
// as [WithStoredColumns] returns it.
func Describe(table *tampv1.TableSpec, file io.ReaderAt, size int64) (described *tampv1.File, wider *tampv1.TableSpec, err error) {
	// This comes first, so that the upload's checksum differs if the file changes at any time after.
	checksum, err := worker.Checksum(io.NewSectionReader(file, 0, size))
	if err != nil {
		return nil, nil, err
	}
	return examine(table, file, size, func(c *codec, in *input) (*tampv1.File, error) {
		read, err := c.readAlone(context.Background(), in, in.schema, nil, merging.Slice{})
		if err != nil {
			return nil, err
		}
		if err := in.checkReadable(); err != nil {
			return nil, err
		}
		read.found.Checksum = &checksum
		return read.found, nil
	})
}

// Inspect is [Describe] for a file that would take too long to read. It reads the footer and the sort columns,
// so it gives no digest or checksum, and does not see damage in the other columns.
func Inspect(table *tampv1.TableSpec, file io.ReaderAt, size int64) (described *tampv1.File, wider *tampv1.TableSpec, err error) {
	return examine(table, file, size, (*codec).readKeys)
}

// readKeys checks a file's order, and returns its rows, and its first and last keys.
func (c *codec) readKeys(in *input) (*tampv1.File, error) {
	p, err := c.newPass(context.Background(), in.schema, [][]*input{{in}})
	if err != nil {
		return nil, err
	}
	if p.columns = p.keys; len(p.keys) == 0 {
		return &tampv1.File{Rows: uint64(in.rows)}, nil
	}
	if err := p.run(); err != nil {
		return nil, err
	}
	in.found.ColumnDigest = nil
	return in.found, nil
}

func examine(table *tampv1.TableSpec, file io.ReaderAt, size int64, read func(*codec, *input) (*tampv1.File, error)) (*tampv1.File, *tampv1.TableSpec, error) {
	c, err := newCodec(table)
	if err != nil {
		return nil, nil, err
	}
	var described *tampv1.File
	var admitted *columns.Schema
	in, own, err := openNew(context.Background(), file, size)
	if err == nil {
		own = in.inUnitsOf(c.table, own)
		admitted, err = c.table.Admit(own, columns.Stored)
	}
	if err == nil {
		err = checkPublished(table, admitted.Numbered(), own, in)
	}
	if err == nil {
		described, err = read(c, in)
	}
	if err == nil {
		err = in.refuseSurplus(&pass{ctx: context.Background()})
	}
	if err != nil {
		return nil, nil, refusal(table, err)
	}
	described.Bytes, described.Tombstones = uint64(size), new(uint64)
	if admitted == c.table {
		return described, table, nil
	}
	return described, specWith(table, admitted), nil
}

func refusal(table *tampv1.TableSpec, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %q cannot take the file: %w", table.GetName(), err)
}

// openNew opens a file that is not yet in a table, and returns what it needs of one.
func openNew(ctx context.Context, file io.ReaderAt, size int64) (*input, *columns.Schema, error) {
	in, err := openInput(file, size, nil)
	if err != nil {
		return nil, nil, err
	}
	if in.rows == 0 {
		return nil, nil, ErrNoRows
	}
	if err := in.checkNotJoined(); err != nil {
		return nil, nil, err
	}
	// Its readers would take it for damaged.
	if _, err := openSealed(file, size); errors.Is(err, errSealBroken) {
		return nil, nil, fmt.Errorf("%w; if its footer was edited after Tamp wrote it, write its rows to a new file", err)
	} else if err != nil && !errors.Is(err, format.ErrCannotSeek) {
		return nil, nil, err
	}
	own, err := (&pass{ctx: ctx}).describeNew(in)
	return in, own, err
}
