package parquet

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A file's column digest is the sum, over its rows, of mix(the sum of what each leaf adds to the row). The inner sum
// lets a merge hash one column at a time. The outer mix is not linear, so a value that moves to another row changes
// the digest. Digests are stored, so none of this may ever change.
//
// A leaf adds, for each value, a hash of the value, of the leaf's path and of the value's place in the row. The first
// leaf of each list or struct also adds a constant for every time that group is there. Nulls add nothing and levels are
// not hashed, so a row keeps its hash when a merge adds a column or a field, makes one nullable, or stores a decimal
// in another way.

func mix(v uint64) uint64 {
	hi, lo := bits.Mul64(v^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

// hasher adds one leaf to the sums of rows.
type hasher struct {
	leaf *node
	salt uint64
	// groups has what an item adds for the groups that it begins, by its repetition level and then its definition level.
	groups []uint64
}

func newHasher(leaf *node) hasher {
	levels := int(leaf.maxDefinition) + 1
	h := hasher{leaf, xxhash.Sum64String(leaf.path), make([]uint64, levels*(int(leaf.maxRepetition)+1))}
	for n := leaf.parent; n.parent != nil && n.firstLeaf() == leaf; n = n.parent {
		for repetition := range int(n.maxRepetition) + 1 {
			for definition := int(n.maxDefinition); definition < levels; definition++ {
				h.groups[repetition*levels+definition] += xxhash.Sum64String(n.path)
			}
		}
	}
	return h
}

// add takes one row of v for each sum. It may use *buffer.
func (h *hasher) add(sums []uint64, v *column.Vector, buffer *[]uint64) {
	values, salt, most, groups := h.valueHashes(v, buffer), h.salt, h.leaf.maxDefinition, h.groups
	switch {
	case h.leaf.maxRepetition > 0:
		row, place, levels := -1, uint64(0), int(most)+1
		definitions, repetitions := v.Definitions[:len(values)], v.Repetitions[:len(values)]
		for i, value := range values {
			definition, repetition := definitions[i], repetitions[i]
			begins := column.One(repetition == 0)
			row, place = row+begins, (place+1<<8)&uint64(begins-1)
			present := -uint64(column.One(definition == most))
			sums[row] += groups[int(repetition)*levels+int(definition)] + mix(value^salt*(2*(place+uint64(repetition))+1))&present
		}
	case v.Nulls(&h.leaf.stored) > 0:
		definitions, sums := v.Definitions[:len(values)], sums[:len(values)]
		for i, value := range values {
			sums[i] += groups[definitions[i]] + mix(value^salt)&-uint64(column.One(definitions[i] == most))
		}
	default:
		addValues(sums, values, salt, groups[most])
	}
}

// addValues is a function of its own, and takes four at a time, so that its loop keeps everything in registers.
//
//go:noinline
func addValues(sums, values []uint64, salt, own uint64) {
	for ; len(values) >= 4 && len(sums) >= 4; sums, values = sums[4:], values[4:] {
		sums[0] += own + mix(values[0]^salt)
		sums[1] += own + mix(values[1]^salt)
		sums[2] += own + mix(values[2]^salt)
		sums[3] += own + mix(values[3]^salt)
	}
	for i, value := range values {
		sums[i] += own + mix(value^salt)
	}
}

// valueHashes returns 64 bits for each item: a number's own, or the hash of a text.
func (h *hasher) valueHashes(v *column.Vector, buffer *[]uint64) []uint64 {
	if !h.leaf.stored.HasTexts() {
		return v.Numbers
	}
	hashes := column.Resize(buffer, len(v.Texts))[:len(v.Texts)]
	if annotated[*footer.DecimalType](h.leaf) {
		for i, text := range v.Texts {
			hashes[i] = decimalHash(text.Data)
		}
		return hashes
	}
	for i, text := range v.Texts {
		hashes[i] = text.Hash
	}
	return hashes
}

// decimalHash gives a decimal in bytes what it would have as an INT64, if it fits one.
func decimalHash(integer []byte) (hash uint64) {
	integer = column.TrimInteger(integer)
	if len(integer) > 8 || len(integer) == 0 {
		return xxhash.Sum64(integer)
	}
	hash = uint64(int8(integer[0]))
	for _, b := range integer[1:] {
		hash = hash<<8 | uint64(b)
	}
	return hash
}
