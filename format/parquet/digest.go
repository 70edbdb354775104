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

func mix(v uint64) uint64 { return foldProduct(v ^ mixMask) }

const mixMask = 0xa0761d6478bd642f

func foldProduct(v uint64) uint64 {
	hi, lo := bits.Mul64(v, 0x9e3779b97f4a7c15)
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
	salt, most, groups := h.salt, h.leaf.maxDefinition, h.groups
	switch {
	case h.leaf.maxRepetition > 0:
		values := h.valueHashes(v, buffer)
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
		values := h.valueHashes(v, buffer)
		definitions, sums := v.Definitions[:len(values)], sums[:len(values)]
		for i, value := range values {
			sums[i] += groups[definitions[i]] + mix(value^salt)&-uint64(column.One(definitions[i] == most))
		}
	case h.leaf.stored.HasTexts() && !annotated[*footer.DecimalType](h.leaf):
		for s := range column.Repeats(v.Texts) {
			if s.IsWhole {
				addToEach(sums[s.From:s.To], mix(v.Texts[s.From].Hash^salt))
			} else {
				addTexts(sums[s.From:s.To], v.Texts[s.From:s.To], salt)
			}
		}
		addToEach(sums[:len(v.Texts)], groups[most])
	default:
		values := h.valueHashes(v, buffer)
		for s := range column.Repeats(values) {
			if s.IsWhole {
				addToEach(sums[s.From:s.To], mix(values[s.From]^salt))
			} else {
				addValues(sums[s.From:s.To], values[s.From:s.To], salt)
			}
		}
		addToEach(sums[:len(values)], groups[most])
	}
}

// These three are functions of their own, and take several at a time, so that their loops keep everything in registers.

//go:noinline
func addValues(sums, values []uint64, salt uint64) {
	values, mask, i := values[:len(sums)], salt^mixMask, 0
	for ; i < len(sums)-3; i += 4 {
		sums[i] += foldProduct(values[i] ^ mask)
		sums[i+1] += foldProduct(values[i+1] ^ mask)
		sums[i+2] += foldProduct(values[i+2] ^ mask)
		sums[i+3] += foldProduct(values[i+3] ^ mask)
	}
	for ; i < len(sums); i++ {
		sums[i] += foldProduct(values[i] ^ mask)
	}
}

//go:noinline
func addTexts(sums []uint64, texts []*column.Text, salt uint64) {
	texts, mask, i := texts[:len(sums)], salt^mixMask, 0
	for ; i < len(sums)-3; i += 4 {
		sums[i] += foldProduct(texts[i].Hash ^ mask)
		sums[i+1] += foldProduct(texts[i+1].Hash ^ mask)
		sums[i+2] += foldProduct(texts[i+2].Hash ^ mask)
		sums[i+3] += foldProduct(texts[i+3].Hash ^ mask)
	}
	for ; i < len(sums); i++ {
		sums[i] += foldProduct(texts[i].Hash ^ mask)
	}
}

//go:noinline
func addToEach(sums []uint64, hash uint64) {
	if hash == 0 {
		return
	}
	for ; len(sums) >= 8; sums = sums[8:] {
		s := (*[8]uint64)(sums)
		s[0], s[1], s[2], s[3] = s[0]+hash, s[1]+hash, s[2]+hash, s[3]+hash
		s[4], s[5], s[6], s[7] = s[4]+hash, s[5]+hash, s[6]+hash, s[7]+hash
	}
	for i := range sums {
		sums[i] += hash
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
