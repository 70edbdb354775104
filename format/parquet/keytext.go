package parquet

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// KeyRange returns the keys of the rows whose first sort column is from least to most, both included. Each is written
// as [Scan] shows it, except that bytes stand for themselves. An end that is empty is open, but leaves out nulls if the
// other end is given.
func KeyRange(table *tampv1.TableSpec, least, most string) (keys format.KeyRange, _ error) {
	c, err := newCodec(table)
	if err != nil || least == "" && most == "" {
		return keys, err
	}
	name := c.options.SortBy[0]
	at := slices.IndexFunc(c.options.Columns, func(c columns.Column) bool { return c.Name == name })
	if at < 0 {
		return keys, fmt.Errorf("table %q does not declare the type of its sort column %q, so it cannot be searched by key", table.GetName(), name)
	}
	typeText := strings.TrimSuffix(c.options.Columns[at].Type, " NOT NULL")
	ends := [2][]byte{}
	for i, text := range [2]string{least, most} {
		if text == "" {
			continue
		}
		value, err := parseKey(typeText, text)
		if err != nil {
			return keys, fmt.Errorf("table %q is sorted by %q, which is %s, and %q is no such value: %w", table.GetName(), name, typeText, text, err)
		}
		ends[i] = append([]byte{keyPresent}, value...)
	}
	// What follows a value in a key starts with 00 or 01, so ff is above it. A null is above any run of ff.
	if ends[1] == nil {
		ends[1] = append([]byte{keyPresent}, slices.Repeat([]byte{0xff}, format.MaxKeyBytes-2)...)
	}
	return format.KeyRange{Min: ends[0], Max: append(ends[1], 0xff)}, nil
}

var (
	leafPattern    = regexp.MustCompile(`^(\w+)(?:\((\d+)\))?(?:/(\w+)(?:\((\w+),?(.*)\))?)?$`)
	decimalPattern = regexp.MustCompile(`^[-+]?\d*\.?\d*$`)
	timeUnits      = map[string]time.Duration{"MILLIS": time.Millisecond, "MICROS": time.Microsecond, "NANOS": time.Nanosecond}
)

// parseKey returns a value's part of a key.
func parseKey(typeText, text string) ([]byte, error) {
	parts := leafPattern.FindStringSubmatch(typeText)
	if parts == nil {
		return nil, errors.ErrUnsupported
	}
	physical, annotation, first, second := parts[1], parts[3], parts[4], parts[5]
	isInteger := strings.HasPrefix(physical, "INT")
	switch {
	case physical == "BOOLEAN":
		value, err := strconv.ParseBool(text)
		return []byte{byte(column.One(value))}, err
	case physical == "FLOAT" || physical == "DOUBLE":
		value, err := strconv.ParseFloat(text, map[string]int{"FLOAT": 32, "DOUBLE": 64}[physical])
		double := column.Leaf{Type: footer.Double, Width: 8, Order: column.Floating}
		return binary.BigEndian.AppendUint64(nil, double.Rank(math.Float64bits(value))), err
	case annotation == "DECIMAL":
		return parseDecimalKey(text, second, isInteger)
	case annotation == "UUID":
		value, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
		return appendEscaped(nil, value), err
	case !isInteger:
		return appendEscaped(nil, []byte(text)), nil
	case strings.HasPrefix(annotation, "UINT"):
		value, err := strconv.ParseUint(text, 10, 64)
		return binary.BigEndian.AppendUint64(nil, value), err
	}
	value, err := parseStoredInteger(text, annotation, timeUnits[first], second != "")
	return signedKey(value), err
}

func signedKey(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)^1<<63) }

var errTooFine = errors.New("it has more digits than the column keeps")

func parseStoredInteger(text, annotation string, unit time.Duration, zoned bool) (int64, error) {
	var layout string
	switch {
	case annotation == "DATE":
		day, err := time.Parse(time.DateOnly, text)
		return day.Unix() / (24 * 60 * 60), err
	case annotation == "TIME":
		text, layout = "1970-01-01T"+text, localTime
	case annotation == "TIMESTAMP" && zoned:
		layout = time.RFC3339Nano
	case annotation == "TIMESTAMP":
		layout = localTime
	default:
		return strconv.ParseInt(text, 10, 64)
	}
	at, err := time.Parse(layout, text)
	if err != nil || unit == 0 {
		return 0, fmt.Errorf("write it as in %s", layout)
	}
	perSecond := int64(time.Second / unit)
	if at.Nanosecond()%int(unit) != 0 || max(at.Unix(), -at.Unix()) >= math.MaxInt64/perSecond {
		return 0, errTooFine
	}
	return at.Unix()*perSecond + int64(at.Nanosecond())/int64(unit), nil
}

func parseDecimalKey(text, scale string, isInteger bool) ([]byte, error) {
	value, ok := new(big.Rat), decimalPattern.MatchString(text)
	if ok {
		_, ok = value.SetString(text + "e" + scale)
	}
	switch unscaled := value.Num(); {
	case !ok:
		return nil, errors.New("write it in decimal digits")
	case !value.IsInt() || unscaled.BitLen() >= 8*decimalBytes-1 || isInteger && !unscaled.IsInt64():
		return nil, errTooFine
	case isInteger:
		return signedKey(unscaled.Int64()), nil
	default:
		return unscaled.Add(unscaled, new(big.Int).Lsh(big.NewInt(1), 8*decimalBytes-1)).FillBytes(make([]byte, decimalBytes)), nil
	}
}
