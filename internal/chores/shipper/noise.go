package shipper

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// noise is the ballast's content. It does not compress, so that any store must give up the room, and it is made as it
// is read, so that it takes no memory. The cipher keeps no secret: it is the fastest generator that can start anywhere.
type noise struct{ block cipher.Block }

func newNoise(seed uint64) noise {
	block, _ := aes.NewCipher(binary.BigEndian.AppendUint64(make([]byte, 8), seed)) // The key's length is right.
	return noise{block}
}

// ReadAt gives the same bytes each time, and never ends.
func (n noise) ReadAt(p []byte, offset int64) (int, error) {
	counter := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(n.block, counter)
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	clear(p)
	stream.XORKeyStream(p, p)
	return len(p), nil
}
