package s3store

import (
	"context"
	"io"
	"sync"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Objects is the part of a Store that workers and writers use. It is the same type as worker.StoreMethods.
type Objects = interface {
	Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error)
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
}

// origin is how a store was opened, and the stores that it has opened since in the same way.
type origin struct {
	location *tampv1.Store
	options  []Option
	moved    sync.Map // From place to *Store.
}

type place struct{ endpoint, region, bucket, encryption, encryptionKey string }

func placeOf(location *tampv1.Store) place {
	return place{location.GetEndpoint(), location.GetRegion(), location.GetBucket(), location.GetEncryption(), location.GetEncryptionKey()}
}

// At returns the store at a lease's location. That is this one unless the cluster's store has moved; the new one is
// then opened once, with the same options, and is closed with this one.
func (s *Store) At(location *tampv1.Store) (Objects, error) {
	at := placeOf(location)
	if at == placeOf(s.origin.location) {
		return s, nil
	}
	moved, ok := s.origin.moved.Load(at)
	if !ok {
		opened, err := Open(location, s.origin.options...)
		if err != nil {
			return nil, err
		}
		moved, _ = s.origin.moved.LoadOrStore(at, opened)
	}
	return moved.(*Store), nil
}

func (o *origin) close() {
	for _, moved := range o.moved.Range {
		moved.(*Store).Close()
	}
}
