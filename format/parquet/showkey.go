package parquet

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// KeyPrinter returns a function that appends a stored key to text, as the values of its sort columns with commas between
// them. Each value is written as [KeyRange] takes it. Whatever cannot be decoded, as in a table that declares no
// columns, is written in hexadecimal.
func KeyPrinter(table *tampv1.TableSpec) func(text, key []byte) []byte {
	var types []keyType
	if c, err := newCodec(table); err == nil {
		for _, name := range c.table.SortBy {
			t, err := c.keyTypeOf(name)
			if err != nil {
				break
			}
			types = append(types, t)
		}
	}
	return func(text, key []byte) []byte {
		for i := 0; len(key) > 0; i++ {
			if i > 0 {
				text = append(text, ',')
			}
			var value, rest []byte
			var whole bool
			if i < len(types) && key[0] == keyPresent {
				value, rest, whole = types[i].cut(key[1:])
			}
			switch {
			case whole:
				text, key = types[i].appendText(text, value), rest
			case i < len(types) && key[0] == keyNull:
				text, key = append(text, "null"...), key[1:]
			default:
				return fmt.Appendf(text, "0x%x", key)
			}
		}
		return text
	}
}

// cut takes one value from the start of a key, and undoes its escaping.
func (t keyType) cut(key []byte) (value, rest []byte, whole bool) {
	var width int
	switch {
	case t.physical == "BOOLEAN":
		width = 1
	case t.isInteger(), t.floatBits() > 0:
		width = 8
	case t.annotation == "DECIMAL":
		width = decimalBytes
	default:
		return cutEscaped(key)
	}
	if len(key) < width {
		return nil, nil, false
	}
	return key[:width], key[width:], true
}

// cutEscaped undoes appendEscaped.
func cutEscaped(key []byte) (text, rest []byte, whole bool) {
	for {
		before, after, _ := bytes.Cut(key, []byte{0})
		switch {
		case len(after) == 0:
			return nil, nil, false
		case after[0] == 0 && text == nil:
			return before, after[1:], true
		case after[0] == 0:
			return append(text, before...), after[1:], true
		}
		text, key = append(append(text, before...), 0), after[1:]
	}
}

// appendText undoes parse.
func (t keyType) appendText(text, value []byte) []byte {
	switch {
	case t.physical == "BOOLEAN":
		return strconv.AppendBool(text, value[0] != 0)
	case t.floatBits() > 0:
		return strconv.AppendFloat(text, floatOfRank(binary.BigEndian.Uint64(value)), 'g', -1, t.floatBits())
	case t.annotation == "DECIMAL":
		unscaled := new(big.Int).SetBytes(value)
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(value)-1)))
		scale, _ := strconv.Atoi(t.second)
		return append(text, decimalText(unscaled, scale)...)
	case t.annotation == "UUID" && len(value) == 16:
		return append(text, uuidText(value)...)
	case t.isText():
		return append(text, value...)
	case !t.isInteger():
		return base64.StdEncoding.AppendEncode(text, value)
	case strings.HasPrefix(t.annotation, "UINT"):
		return strconv.AppendUint(text, binary.BigEndian.Uint64(value), 10)
	}
	integer := int64(binary.BigEndian.Uint64(value) ^ 1<<63)
	unit, hasUnit := timeUnits[t.first]
	switch {
	case t.annotation == "DATE":
		return time.Unix(integer*secondsPerDay, 0).UTC().AppendFormat(text, time.DateOnly)
	case t.timeLayout() != "" && hasUnit:
		perSecond := int64(time.Second / unit)
		return time.Unix(integer/perSecond, integer%perSecond*int64(unit)).UTC().AppendFormat(text, t.timeLayout())
	}
	return strconv.AppendInt(text, integer, 10)
}

// floatOfRank undoes column.Leaf.Rank.
func floatOfRank(rank uint64) float64 {
	if rank>>63 == 1 {
		return math.Float64frombits(rank &^ (1 << 63))
	}
	return math.Float64frombits(^rank)
}
