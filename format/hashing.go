package format

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// XXH64 takes whole stripes of 32 bytes first, and then the rest. Keys that follow each other often differ only in that rest,
// and a short key or value has nothing else. So this file has XXH64's last steps, which the library cannot start from.

const (
	stripeBytes = 32

	prime1 uint64 = 0x9e3779b185ebca87
	prime2 uint64 = 0xc2b2ae3d27d4eb4f
	prime3 uint64 = 0x165667b19e3779f9
	prime4 uint64 = 0x85ebca77c2b2ae63
	prime5 uint64 = 0x27d4eb2f165667c5
)

// hashRows sets each row's Digest to its [Row.Hash], and returns their sum.
func hashRows(rows []Entry) (sum uint64) {
	// state is the hash's after this stripe. It is 0 until there has been one.
	var stripe [4]uint64
	var state uint64
	for i := range rows {
		e := &rows[i]
		var h uint64
		switch key := e.Key; len(key) / stripeBytes {
		case 0:
			h = finishHash(prime5+uint64(len(key)), key)
		case 1:
			a, b := binary.LittleEndian.Uint64(key[:8]), binary.LittleEndian.Uint64(key[8:16])
			c, d := binary.LittleEndian.Uint64(key[16:24]), binary.LittleEndian.Uint64(key[24:32])
			if (a^stripe[0])|(b^stripe[1])|(c^stripe[2])|(d^stripe[3]) != 0 || state == 0 {
				stripe, state = [4]uint64{a, b, c, d}, hashStripe(a, b, c, d)
			}
			h = finishHash(state+uint64(len(key)), key[stripeBytes:])
		default:
			h = xxhash.Sum64(key)
		}
		switch value := e.Value; {
		case e.Deleted:
			e.Digest = rowHash(h, 0)
		case len(value) == 8:
			e.Digest = rowHash(h, avalanche(addWord(prime5+8, binary.LittleEndian.Uint64(value))))
		case len(value) < stripeBytes:
			e.Digest = rowHash(h, finishHash(prime5+uint64(len(value)), value))
		default:
			e.Digest = rowHash(h, xxhash.Sum64(value))
		}
		sum += e.Digest
	}
	return sum
}

func round(lane, word uint64) uint64 { return bits.RotateLeft64(lane+word*prime2, 31) * prime1 }

// hashStripe returns the state after a first and only stripe.
func hashStripe(a, b, c, d uint64) uint64 {
	one, two := prime1, prime2 // As variables, they may overflow.
	a, b, c, d = round(one+two, a), round(two, b), round(0, c), round(-one, d)
	h := bits.RotateLeft64(a, 1) + bits.RotateLeft64(b, 7) + bits.RotateLeft64(c, 12) + bits.RotateLeft64(d, 18)
	merge := func(h, lane uint64) uint64 { return (h^round(0, lane))*prime1 + prime4 }
	return merge(merge(merge(merge(h, a), b), c), d)
}

func addWord(h, word uint64) uint64 { return bits.RotateLeft64(h^round(0, word), 27)*prime1 + prime4 }

// finishHash takes the bytes after the last stripe.
func finishHash(h uint64, rest []byte) uint64 {
	at := 0
	for ; at+8 <= len(rest); at += 8 {
		h = addWord(h, binary.LittleEndian.Uint64(rest[at:at+8]))
	}
	if at+4 <= len(rest) {
		h = bits.RotateLeft64(h^uint64(binary.LittleEndian.Uint32(rest[at:at+4]))*prime1, 23)*prime2 + prime3
		at += 4
	}
	for ; at < len(rest); at++ {
		h = bits.RotateLeft64(h^uint64(rest[at])*prime5, 11) * prime1
	}
	return avalanche(h)
}

func avalanche(h uint64) uint64 {
	h = (h ^ h>>33) * prime2
	h = (h ^ h>>29) * prime3
	return h ^ h>>32
}
