package s3store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestJoinedCRCsAreThatOfTheWhole(t *testing.T) {
	data := randomBytes(70_000)
	for _, at := range []int{0, 1, 7, 4096, 65_537, len(data)} {
		got := joinCRCs(crc32.Checksum(data[:at], castagnoli), crc32.Checksum(data[at:], castagnoli), int64(len(data)-at))
		if want := crc32.Checksum(data, castagnoli); got != want {
			t.Errorf("cut at %d: got %08x, want %08x", at, got, want)
		}
	}
}

func TestABodyIsSentFromWhereItStandsAndMustBeLongEnough(t *testing.T) {
	s, body := open(t, storetest.Start(t).Store), bytes.NewReader([]byte("abcdef"))
	_, _ = body.Seek(2, io.SeekStart)
	if err := s.Put(t.Context(), "a", body, 3); err != nil {
		t.Fatal(err)
	}
	if err := s.Put(t.Context(), "a", body, 5); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a short body gave %v", err)
	}
	if got, err := get(t.Context(), s, "a", 0, 10); err != nil || string(got) != "cde" {
		t.Errorf("got %q, %v", got, err)
	}
}
