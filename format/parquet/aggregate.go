package parquet

import (
	"bytes"
	"math"
	"math/big"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An accumulator makes one value of a stretch of a leaf's rows.
type accumulator interface {
	add(v *column.Vector, item int)
	// end appends the value, and begins again. It is given the stretch's last row.
	end(to *column.Vector, last column.Vector)
}

func newAccumulator(leaf *node, aggregate tampv1.Aggregate) accumulator {
	switch aggregate {
	case tampv1.Aggregate_AGGREGATE_MIN:
		return &extreme{leaf: leaf, form: leaf.valueForm(), order: -1}
	case tampv1.Aggregate_AGGREGATE_MAX:
		return &extreme{leaf: leaf, form: leaf.valueForm(), order: 1}
	case tampv1.Aggregate_AGGREGATE_SUM, tampv1.Aggregate_AGGREGATE_COUNT:
		return &total{leaf: leaf, countsNulls: aggregate == tampv1.Aggregate_AGGREGATE_COUNT}
	default:
		return lastValue{}
	}
}

type lastValue struct{}

func (lastValue) add(*column.Vector, int)                   {}
func (lastValue) end(to *column.Vector, last column.Vector) { to.Append(last) }

func (n *node) isNull(v *column.Vector, item int) bool {
	return levelAt(v.Definitions, item) < n.maxDefinition
}

// appendValue adds a row that is not null to a leaf that is a column. It keeps the text.
func (n *node) appendValue(to *column.Vector, number uint64, text []byte) {
	if n.maxDefinition > 0 {
		to.Definitions = append(to.Definitions, n.maxDefinition)
	}
	if n.stored.HasTexts() {
		to.Texts = append(to.Texts, column.NewText(text))
	} else {
		to.Numbers = append(to.Numbers, number)
	}
}

// An extreme is a minimum or a maximum.
type extreme struct {
	leaf *node
	form valueForm
	// order is how a better value compares with the best.
	order int
	found bool
	// best is in the form that sorts. number or text is the same as it is stored.
	best, space, text []byte
	number            uint64
}

func (e *extreme) add(v *column.Vector, item int) {
	switch {
	case e.leaf.isNull(v, item):
	case len(v.Numbers) > 0:
		rank, best := e.leaf.stored.Rank(v.Numbers[item]), e.leaf.stored.Rank(e.number)
		if !e.found || rank != best && (rank > best) == (e.order > 0) {
			e.found, e.number = true, v.Numbers[item]
		}
	default:
		if value := e.form.ofText(&e.space, v.Texts[item].Data); !e.found || bytes.Compare(value, e.best) == e.order {
			e.found, e.best, e.text = true, append(e.best[:0], value...), append(e.text[:0], v.Texts[item].Data...)
		}
	}
}

func (e *extreme) end(to *column.Vector, last column.Vector) {
	if e.found {
		e.leaf.appendValue(to, e.number, bytes.Clone(e.text))
	} else {
		to.Append(last)
	}
	e.found = false
}

// A total is a sum or a count. A room has made sure that it fits.
type total struct {
	leaf               *node
	countsNulls, found bool
	number             uint64
	wide, term         big.Int
}

func (t *total) add(v *column.Vector, item int) {
	switch isNull := t.leaf.isNull(v, item); {
	case isNull && !t.countsNulls:
		return
	case isNull:
		t.number++
	case len(v.Texts) > 0:
		t.wide.Add(&t.wide, setTwosComplement(&t.term, v.Texts[item].Data))
	case t.leaf.stored.Type == footer.Double && t.found:
		t.number = math.Float64bits(math.Float64frombits(t.number) + math.Float64frombits(v.Numbers[item]))
	default:
		t.number += v.Numbers[item]
	}
	t.found = true
}

func (t *total) end(to *column.Vector, last column.Vector) {
	switch {
	case !t.found:
		to.Append(last)
	case t.leaf.stored.HasTexts():
		t.leaf.appendValue(to, 0, twosComplement(&t.wide, int(t.leaf.kind.Length)))
	case t.leaf.stored.Type == footer.Int32:
		t.leaf.appendValue(to, uint64(int32(t.number)), nil)
	default:
		t.leaf.appendValue(to, t.number, nil)
	}
	t.found, t.number = false, 0
	t.wide.SetInt64(0)
}

func setTwosComplement(n *big.Int, stored []byte) *big.Int {
	if n.SetBytes(stored); len(stored) > 0 && stored[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(stored))))
	}
	return n
}

// twosComplement takes a width of 0 for as few bytes as will do.
func twosComplement(n *big.Int, width int) []byte {
	if width == 0 {
		width = n.BitLen()/8 + 1
	}
	if n.Sign() < 0 {
		n = new(big.Int).Add(n, new(big.Int).Lsh(big.NewInt(1), uint(8*width)))
	}
	return n.FillBytes(make([]byte, width))
}

// A room keeps a stretch's sum within its column's type. It adds magnitudes, so the sum of any part of the stretch fits too.
type room struct {
	leaf                    *node
	countsNulls, isUnsigned bool
	// The wide ones are for decimals that are stored as bytes.
	used, limit               uint64
	wideUsed, wideLimit, term big.Int
	floatUsed                 float64
}

// roomOf returns nil for an aggregate that cannot overflow.
func roomOf(leaf *node, aggregate tampv1.Aggregate) *room {
	r := &room{leaf: leaf, countsNulls: aggregate == tampv1.Aggregate_AGGREGATE_COUNT, isUnsigned: leaf.unsigned(), limit: math.MaxInt64}
	if aggregate != tampv1.Aggregate_AGGREGATE_SUM && !r.countsNulls {
		return nil
	}
	if bits, signed := leaf.kind.Integer(); bits > 0 {
		r.limit = math.MaxUint64 >> (64 - bits + column.One(signed))
	} else if precision, _ := leaf.kind.Decimal(); precision > 0 {
		r.wideLimit.Sub(r.wideLimit.Exp(big.NewInt(10), big.NewInt(int64(precision)), nil), big.NewInt(1))
		r.limit = r.wideLimit.Uint64()
	}
	return r
}

// take adds a row, and reports whether it fits. If not, it has begun the next stretch.
func (r *room) take(v *column.Vector, item int, isFirst bool) (fits bool) {
	if len(v.Texts) > 0 {
		size := r.term.Abs(setTwosComplement(&r.term, v.Texts[item].Data))
		if fits = r.wideUsed.Add(&r.wideUsed, size).Cmp(&r.wideLimit) <= 0; isFirst || !fits {
			r.wideUsed.Set(size)
		}
		return fits || isFirst
	}
	if r.leaf.stored.Type == footer.Double {
		size := math.Abs(math.Float64frombits(v.Numbers[item]))
		if r.leaf.isNull(v, item) || math.IsNaN(size) || math.IsInf(size, 0) {
			size = 0 // No other term changes what these make of a sum.
		}
		r.floatUsed += size
		if fits = !math.IsInf(r.floatUsed, 0); isFirst || !fits {
			r.floatUsed = size
		}
		return fits || isFirst
	}
	size := v.Numbers[item]
	switch {
	case r.leaf.isNull(v, item):
		size = uint64(column.One(r.countsNulls))
	case r.isUnsigned && r.leaf.stored.Type == footer.Int32:
		size = uint64(uint32(size))
	case !r.isUnsigned && int64(size) < 0:
		size = -size
	}
	if fits = r.used <= r.limit && size <= r.limit-r.used; isFirst || !fits {
		r.used = 0
	}
	r.used += size
	return fits || isFirst
}
