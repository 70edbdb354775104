package avro

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	magic     = "Obj\x01"
	syncBytes = 16
	codecKey  = "avro.codec"
	// SchemaKey is the entry of a container's header that has its schema.
	SchemaKey = "avro.schema"
	// MaxBytes is the most that a container may hold, before compression or after.
	MaxBytes = 64 << 20
)

// A Container is an Avro file.
type Container struct {
	Header map[string]string
	// Records has Count of them, one after another.
	Records []byte
	Count   int64
}

// Encode returns the file, with one deflated block.
func (c *Container) Encode() []byte {
	out := Encoder(magic).Long(int64(len(c.Header) + 1)).Text(codecKey).Text("deflate")
	for _, key := range slices.Sorted(maps.Keys(c.Header)) {
		out = out.Text(key).Text(c.Header[key])
	}
	sync := rand.Text()[:syncBytes]
	if out = append(out.None(), sync...); c.Count == 0 {
		return out
	}
	return slices.Concat(out.Long(c.Count).Bytes(Deflate(c.Records)), []byte(sync))
}

// Decode reads a file.
func Decode(file []byte) (*Container, error) {
	c, d := &Container{Header: map[string]string{}}, Decoder{Rest: file}
	if string(d.Fixed(int64(len(magic)))) != magic {
		return nil, ErrDamaged
	}
	for range d.Items {
		key := string(d.Bytes())
		if c.Header[key] = string(d.Bytes()); len(c.Header) > maxFields {
			return nil, ErrDamaged
		}
	}
	for sync := d.Fixed(syncBytes); len(d.Rest) > 0; {
		count, block := d.Long(), d.Bytes()
		if !bytes.Equal(d.Fixed(syncBytes), sync) || count < 0 || count > MaxBytes {
			return nil, ErrDamaged
		}
		var err error
		if c.Records, err = decompress(c.Header[codecKey], c.Records, block); err != nil {
			return nil, err
		}
		c.Count += count
	}
	return c, d.Err
}

var errTooLarge = fmt.Errorf("it holds over %d bytes, which is the limit", MaxBytes)

func decompress(codec string, to, block []byte) ([]byte, error) {
	switch codec {
	case "", "null":
		return append(to, block...), nil
	case "deflate":
		return Inflate(to, block)
	}
	return nil, fmt.Errorf("its codec is %.40q, and only deflate can be read", codec)
}

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Deflate compresses as Avro's codec of that name does.
func Deflate(data []byte) []byte {
	out, w := bytes.NewBuffer(make([]byte, 0, len(data)/4)), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	// A buffer takes any write.
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

// Inflate appends what Deflate was given, up to MaxBytes in all.
func Inflate(to, deflated []byte) ([]byte, error) {
	out, r := bytes.NewBuffer(to), inflaters.Get().(io.ReadCloser)
	defer inflaters.Put(r)
	out.Grow(min(8*len(deflated), 1<<20))
	_ = r.(flate.Resetter).Reset(bytes.NewReader(deflated), nil) // It cannot fail.
	if _, err := out.ReadFrom(io.LimitReader(r, int64(MaxBytes+1-len(to)))); err != nil {
		return nil, ErrDamaged
	} else if out.Len() > MaxBytes {
		return nil, errTooLarge
	}
	return out.Bytes(), nil
}
