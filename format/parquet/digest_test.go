package parquet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

func TestAStretchOfOneValueHashesAsItsRowsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		h := hasher{leaf: &node{}, salt: random.Uint64(), groups: []uint64{random.Uint64N(2)}}
		h.leaf.stored.Type = []footer.Type{footer.Int64, footer.ByteArray}[random.IntN(2)]
		var v column.Vector
		var want []uint64
		for range 1 + random.IntN(60) {
			value, n := random.Uint64N(3), 1+random.IntN(1<<random.IntN(9))
			if text := column.NewText(fmt.Append(nil, value)); h.leaf.stored.HasTexts() {
				v.Texts, value = append(v.Texts, slices.Repeat([]*column.Text{text}, n)...), text.Hash
			} else {
				v.Numbers = append(v.Numbers, slices.Repeat([]uint64{value}, n)...)
			}
			want = append(want, slices.Repeat([]uint64{7 + h.groups[0] + mix(value^h.salt)}, n)...)
		}
		sums := slices.Repeat([]uint64{7}, len(want))
		if h.add(sums, &v, new([]uint64)); !slices.Equal(sums, want) {
			t.Fatalf("%v have other sums", h.leaf.stored.Type)
		}
	}
}
