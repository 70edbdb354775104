package parquet

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"strconv"
	"sync"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Scan is [format.Scan] for showing rows. Each is its columns that are not null, as values that
// encoding/json accepts. Programs should read the files with a Parquet library instead.
func Scan(ctx context.Context, store worker.Store, table *tampv1.TableSpec, runs []*tampv1.Run,
	visit func(cell *tampv1.Run, columns map[string]any) error,
) error {
	return ScanRange(ctx, store, table, runs, format.KeyRange{}, visit)
}

// ScanRange is [Scan] for the rows in a range of keys, such as [KeyRange] makes. It skips row groups by their statistics,
// and pages by their indexes.
func ScanRange(ctx context.Context, store worker.Store, table *tampv1.TableSpec, runs []*tampv1.Run, keys format.KeyRange,
	visit func(cell *tampv1.Run, columns map[string]any) error,
) error {
	return scan(ctx, store, table, runs, keys, everyWindow, nil, visit)
}

func scan(ctx context.Context, store worker.Store, table *tampv1.TableSpec, runs []*tampv1.Run, keys format.KeyRange, windows windowRange,
	where *tampv1.Condition, visit func(cell *tampv1.Run, columns map[string]any) error,
) error {
	c, err := newCodec(table)
	if err != nil {
		return err
	}
	s := &scanner{codec: c, numbers: map[string]uint64{}, windows: windows, where: where}
	dropped := map[string]bool{}
	for _, name := range c.table.Dropped {
		dropped[name] = true
	}
	show := func(cell *tampv1.Run, value []byte) error {
		if value[versionBytes] == 0 {
			return nil
		}
		columns, err := s.decode(value[versionBytes+1:])
		if err != nil || columns == nil {
			return err
		}
		if len(dropped) > 0 {
			maps.DeleteFunc(columns, func(name string, _ any) bool { return dropped[name] })
		}
		return visit(cell, columns)
	}
	if !c.table.NewestWins {
		return format.ScanRange(ctx, store, s, table, runs, keys, func(cell *tampv1.Run, row *format.Row) error { return show(cell, row.Value) })
	}
	// A version may decide for an older run, so all the rows of a key are read, oldest first.
	everyRow := proto.CloneOf(table)
	everyRow.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	var best format.Row
	var bestCell *tampv1.Run
	err = format.ScanRange(ctx, store, s, everyRow, runs, keys, func(cell *tampv1.Run, row *format.Row) error {
		sameKey := cell == bestCell && bytes.Equal(row.Key, best.Key)
		if !sameKey && bestCell != nil {
			if err := show(bestCell, best.Value); err != nil {
				return err
			}
		}
		if !sameKey || parseVersion(row.Value).replaces(parseVersion(best.Value)) {
			bestCell, best.Key, best.Value = cell, append(best.Key[:0], row.Key...), append(best.Value[:0], row.Value...)
		}
		return nil
	})
	if err != nil || bestCell == nil {
		return err
	}
	return show(bestCell, best.Value)
}

const versionBytes = 9

func appendVersion(to []byte, v version) []byte {
	return binary.LittleEndian.AppendUint64(append(to, byte(column.One(v.present))), v.rank)
}

func parseVersion(value []byte) version {
	return version{value[0] == 1, binary.LittleEndian.Uint64(value[1:])}
}

// scanner is a format that remembers the schemas of the files that it opens. Files may store one column with different
// levels, so each value starts with its row's version, whether it meets the condition, and the number of its schema.
type scanner struct {
	parquetFormat
	*codec
	windows windowRange
	where   *tampv1.Condition
	mu      sync.RWMutex
	// numbers has the place in columns of each schema's signature. columns has each one's top-level nodes by their ids.
	numbers map[string]uint64
	columns []map[uint64]*node
}

func (s *scanner) Codec(*tampv1.TableSpec) (format.Codec, error) { return s, nil }

func (s *scanner) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	return s.number(s.codec.NewReader(file, size))
}

func (s *scanner) NewRangeReader(file io.ReaderAt, size int64, keys format.KeyRange) (format.Reader, error) {
	return s.number(s.codec.NewRangeReader(file, size, keys))
}

