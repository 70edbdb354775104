// Package avro writes and reads the parts of Avro that Iceberg's manifests use.
package avro

import (
	"encoding/binary"
	"errors"
)

// An Encoder appends values. Avro gives ints and longs one form.
type Encoder []byte

// Long appends a number, a union's branch, or the count of a block of items.
func (e Encoder) Long(n int64) Encoder { return binary.AppendVarint(e, n) }

// Text appends a string or bytes.
func (e Encoder) Text(s string) Encoder { return append(e.Long(int64(len(s))), s...) }

// Bytes is Text for a slice.
func (e Encoder) Bytes(b []byte) Encoder { return append(e.Long(int64(len(b))), b...) }

// Some precedes the value of an optional field.
func (e Encoder) Some() Encoder { return e.Long(1) }

// None appends the null of an optional field, or false, or the end of an array.
func (e Encoder) None() Encoder { return e.Long(0) }

// ErrDamaged is the cause of a failure to read.
var ErrDamaged = errors.New("it is damaged, or is not Avro")

// A Decoder takes values from the front of some bytes. After a failure it gives only zeros.
type Decoder struct {
	Rest []byte
	Err  error
}

// Long takes what Encoder.Long appends.
func (d *Decoder) Long() int64 {
	n, size := binary.Varint(d.Rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.Rest = d.Rest[size:]
	return n
}

// Bytes takes a string or bytes, and does not copy them.
func (d *Decoder) Bytes() []byte { return d.Fixed(d.Long()) }

// Fixed takes so many bytes.
func (d *Decoder) Fixed(size int64) (taken []byte) {
	if size < 0 || size > int64(len(d.Rest)) {
		d.fail()
		return nil
	}
	taken, d.Rest = d.Rest[:size:size], d.Rest[size:]
	return taken
}

// Items yields once for each item of an array or a map, which the caller then takes.
func (d *Decoder) Items(yield func() bool) {
	for count := d.Long(); count != 0; count = d.Long() {
		if count < 0 {
			count = -count
			d.Long() // The block's size.
		}
		for range count {
			left := len(d.Rest)
			if !yield() {
				return
			}
			// Items of no size would let a few bytes take any time.
			if len(d.Rest) == left {
				d.fail()
				return
			}
		}
	}
}

func (d *Decoder) fail() { d.Rest, d.Err = nil, ErrDamaged }
