package format

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/worker"
)

// slowObject takes a second for each request, and fails those that begin at broken.
type slowObject struct {
	worker.Store
	content []byte
	broken  int64
}

var errBrokenPiece = errors.New("broken")

func (s slowObject) Get(_ context.Context, _ string, offset, length int64) (io.ReadCloser, error) {
	time.Sleep(time.Second)
	if offset == s.broken {
		return nil, errBrokenPiece
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(s.content), offset, length)), nil
}

func TestALongRangeIsReadInPiecesAtOnce(t *testing.T) {
	const offset, length = 3, 5*pieceBytes + 7
	content := make([]byte, offset+length+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, c := range map[string]struct {
		size, broken, want int64
		err                error
	}{
		"whole":                   {size: offset + length + 1, want: length},
		"short by a byte":         {size: offset + length - 1, want: length - 1},
		"short by whole pieces":   {size: offset + 2*pieceBytes, want: 2 * pieceBytes},
		"empty":                   {size: offset},
		"with a piece that fails": {size: offset + length, broken: offset + 3*pieceBytes, want: 3 * pieceBytes, err: errBrokenPiece},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			body, err := getInPieces(t.Context(), slowObject{content: content[:c.size], broken: c.broken}, "a", offset, length, 3)
			if err != nil {
				t.Fatal(err)
			}
			got, err := io.ReadAll(body)
			if !errors.Is(err, c.err) || !bytes.Equal(got, content[offset:offset+c.want]) || time.Since(began) > 3*time.Second {
				t.Errorf("%s: %d bytes and %v after %v, want %d and %v within three requests' time", name, len(got), err, time.Since(began), c.want, c.err)
			}
			_ = body.Close()
			time.Sleep(time.Minute)
		})
	}
}
