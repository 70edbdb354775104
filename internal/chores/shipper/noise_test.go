package shipper

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
)

func TestNoiseIsTheSameHoweverItIsReadAndDoesNotCompress(t *testing.T) {
	const size = 20_001
	var ofTwoShards bytes.Buffer
	for seed := range uint64(2) {
		whole := make([]byte, size)
		if _, err := newNoise(seed).ReadAt(whole, 0); err != nil {
			t.Fatal(err)
		}
		if err := iotest.TestReader(io.NewSectionReader(newNoise(seed), 0, size), whole); err != nil {
			t.Fatalf("%.200s", err)
		}
		ofTwoShards.Write(whole)
	}
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	if got := len(encoder.EncodeAll(ofTwoShards.Bytes(), nil)); got < 2*size {
		t.Errorf("%d bytes were compressed to %d", 2*size, got)
	}
}
