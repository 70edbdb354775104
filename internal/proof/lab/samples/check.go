package samples

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	parquetgo "github.com/parquet-go/parquet-go"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A visitor takes one stored row. The name is valid during the call.
type visitor func(name []byte, ms int64, value float64) error

// Check reads every row of a cell's runs, which a listing gives oldest first, and compares them with what was written.
// It reads with Pebble's and parquet-go's own readers, so a fault in Tamp's cannot hide one in its merges.
func (c *Cell) Check(runs []*tampv1.Run, fetch func(*tampv1.File) ([]byte, error)) (rows uint64, err error) {
	var found sum
	// winners has the corrected keys that a newer run has given, with the position of that run.
	winners := map[uint64]int{}
	for position, run := range slices.Backward(runs) {
		var last Key
		visit := func(name []byte, ms int64, value float64) error {
			if err := c.advance(&last, name, ms); err != nil {
				return err
			}
			key := keyHash(xxhash.Sum64(name), ms)
			if _, corrected := c.corrected[key]; corrected {
				if winners[key] > position {
					return nil
				}
				winners[key] = position
			}
			found.add(key, value)
			return nil
		}
		for _, file := range run.GetFiles() {
			data, err := fetch(file)
			if err == nil {
				err = c.read(data, visit)
			}
			if err != nil {
				return 0, fmt.Errorf("read %s: %w", file.GetPath(), err)
			}
		}
	}
	return found.rows, found.compare(c.want)
}

func (s sum) compare(written sum) error {
	if s != written {
		return fmt.Errorf("it has %d rows whose hashes add up to %x, but %d were written, which add up to %x", s.rows, s.hash, written.rows, written.hash)
	}
	return nil
}

// A Key is that of a stored row. The zero Key comes before all.
type Key struct {
	Name []byte
	Ms   int64
}

// advance moves last to the key of the row that follows it in a run.
func (c *Cell) advance(last *Key, name []byte, ms int64) error {
	if len(name) != nameBytes {
		return fmt.Errorf("it has a series named %q", name)
	}
	if last.Name != nil && c.compareStored(last.Name, last.Ms, name, ms) > 0 {
		return fmt.Errorf("%s at %d is out of order, after %s at %d", name, ms, last.Name, last.Ms)
	}
	last.Name, last.Ms = append(last.Name[:0], name...), ms
	return nil
}

func (c *Cell) compareStored(a []byte, aMs int64, b []byte, bMs int64) int {
	switch c.Order {
	case TimeFirst:
		return cmp.Or(cmp.Compare(aMs, bMs), bytes.Compare(a, b))
	case SeriesFirst:
		return cmp.Or(bytes.Compare(a, b), cmp.Compare(aMs, bMs))
	}
	return bytes.Compare(a[:tenantBytes], b[:tenantBytes])
}

func (c *Cell) read(data []byte, visit visitor) error {
	if c.Format == Parquet {
		return readParquet(data, visit)
	}
	file, err := sstable.NewMemReader(data, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := file.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer rows.Close()
	for row := rows.First(); row != nil; row = rows.Next() {
		key := row.K.UserKey
		value, _, err := row.Value(nil)
		if err != nil || len(key) != nameBytes+8 || len(value) != 8 {
			return errors.Join(fmt.Errorf("it has the key %x with the value %x", key, value), err)
		}
		name, ms := key[:nameBytes], key[nameBytes:]
		if c.Order == TimeFirst {
			ms, name = key[:8], key[8:]
		}
		if err := visit(name, int64(binary.BigEndian.Uint64(ms)), math.Float64frombits(binary.BigEndian.Uint64(value))); err != nil {
			return err
		}
	}
	return rows.Error()
}

func readParquet(data []byte, visit visitor) error {
	file, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	var at [4]int
	for i, name := range []string{"tenant", "series", "time", "value"} {
		column, found := file.Schema().Lookup(name)
		if at[i] = column.ColumnIndex; !found {
			return fmt.Errorf("it lacks the column %s", name)
		}
	}
	rows := parquetgo.MultiRowGroup(file.RowGroups()...).Rows()
	defer rows.Close()
	for batch := make([]parquetgo.Row, 1024); ; {
		n, err := rows.ReadRows(batch)
		for _, row := range batch[:n] {
			tenant, name := row[at[0]].ByteArray(), row[at[1]].ByteArray()
			if len(tenant) != tenantBytes || !bytes.HasPrefix(name, tenant) {
				return fmt.Errorf("it has the series %q under the tenant %q", name, tenant)
			}
			if err := visit(name, row[at[2]].Int64(), row[at[3]].Double()); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
