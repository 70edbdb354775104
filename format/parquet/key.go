package parquet

import (
	"bytes"
	"encoding/binary"
	"fmt"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// Keys are stored in the catalog and made by writers in other languages, so their encoding must never change.
const (
	keyPresent = 0x00
	keyNull    = 0x01
	// Decimals are widened to this, which holds 76 digits.
	decimalBytes = 32
)

// sortColumns returns the leaves that make a key.
func (s *schema) sortColumns(names []string) (leaves []*node, _ error) {
	for _, name := range names {
		c := s.column(name)
		if c == nil {
			return nil, fmt.Errorf("it lacks sort column %q", name)
		}
		if !c.isLeaf() || c.repetition() == footer.Repeated || !c.kind.Ordered() {
			return nil, fmt.Errorf("column %q is %s, by which a table cannot be sorted", name, s.typeName(name))
		}
		leaves = append(leaves, c)
	}
	return leaves, nil
}

func (s *schema) typeName(name string) string { return s.parts[partKey{nil, name}].field().ArrowName() }

// appendKey adds one item of a sort column to a key. The two zeros have one key and all NaNs another, as in pyarrow's
// and DuckDB's sorts.
func appendKey(key []byte, leaf *node, v *column.Vector, item int) []byte {
	if levelAt(v.Definitions, item) < leaf.maxDefinition {
		return append(key, keyNull)
	}
	key = append(key, keyPresent)
	switch stored := &leaf.stored; {
	case stored.Type == footer.Boolean:
		return append(key, byte(v.Numbers[item]))
	case !stored.HasTexts():
		return binary.BigEndian.AppendUint64(key, leaf.rank(v.Numbers[item]))
	case annotated[*footer.DecimalType](leaf):
		return appendDecimal(key, v.Texts[item].Data)
	default:
		return appendEscaped(key, v.Texts[item].Data)
	}
}

// rank orders a leaf's numbers, and is the same for a value in every width that a sort or version column may take.
func (n *node) rank(number uint64) uint64 {
	if n.stored.Type == footer.Int32 && n.unsigned() {
		return uint64(uint32(number))
	}
	return n.stored.Rank(number)
}

func appendDecimal(key, twosComplement []byte) []byte {
	start := len(key)
	key = appendExtended(key, twosComplement, decimalBytes)
	key[start] ^= 0x80
	return key
}

// appendExtended appends a two's complement integer, after as many copies of its sign as make it width bytes long.
func appendExtended(to, integer []byte, width int) []byte {
	var sign byte
	if len(integer) > 0 {
		sign = byte(int8(integer[0]) >> 7)
	}
	for range width - len(integer) {
		to = append(to, sign)
	}
	return append(to, integer...)
}

// appendEscaped ends a string so that it sorts before any longer one, whatever column follows.
func appendEscaped(key, text []byte) []byte {
	for {
		before, after, found := bytes.Cut(text, []byte{0})
		key = append(key, before...)
		if !found {
			return append(key, 0x00, 0x00)
		}
		key, text = append(key, 0x00, 0xff), after
	}
}
