package predicate

import (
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

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The limits on digits keep a number's cost small.
var decimalPattern = regexp.MustCompile(`^[-+]?(\d{1,100}(\.\d{0,100})?|\.\d{1,100})([eE][-+]?\d{1,3})?$`)

var errNoNumber = errors.New("give a number")

func (c *Column) spanOf(v *tampv1.Value) (span, error) {
	switch c.Kind {
	case Boolean:
		if _, ok := v.GetValue().(*tampv1.Value_Boolean); !ok {
			return span{}, errors.New("give TRUE or FALSE")
		}
		return exactSpan(big.NewRat(int64(flagIf(v.GetBoolean(), 1)), 1), 0), nil
	case Float:
		f, err := c.floatOf(v)
		return pointSpan(AppendFloat(nil, f)), err
	case Bytes:
		text, err := c.bytesOf(v)
		return pointSpan(text), err
	}
	read := c.timeOf
	if c.Kind == Exact {
		if c.IsMarked && v.GetText() != "" {
			return span{}, errors.New("its stored numbers stand for other values, so give such a number, with no quotes")
		}
		read = numberOf
	}
	number, err := read(v)
	if err != nil {
		return span{}, err
	}
	if c.Kind == Date {
		number.Quo(number, big.NewRat(secondsPerDay, 1))
	}
	return exactSpan(number, c.Scale), nil
}

func pointSpan(value []byte) span { return span{value, append(slices.Clip(value), 0)} }

func exactSpan(number *big.Rat, scale byte) span {
	scaled := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	floor, rest := scaled.DivMod(scaled.Mul(scaled, number.Num()), number.Denom(), new(big.Int))
	above := AppendBig(nil, new(big.Int).Add(floor, big.NewInt(1)))
	if rest.Sign() != 0 {
		return span{above, above}
	}
	return span{AppendBig(nil, floor), above}
}

// digitsOf returns "" for a value that cannot be a number.
func digitsOf(v *tampv1.Value) string {
	switch v := v.GetValue().(type) {
	case *tampv1.Value_Integer:
		return strconv.FormatInt(v.Integer, 10)
	case *tampv1.Value_Real:
		if v.Real == math.Trunc(v.Real) && math.Abs(v.Real) < 1e80 {
			return strconv.FormatFloat(v.Real, 'f', 0, 64)
		}
		return strconv.FormatFloat(v.Real, 'g', -1, 64)
	}
	return v.GetDecimal() + v.GetText()
}

func numberOf(v *tampv1.Value) (*big.Rat, error) {
	if digits := digitsOf(v); decimalPattern.MatchString(digits) {
		if number, ok := new(big.Rat).SetString(digits); ok {
			return number, nil
		}
	}
	return nil, errNoNumber
}

func (c *Column) floatOf(v *tampv1.Value) (float64, error) {
	if _, ok := v.GetValue().(*tampv1.Value_Real); ok {
		return v.GetReal(), nil
	}
	width := 64
	if c.IsSingle {
		width = 32
	}
	f, err := strconv.ParseFloat(digitsOf(v), width)
	if exact, _ := numberOf(v); err != nil || f == 0 && exact != nil && exact.Sign() != 0 {
		return 0, fmt.Errorf("%w that it can hold", errNoNumber)
	}
	return f, nil
}

func (c *Column) bytesOf(v *tampv1.Value) ([]byte, error) {
	switch v := v.GetValue().(type) {
	case *tampv1.Value_Binary:
		return v.Binary, nil
	case *tampv1.Value_Text:
		switch isUUID := c.IsUUID || c.IsBinary && c.Width != len(v.Text) && uuidPattern.MatchString(v.Text); {
		case !isUUID:
			return []byte(v.Text), nil
		case !c.IsUUID && c.Width == 0:
			return nil, errors.New("it may hold a UUID as 16 bytes or as its text, so give the bytes")
		}
		if id, err := hex.DecodeString(strings.ReplaceAll(v.Text, "-", "")); err == nil && len(id) == 16 {
			return id, nil
		}
		return nil, errors.New("give a UUID")
	}
	return nil, errors.New("give text, which is written in single quotes")
}

// timeOf returns seconds.
func (c *Column) timeOf(v *tampv1.Value) (*big.Rat, error) {
	elapsed, err := v.GetTime(), error(nil)
	if elapsed == nil {
		elapsed, err = c.parseTime(v.GetText())
	}
	seconds := big.NewRat(int64(elapsed.GetNanos()), 1e9)
	return seconds.Add(seconds, big.NewRat(elapsed.GetSeconds(), 1)), err
}

func elapsedAt(at time.Time) *tampv1.Elapsed {
	return &tampv1.Elapsed{Seconds: at.Unix(), Nanos: uint32(at.Nanosecond())}
}

// Package time drops the digits after the ninth.
var tooFinePattern = regexp.MustCompile(`[.,]\d{10}`)

func (c *Column) parseTime(text string) (*tampv1.Elapsed, error) {
	switch {
	case tooFinePattern.MatchString(text):
		return nil, errors.New("give at most nine digits after the point")
	case c.Kind == Duration:
		length, err := time.ParseDuration(text)
		if err != nil {
			return nil, errors.New("write it as in '1h30m'")
		}
		return elapsedAt(time.Unix(0, int64(length))), nil
	case c.Kind == TimeOfDay && text == "24:00:00":
		return &tampv1.Elapsed{Seconds: secondsPerDay}, nil
	case c.Kind == TimeOfDay:
		if at, hasZone, ok := parseTimestamp("1970-01-01T" + text); ok && !hasZone {
			return elapsedAt(at), nil
		}
		return nil, errors.New("write it as in '15:04:05'")
	}
	at, hasZone, ok := parseTimestamp(text)
	switch _, offset := at.Zone(); {
	case !ok:
		return nil, errors.New("write it as in '2026-01-31' or '2026-01-31T15:04:05Z'")
	case c.Zone == "" && offset != 0:
		return nil, errors.New("the column has no time zone, so leave out the offset")
	case !hasZone && !slices.Contains([]string{"", "UTC", "Etc/UTC", "+00:00"}, c.Zone):
		return nil, errors.New("end it with Z or an offset, such as +01:00")
	}
	return elapsedAt(at), nil
}

func parseTimestamp(text string) (_ time.Time, hasZone, ok bool) {
	text = strings.Replace(text, " ", "T", 1)
	for _, clock := range []string{"T15:04:05", "T15:04"} {
		for _, zone := range []string{"Z07:00", "", "Z07"} {
			if at, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return at, zone != "", true
			}
		}
	}
	day, err := time.Parse(time.DateOnly, text)
	return day, false, err == nil
}
