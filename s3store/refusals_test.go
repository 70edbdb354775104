package s3store

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A moodyServer throttles a random share of requests, and those beyond its limit, if it has one. It answers in 20 ms.
type moodyServer struct {
	mu                sync.Mutex
	random            *rand.Rand
	share, limit      float64
	tokens            float64
	filled            time.Time
	accepted, refused float64
}

func (m *moodyServer) answer(context.Context) error {
	time.Sleep(20 * time.Millisecond)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tokens, m.filled = min(m.limit/10, m.tokens+m.limit*time.Since(m.filled).Seconds()), time.Now()
	if m.random.Float64() < m.share || m.limit > 0 && m.tokens < 1 {
		m.refused++
		return &s3Error{status: http.StatusServiceUnavailable, Code: "SlowDown"}
	}
	m.tokens--
	m.accepted++
	return nil
}

// during gives the server a mood for 40 s. It returns the accepted requests a second of the last 30, and the share refused.
func (m *moodyServer) during(share, limit float64) (rate, refused float64) {
	m.mu.Lock()
	m.share, m.limit = share, limit
	m.mu.Unlock()
	counts := func(after time.Duration) (accepted, refused float64) {
		time.Sleep(after)
		m.mu.Lock()
		defer m.mu.Unlock()
		accepted, refused, m.accepted, m.refused = m.accepted, m.refused, 0, 0
		return accepted, refused
	}
	counts(10 * time.Second)
	accepted, refused := counts(30 * time.Second)
	return accepted / 30, refused / (accepted + refused)
}

func underLoad(t *testing.T, l lane, processes, callersEach int, test func(*moodyServer)) {
	synctest.Test(t, func(t *testing.T) {
		server := &moodyServer{random: rand.New(rand.NewPCG(1, 2))}
		for range processes {
			s := &Store{timeout: time.Minute, firstPause: 40 * time.Millisecond, patience: 2 * time.Minute}
			defer repeat(t, callersEach, func(ctx context.Context) error { return s.do(ctx, call{lane: l}, server.answer) })()
		}
		test(server)
	})
}

func TestRefusalsThatComeAtAnyRateDoNotSlowTheWork(t *testing.T) {
	t.Parallel()
	// With no refusals, 8 callers make 400 requests a second.
	for _, c := range []struct {
		lane        lane
		share, want float64
	}{{reads, 0.02, 340}, {deletes, 0.02, 100}, {writes, 0.05, 230}, {writes, 0.1, 200}, {reads, 0.3, 70}} {
		underLoad(t, c.lane, 1, 8, func(server *moodyServer) {
			rate, _ := server.during(c.share, 0)
			if t.Logf("%+v: %.0f a second", c, rate); rate < c.want {
				t.Fail()
			}
		})
	}
}

func TestPacingSettlesNearALimit(t *testing.T) {
	t.Parallel()
	const limit = 300
	for processes, mostRefused := range map[int]float64{1: 0.1, 8: 0.4} {
		underLoad(t, writes, processes, 64/processes, func(server *moodyServer) {
			for _, share := range []float64{0, 0.02} {
				rate, refused := server.during(share, limit)
				if t.Logf("%d processes, %v at random: %.0f a second, %.2f refused", processes, share, rate, refused); rate < 0.9*limit || refused > mostRefused {
					t.Fail()
				}
			}
		})
	}
}
