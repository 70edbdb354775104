// Package parquet is the format of Parquet files of any schema, sorted by a table's declared columns.
// Its tables are append only. docs/parquet.md gives the key encoding and the rules of ingest.
//
// A row's key encodes its sort columns, and its value all its columns. Only this package reads
// values: writers make whole files with their own tools, and call [Describe].
package parquet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Name is the TableSpec.format of tables of Parquet files.
const Name = "parquet"

// Format merges Parquet files.
var Format format.Format = parquetFormat{}

// options is TableSpec.format_options.
type options struct {
	SortBy []string `json:"sort_by"`
	// Columns has the type of each top-level column. It is empty until a file has declared them.
	Columns map[string]string `json:"columns,omitempty"`
}

type parquetFormat struct{}

func (parquetFormat) Name() string { return Name }

func (parquetFormat) Codec(table *tampv1.TableSpec) (format.Codec, error) { return newCodec(table) }

type codec struct {
	// options gains the columns of each file that is learned.
	options
	// inputs are the schemas learned, oldest first.
	inputs []*schema
}

func newCodec(table *tampv1.TableSpec) (*codec, error) {
	if table.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil, fmt.Errorf("table %q is not append only, as a Parquet table must be; create it with that merge rule", table.GetName())
	}
	c := &codec{}
	decoder := json.NewDecoder(strings.NewReader(table.GetFormatOptions()))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&c.options)
	if err == nil && len(c.SortBy) == 0 {
		err = errors.New("sort_by is empty")
	}
	if err != nil {
		return nil, fmt.Errorf(`table %q has unusable format options: %w; a Parquet table needs JSON such as {"sort_by":["host","time"]}`, table.GetName(), err)
	}
	return c, nil
}

func (*codec) Extension() string { return ".parquet" }

func (c *codec) Learn(file io.ReaderAt, size int64) error {
	_, s, err := open(file, size)
	if err != nil {
		return err
	}
	c.inputs = append(c.inputs, s)
	return c.admit(s)
}

// admit adds a file's columns to the table's, unless the file could not be merged with its others.
func (o *options) admit(s *schema) error {
	for _, name := range slices.Sorted(maps.Keys(o.Columns)) {
		if s.byName[name] == nil && !nullable(o.Columns[name]) {
			return fmt.Errorf("it lacks column %q, which is %s in the table", name, o.Columns[name])
		}
	}
	for _, c := range s.columns {
		switch known, ok := o.Columns[c.name]; {
		case ok && known != c.typeText:
			return fmt.Errorf("its column %q is %s, but the table's is %s; cast the column", c.name, c.typeText, known)
		case !ok && len(o.Columns) > 0 && !nullable(c.typeText):
			return fmt.Errorf("its new column %q is %s, but earlier rows have no value for it; make it nullable", c.name, c.typeText)
		}
	}
	if o.Columns == nil {
		o.Columns = map[string]string{}
	}
	for _, c := range s.columns {
		o.Columns[c.name] = c.typeText
	}
	return nil
}

// Describe reads a whole file, and refuses it with the cause unless it can be ingested into the
// table. It returns what a commit says of the file, all but its path.
//
// It also returns the table's format options with the file's columns added. They are the table's
// own string if the file adds none. Otherwise store them before the commit, so that no other writer
// can give those columns other types.
func Describe(table *tampv1.TableSpec, file io.ReaderAt, size int64) (described *tampv1.File, formatOptions string, err error) {
	c, err := newCodec(table)
	if err != nil {
		return nil, "", err
	}
	declared := len(c.Columns)
	if described, err = c.describe(file, size); err != nil {
		return nil, "", fmt.Errorf("table %q cannot take the file: %w", table.GetName(), err)
	}
	if len(c.Columns) == declared {
		return described, table.GetFormatOptions(), nil
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err = encoder.Encode(c.options)
	return described, strings.TrimSpace(text.String()), err
}

func (c *codec) describe(file io.ReaderAt, size int64) (_ *tampv1.File, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("it is damaged: %v", p)
		}
	}()
	if err := c.Learn(file, size); err != nil {
		return nil, err
	}
	rows, err := c.NewReader(file, size)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	checksum, err := worker.Checksum(io.NewSectionReader(file, 0, size))
	if err != nil {
		return nil, err
	}
	described := &tampv1.File{Bytes: uint64(size), Digest: new(uint64), Checksum: &checksum, Tombstones: new(uint64)}
	var row format.Row
	for {
		switch err := rows.Next(&row); {
		case err == io.EOF && described.Rows > 0: //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return described, nil
		case err == io.EOF: //nolint:errorlint // As above.
			return nil, errors.New("it has no rows")
		case err != nil:
			return nil, err
		case len(row.Key) > format.MaxKeyBytes:
			return nil, fmt.Errorf("the sort columns of row %d take %d bytes, and the limit is %d", described.Rows+1, len(row.Key), format.MaxKeyBytes)
		case bytes.Compare(row.Key, described.MaxKey) < 0:
			return nil, fmt.Errorf("it is not sorted: row %d belongs before row %d; sort by %q, ascending, with nulls last",
				described.Rows+1, described.Rows, c.SortBy)
		case described.Rows == 0:
			described.MinKey = bytes.Clone(row.Key)
		}
		described.MaxKey = append(described.MaxKey[:0], row.Key...)
		described.Rows++
		*described.Digest += row.Hash()
	}
}
