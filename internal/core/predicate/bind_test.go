package predicate

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The table is sorted by host and n.
var testColumns = map[string]Column{
	"tenant": {Type: Type{Kind: Bytes}, IsPartition: true},
	"ts":     {Type: Type{Timestamp, 3}, Zone: "UTC", IsWindow: true},
	"host":   {Type: Type{Kind: Bytes}, KeyLayout: "t"},
	"n":      {Type: Type{Kind: Exact}, KeyLayout: "tu"},
	"price":  {Type: Type{Exact, 2}},
	"load":   {Type: Type{Kind: Float}, IsSingle: true},
	"note":   {Type: Type{Kind: Bytes}},
	"day":    {Type: Type{Kind: Date}},
	"paris":  {Type: Type{Timestamp, 6}, Zone: "Europe/Paris"},
	"clock":  {Type: Type{TimeOfDay, 3}},
	"took":   {Type: Type{Kind: Duration}},
	"up":     {Type: Type{Kind: Boolean}},
	"id":     {Type: Type{Kind: Bytes}, IsUUID: true},
}

func findColumn(name string) (Column, error) {
	if c, ok := testColumns[name]; ok {
		return c, nil
	}
	return Column{}, errors.New("no such column")
}

func mustParse(t *testing.T, text string) *tampv1.Predicate {
	t.Helper()
	p, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func mustBind(t *testing.T, text string) *tampv1.Condition {
	t.Helper()
	c, err := Bind(mustParse(t, text), findColumn)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestIntegersSortAsBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() *big.Int {
		n := new(big.Int).Lsh(big.NewInt(random.Int64N(5)-2), random.UintN(130))
		return n.Add(n, big.NewInt(random.Int64N(5)-2))
	}
	for range 20_000 {
		a, b := draw(), draw()
		form := AppendBig(nil, a)
		if bytes.Compare(form, AppendBig(nil, b)) != a.Cmp(b) || IntegerOf(string(form)).Cmp(a) != 0 ||
			a.IsInt64() && !bytes.Equal(form, AppendInt(nil, a.Int64())) || a.IsUint64() && !bytes.Equal(form, AppendUint(nil, a.Uint64())) {
			t.Fatalf("%v is %x, and %v is %x", a, form, b, AppendBig(nil, b))
		}
	}
}

func TestLiteralsTakeTheirColumnsType(t *testing.T) {
	number := func(n int64) []byte { return AppendInt(nil, n) }
	for text, values := range map[string]struct{ passes, fails []byte }{
		`n > 2.5`:                          {number(3), number(2)},
		`n <= -2.5`:                        {number(-3), number(-2)},
		`n IN (2.5, 4, 3, 3) `:             {number(4), number(2)},
		`n != '7'`:                         {number(8), number(7)},
		`price = 1.5`:                      {number(150), number(15)},
		`load = 0.1`:                       {AppendFloat(nil, float64(float32(0.1))), AppendFloat(nil, 0.1)},
		`load >= 0`:                        {AppendFloat(nil, math.Copysign(0, -1)), AppendFloat(nil, -1e-300)},
		`load > 'inf'`:                     {AppendFloat(nil, math.NaN()), AppendFloat(nil, math.Inf(1))},
		`note != ''`:                       {[]byte{0}, nil},
		`day < '1970-01-03 00:00:01'`:      {number(2), number(3)},
		`ts >= '1969-12-31 23:59:59.9995'`: {number(0), number(-1)},
		`paris = '1970-01-01T01:00:01+01'`: {number(1e6), number(3601e6)},
		`clock > '00:01'`:                  {number(60_001), number(60_000)},
		`took < '-1m'`:                     {number(-61), number(-60)},
		`up = true`:                        {number(1), number(0)},
		`id > '` + strings.Repeat("61", 16) + `'`: {[]byte("aaaaaaaaaaaaaaab"), []byte("aaaaaaaaaaaaaaaa")},
	} {
		if c := mustBind(t, text); !Passes(c, values.passes) || Passes(c, values.fails) {
			t.Errorf("%s has the edges %x", text, c.GetEdges())
		}
	}
	if !Passes(mustBind(t, `n < 1e999`), AppendUint(nil, math.MaxUint64)) || Passes(mustBind(t, `n < -1e999`), number(math.MinInt64)) {
		t.Error("a huge number is not beyond every value")
	}
}

func TestBindNamesTheCause(t *testing.T) {
	deep := mustParse(t, `n = 1`)
	for range MaxDepth {
		deep = &tampv1.Predicate{Operator: tampv1.Operator_OPERATOR_OR, Operands: []*tampv1.Predicate{deep}}
	}
	for want, p := range map[string]*tampv1.Predicate{
		"no such column":       mustParse(t, `n = 1 OR other = 1`),
		"give a number":        mustParse(t, `n = 'x'`),
		"give text":            mustParse(t, `note = 5`),
		"give a UUID":          mustParse(t, `id = 'ab'`),
		"TRUE or FALSE":        mustParse(t, `up = 1`),
		"write it as in":       mustParse(t, `ts > 1700000000`),
		"Z or an offset":       mustParse(t, `paris > '2026-01-31 10:00'`),
		"leave out the offset": mustParse(t, `day > '2026-01-31 10:00+02'`),
		"over 1000 parts":      mustParse(t, strings.Repeat(`n = 1 OR `, MaxParts)+`n = 1`),
		"nested":               deep,
		"has no operator":      nil,
		"one or more operands": {Operator: tampv1.Operator_OPERATOR_AND},
		"one or more values":   test("n", tampv1.Operator_OPERATOR_NOT_IN),
		"compared with NULL":   test("n", tampv1.Operator_OPERATOR_EQUAL, &tampv1.Value{}),
	} {
		if _, err := Bind(p, findColumn); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWhichFilesMayMatch(t *testing.T) {
	long := strings.Repeat("m", MaxBoundBytes)
	var packed []byte
	for _, b := range []Bounds{
		{Column: "price", Type: Type{Exact, 2}, HasValues: true, Least: string(AppendInt(nil, 100)), Most: string(AppendInt(nil, 200))},
		{Column: "note", Type: Type{Kind: Bytes}, Nulls: 200, HasValues: true, Least: "c", Most: long + "p"},
		{Column: "load", Type: Type{Kind: Float}, HasNaN: true},
		{Column: "day", Nulls: 300},
		{Column: "took", Type: Type{Duration, 3}, HasValues: true, Least: "\x80", Most: "\x80"},
	} {
		packed = b.Append(packed)
	}
	if !ValidBounds(string(packed), 300) || ValidBounds(string(packed), 301) || ValidBounds(string(packed[:len(packed)-1]), 300) {
		t.Error("only whole bounds that fit the rows are valid")
	}
	const key = "\x00h\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"
	file := &File{Cell{"a", 3600, 7199}, key + "\x05", key + "\x09", string(packed)}
	type verdict struct{ matches, hides bool }
	yes, no, hides := verdict{true, true}, verdict{}, verdict{hides: true}
	for text, want := range map[string]verdict{
		`tenant = 'a'`: yes, `tenant > 'a'`: no, `tenant IS NULL`: no,
		`ts < '1970-01-01 01:00'`: no, `ts <= '1970-01-01 01:00'`: yes, `ts > '1970-01-01 01:59:59.998'`: yes, `ts >= '1970-01-01 02:00'`: no,
		`host != 'h'`: no, `n IN (4, 10)`: no, `n = 9`: yes, `n IS NULL`: no,
		`price > 2`: hides, `price >= 2`: yes, `price IS NULL`: hides, `price > 2 OR n = 4`: hides, `price >= 2 AND n = 4`: no,
		`note IS NULL`: yes, `note < 'c'`: hides, `note = '` + long + `p'`: yes, `note >= 'n'`: hides,
		`load < 0`: yes, `day IS NOT NULL`: hides, `up = true`: yes, `took > '1h'`: yes,
	} {
		c := mustBind(t, text)
		if got := (verdict{MayMatch(c, file), MayShow(c, file, true)}); got != want {
			t.Errorf("%s: got %+v, want %+v", text, got, want)
		}
	}
}

func TestWhichTimesCutAStep(t *testing.T) {
	for text, want := range map[string]bool{
		`ts < '1970-01-03'`: false, `ts <= '1970-01-03'`: true, `ts >= '1970-01-02'`: true, `ts = '1970-01-11 00:01'`: false,
		`day < '1970-01-03'`: false, `day <= '1970-01-02'`: false, `day = '1970-01-03'`: true,
	} {
		if got := CutsStep(mustBind(t, text), 2*secondsPerDay, 10*secondsPerDay); got != want {
			t.Errorf("%s cuts a step of two days: %t", text, got)
		}
	}
}
