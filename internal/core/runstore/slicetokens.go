package runstore

import (
	"encoding/binary"
	"math"
	"sort"
)

// A Successor of several tokens is packed as a place with this position, Also, and the Successor without it.
const ofSlices Position = math.MaxUint64 - 3

const counterBytes = 8

// SuccessorOfSlices returns the Successor for the slices of one merge. Their counters must rise.
func SuccessorOfSlices(incarnation uint32, counters []uint64, at Place) Successor {
	var also []byte
	for _, counter := range counters[1:] {
		also = binary.BigEndian.AppendUint64(also, counter)
	}
	return Successor{From: Origin{Incarnation: incarnation, Counter: counters[0]}, At: at, Also: string(also)}
}

func (s Successor) also(i int) Origin {
	return Origin{Incarnation: s.From.Incarnation, Counter: binary.BigEndian.Uint64([]byte(s.Also[i*counterBytes:][:counterBytes]))}
}

// Tokens yields every token that wrote the successor's files, by rising counter.
func (s Successor) Tokens(yield func(Origin) bool) {
	for i, more := 0, yield(s.From); more && i < len(s.Also)/counterBytes; i++ {
		more = yield(s.also(i))
	}
}

// Has reports whether a token is one of those.
func (s Successor) Has(token Origin) bool {
	if token == s.From || s.Also == "" {
		return token == s.From
	}
	n := len(s.Also) / counterBytes
	i := sort.Search(n, func(i int) bool { return s.also(i).Counter >= token.Counter })
	return i < n && s.also(i) == token
}
