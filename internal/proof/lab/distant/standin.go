package distant

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"time"
)

// A StandIn is a caller in the store's own process that moves no bytes, so that one machine can hold a whole fleet.
// Its requests are limited and billed as if it did.
type StandIn struct {
	store  *Store
	caller string
}

// StandIn returns one whose requests are billed to this caller.
func (s *Store) StandIn(caller string) StandIn { return StandIn{s, caller} }

// Pretend stores so many zeros, with no request and no checksum. All such objects share their bytes.
func (s *Store) Pretend(key string, bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if uint64(len(s.zeros)) < bytes {
		s.zeros = make([]byte, 2*bytes)
	}
	s.objects.Set(key, &object{data: s.zeros[:bytes], at: time.Now()})
}

// request returns once the store has admitted it. It backs off as Tamp's client does.
func (s StandIn) request(ctx context.Context, kind kind, key string, bytes int) error {
	for pause := 50 * time.Millisecond; !s.store.limiter.admit(time.Now(), kind.writes(), key); pause = min(2*pause, 3200*time.Millisecond) {
		s.store.bill.add(s.caller, func(u *Usage) { u.Throttled++ })
		if err := sleep(ctx, pause/2+rand.N(pause/2)); err != nil {
			return err
		}
	}
	s.store.bill.add(s.caller, func(u *Usage) {
		if u.Requests[string(kind)]++; kind.writes() {
			u.BytesWritten += uint64(bytes)
		} else {
			u.BytesRead += uint64(bytes)
		}
	})
	return ctx.Err()
}

// Write stores a copy of an object, for the requests that the original took. It does not wait for their answers,
// and returns how long that would have taken.
func (s StandIn) Write(ctx context.Context, original, key string) (time.Duration, error) {
	o, err := s.store.find(original)
	if err != nil {
		return 0, fs.ErrNotExist
	}
	model, parts, inTurn := s.store.model, o.parts, []kind{kindPost, kindPost, kindHead}
	if parts == nil {
		parts, inTurn = []int{len(o.data)}, nil
	}
	var took time.Duration
	for _, bytes := range parts {
		took = max(took, model.wait()+model.transfer(bytes))
		if err := s.request(ctx, kindPut, key, bytes); err != nil {
			return 0, err
		}
	}
	for _, kind := range inTurn {
		took += model.wait()
		if err := s.request(ctx, kind, key, 0); err != nil {
			return 0, err
		}
	}
	s.store.keep(key, o.copied())
	return took, nil
}

// Fetch is a worker's two requests for a large input: for its index, and for all of it. It does not wait for the answers.
func (s StandIn) Fetch(ctx context.Context, key string) error {
	_, err := s.fetch(ctx, key)
	return cmp.Or(err, s.request(ctx, kindGet, key, 0))
}

// Sum takes as long as reading an object on one connection, and gives the size and the CRC32C of what is stored.
func (s StandIn) Sum(ctx context.Context, key string, _ int64) (bytes int64, checksum uint32, err error) {
	began := time.Now()
	o, err := s.fetch(ctx, key)
	if err != nil {
		return 0, 0, err
	}
	sum, err := base64.StdEncoding.DecodeString(o.crc)
	if err := cmp.Or(err, sleep(ctx, s.store.model.wait()+s.store.model.transfer(len(o.data)))); err != nil {
		return 0, 0, err
	}
	s.store.tell(func(w Watcher) { w.Read(key, began, len(o.data)) })
	return int64(len(o.data)), binary.BigEndian.Uint32(sum), nil
}

func (s StandIn) fetch(ctx context.Context, key string) (*object, error) {
	o, err := s.store.find(key)
	if err != nil {
		return nil, fs.ErrNotExist
	}
	return o, s.request(ctx, kindGet, key, len(o.data))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