func (s *scanner) number(reader format.Reader, err error) (format.Reader, error) {
	if err != nil {
		return nil, err
	}
	rows := reader.(*rowReader)
	if s.where != nil {
		if rows.filter, err = newMatcher(s.where, rows.in.schema); err != nil {
			return nil, err
		}
	}
	signature := rows.in.signature()
	s.mu.Lock()
	defer s.mu.Unlock()
	number, known := s.numbers[signature]
	if !known {
		byID := map[uint64]*node{}
		for _, top := range rows.in.root.children {
			byID[top.id()] = top
		}
		s.findWidened(rows.in.schema)
		number = uint64(len(s.columns))
		s.numbers[signature], s.columns = number, append(s.columns, byID)
	}
	return &numberedReader{rowReader: rows, number: number}, nil
}

// findWidened marks the floats that the table has as doubles, so that they show the same digits before a merge and after.
func (s *scanner) findWidened(file *schema) {
	doubles := map[string]bool{}
	for _, c := range s.table.Columns {
		c.Walk(func(path string, f *columns.Field) { doubles[path] = f.Type.Physical == "DOUBLE" })
	}
	for _, leaf := range file.leaves {
		leaf.isWidened = doubles[leaf.part.path()]
	}
}

type numberedReader struct {
	*rowReader
	number   uint64
	numbered []byte
}

func (r *numberedReader) Next(row *format.Row) error {
	if err := r.rowReader.Next(row); err != nil {
		return err
	}
	r.numbered = append(appendVersion(r.numbered[:0], r.version), byte(column.One(r.isChosen())))
	r.numbered = append(binary.AppendUvarint(r.numbered, r.number), row.Value...)
	row.Value = r.numbered
	return nil
}

// item is one of a leaf's values in a row.
type item struct {
	definition, repetition byte
	plain                  []byte
}

// decode reads a value that a reader made. Its framing is sound, but its levels are the file's.
// It returns nil for a row of a window that was not asked for.
func (s *scanner) decode(value []byte) (_ map[string]any, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("a row is damaged: %v", p)
		}
	}()
	uvarint := func() int {
		v, n := binary.Uvarint(value)
		value = value[n:]
		return int(v)
	}
	next := func(leaf *node) (it item, more bool) {
		level := uvarint()
		if level == 0 {
			return it, false
		}
		it.definition, it.repetition, value = byte(level-1), value[0], value[1:]
		if it.definition == leaf.maxDefinition {
			n := uvarint()
			it.plain, value = value[:n], value[n:]
		}
		return it, true
	}
	s.mu.RLock()
	byID := s.columns[uvarint()]
	s.mu.RUnlock()
	columns := make(map[string]any, len(byID))
	for len(value) > 0 {
		c := byID[binary.LittleEndian.Uint64(value)]
		value = value[8:]
		if c.isLeaf() && c.maxRepetition == 0 {
			// Most columns have one item in a row, and need no tree to be built.
			columns[c.Name] = nil
			for it, more := next(c); more; it, more = next(c) {
				if it.definition == c.maxDefinition {
					if !s.wants(c, it.plain) {
						return nil, nil
					}
					columns[c.Name] = c.show(it.plain)
				}
			}
			continue
		}
		unread := items{}
		c.walk(func(leaf *node) {
			if !leaf.isLeaf() {
				return
			}
			levels := leaf.listLevels()
			for it, more := next(leaf); more; it, more = next(leaf) {
				if !levels.isSurplus(it.definition, it.repetition) {
					unread[leaf] = append(unread[leaf], it)
				}
			}
		})
		columns[c.Name] = unread.field(c)
	}
	if len(columns) == len(byID) {
		return columns, nil
	}
	// A value leaves out a column whose levels are all 0. If it cannot be null, that is an empty list or a struct of nulls.
	for _, c := range byID {
		if _, shown := columns[c.Name]; !shown && c.repetition() != footer.Optional {
			unread := items{}
			c.walk(func(n *node) { unread[n] = []item{{}} })
			columns[c.Name] = unread.field(c)
		}
	}
	return columns, nil
}

// items holds what is left of each leaf of one column in one row.
type items map[*node][]item

