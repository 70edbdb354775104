package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"
)

// Keys are stored in the catalog and made by writers in other languages, so their encoding must never change.
const (
	keyPresent = 0x00
	keyNull    = 0x01
	signBit    = 1 << 63
	// Decimals are widened to this, which holds 76 digits.
	decimalBytes = 32
)

// ordered reports whether Parquet defines an order for a leaf's values that parquet-go follows.
func (n *node) ordered() bool {
	switch n.logical.(type) {
	case *footer.Float16Type, *footer.NullType, *footer.GeometryType, *footer.GeographyType:
		return false
	}
	return n.Type.V != footer.Int96 && !n.is(deprecated.Interval)
}

func sortColumn(s *schema, name string) (*column, error) {
	c := s.byName[name]
	if c == nil {
		return nil, fmt.Errorf("it lacks sort column %q", name)
	}
	if !c.tree.Type.Valid || c.tree.repetition() == footer.Repeated || !c.tree.ordered() {
		return nil, fmt.Errorf("its column %q is %s, by which a table cannot be sorted", name, c.typeText)
	}
	return c, nil
}

// appendKey adds one sort column's value to a key.
func appendKey(key []byte, leaf *node, v parquet.Value) ([]byte, error) {
	if v.DefinitionLevel() < leaf.maxDefinition {
		return append(key, keyNull), nil
	}
	key = append(key, keyPresent)
	_, decimal := leaf.logical.(*footer.DecimalType)
	switch kind := leaf.Type.V; {
	case kind == footer.Boolean:
		return v.AppendBytes(key), nil
	case kind == footer.Float:
		return appendFloat(key, float64(v.Float())), nil
	case kind == footer.Double:
		return appendFloat(key, v.Double()), nil
	case kind == footer.Int32 && leaf.unsigned():
		return binary.BigEndian.AppendUint64(key, uint64(v.Uint32())), nil
	case kind == footer.Int64 && leaf.unsigned():
		return binary.BigEndian.AppendUint64(key, v.Uint64()), nil
	case kind == footer.Int32:
		return binary.BigEndian.AppendUint64(key, uint64(v.Int32())^signBit), nil
	case kind == footer.Int64:
		return binary.BigEndian.AppendUint64(key, uint64(v.Int64())^signBit), nil
	case decimal:
		return appendDecimal(key, v.ByteArray())
	default:
		return appendEscaped(key, v.ByteArray()), nil
	}
}

// appendFloat gives the two zeros one key and all NaNs another, as pyarrow's and DuckDB's sorts do.
func appendFloat(key []byte, f float64) []byte {
	bits := math.Float64bits(f) | signBit
	if f < 0 {
		bits = ^bits
	} else if math.IsNaN(f) {
		bits = math.MaxUint64
	}
	return binary.BigEndian.AppendUint64(key, bits)
}

func appendDecimal(key, twosComplement []byte) ([]byte, error) {
	if len(twosComplement) == 0 || len(twosComplement) > decimalBytes {
		return nil, errors.New("a decimal in a sort column is empty or has over 32 bytes")
	}
	start, sign := len(key), byte(int8(twosComplement[0])>>7)
	for range decimalBytes - len(twosComplement) {
		key = append(key, sign)
	}
	key = append(key, twosComplement...)
	key[start] ^= 0x80
	return key, nil
}

// appendEscaped ends a string so that it sorts before any longer one, whatever column follows.
func appendEscaped(key, text []byte) []byte {
	for {
		before, after, found := bytes.Cut(text, []byte{0})
		if key = append(key, before...); !found {
			return append(key, 0x00, 0x00)
		}
		key, text = append(key, 0x00, 0xff), after
	}
}
