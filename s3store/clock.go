package s3store

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

const (
	// S3 refuses a request that was signed more than 15 minutes from its own time.
	maxSigningSkew = 4 * time.Minute
	// A server gives its time in whole seconds, and its answer takes a while to come.
	clockTolerance = 5 * time.Second
	clockRefused   = "RequestTimeTooSkewed"
)

// offsetOf returns how far the clock of an answer's server is ahead of this machine's.
func offsetOf(answer *http.Response) (offset time.Duration, known bool) {
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil {
		return 0, false
	}
	return time.Until(date), true
}

// correctClock makes later requests carry the server's time. It reports whether a wrong time could be why this one was refused.
func (s *Store) correctClock(answer *http.Response, signedAt time.Time) bool {
	offset, known := offsetOf(answer)
	if !known || (offset-time.Until(signedAt)).Abs() < maxSigningSkew {
		return false
	}
	s.clockOffset.Store(int64(offset))
	return true
}

// Now returns the time by the store's clock. Machines whose own clocks differ agree on it to within a few seconds.
// It lists prefix, so the keys must allow that.
func (s *Store) Now(ctx context.Context, prefix string) (time.Time, error) {
	var offset time.Duration
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {"1"}}
	err := s.do(ctx, call{verb: "asking the time with a listing of", path: prefix}, func(ctx context.Context) error {
		return s.send(ctx, request{method: http.MethodGet, query: query}, func(answer *http.Response) error {
			var known bool
			offset, known = offsetOf(answer)
			if !known {
				return errors.New("the answer has no date")
			}
			return nil
		})
	})
	if offset.Abs() < clockTolerance {
		offset = 0
	}
	return time.Now().Add(offset), err
}