func (u items) field(n *node) any {
	first := n.firstLeaf()
	present, repeated := u[first][0].definition >= n.maxDefinition, n.repetition() == footer.Repeated
	switch {
	case !present && repeated:
		u.skip(n)
		return []any{}
	case !present:
		u.skip(n)
		return nil
	case !repeated:
		return u.content(n)
	}
	list := []any{u.content(n)}
	for len(u[first]) > 0 && u[first][0].repetition == n.maxRepetition {
		list = append(list, u.content(n))
	}
	return list
}

func (u items) skip(n *node) {
	if n.isLeaf() {
		u[n] = u[n][1:]
	}
	for _, child := range n.children {
		u.skip(child)
	}
}

func (u items) content(n *node) any {
	if n.isLeaf() {
		defer u.skip(n)
		return n.show(u[n][0].plain)
	}
	if n.isOlderList() {
		return u.field(n.children[0])
	}
	if inner := n.contents(); inner != nil {
		// A map is shown as its entries, since its keys may be of any type.
		list := u.field(n.children[0]).([]any)
		for i := 0; i < len(list) && len(inner) == 1; i++ {
			list[i] = list[i].(map[string]any)[inner[0].Name]
		}
		return list
	}
	fields := map[string]any{}
	for _, child := range n.children {
		fields[child.Name] = u.field(child)
	}
	return fields
}

func (n *node) show(plain []byte) any {
	v := parquet.Kind(n.Type.V).Value(plain)
	var integer int64
	switch n.Type.V {
	case footer.Boolean:
		return v.Boolean()
	case footer.Float:
		return showFloat(float64(v.Float()), 32<<column.One(n.isWidened))
	case footer.Double:
		return showFloat(v.Double(), 64)
	case footer.Int32:
		integer = int64(v.Int32())
		if n.unsigned() {
			return v.Uint32()
		}
	case footer.Int64:
		integer = v.Int64()
		if n.unsigned() {
			return v.Uint64()
		}
	case footer.Int96:
		return timeOfInt96(plain).UTC().Format(localTime)
	default:
	}
	isInteger := n.Type.V == footer.Int32 || n.Type.V == footer.Int64
	switch t := n.logical.(type) {
	case *footer.StringType, *footer.EnumType, *footer.JsonType:
		return string(plain)
	case *footer.Float16Type:
		return showFloat(halfFloat(binary.LittleEndian.Uint16(plain)), 32<<column.One(n.isWidened))
	case *footer.UUIDType:
		return uuidText(plain)
	case *footer.DateType:
		return arrow.Date32(integer).FormattedString()
	case *footer.TimeType:
		at := arrow.Timestamp(integer).ToTime(n.unit())
		if at.Equal(endOfDay) {
			return endOfDayText
		}
		return at.Format(timeOfDay)
	case *footer.TimestampType:
		at := arrow.Timestamp(integer).ToTime(n.unit())
		if t.IsAdjustedToUTC {
			return at.Format(time.RFC3339Nano)
		}
		return at.Format(localTime)
	case *footer.DecimalType:
		unscaled := big.NewInt(integer)
		if !isInteger && unscaled.SetBytes(plain).BitLen() == 8*len(plain) {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(plain))))
		}
		return json.Number(decimalText(unscaled, int(t.Scale)))
	}
	if isInteger {
		return integer
	}
	return append([]byte{}, plain...)
}

func (n *node) unit() arrow.TimeUnit { return (&columns.Field{Type: n.kind}).Unit() }

const (
	timeOfDay = "15:04:05.999999999"
	localTime = "2006-01-02T" + timeOfDay
	// DuckDB has this time of day too.
	endOfDayText = "24:00:00"
)

var endOfDay = time.Unix(86400, 0).UTC()

func uuidText(id []byte) string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

func decimalText(unscaled *big.Int, scale int) string {
	// With an exponent, a damaged scale costs no memory.
	if scale < 0 || scale > 76 {
		return fmt.Sprintf("%ve%d", unscaled, -scale)
	}
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return new(big.Rat).SetFrac(unscaled, unit).FloatString(scale)
}

// showFloat gives as strings the values for which JSON has no number.
func showFloat(f float64, bits int) any {
	text := strconv.FormatFloat(f, 'g', -1, bits)
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return text
	}
	return json.Number(text)
}
