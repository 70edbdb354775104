package s3store

import (
	"net/http"
	"testing"
	"time"
)

// A server may renew its Date header only once a second, as "tamp store" does.
func TestAJumpOfTheServersClockIsFollowedThoughItsDateLags(t *testing.T) {
	for name, ask := range map[string]func(*Store) error{
		"a listing": func(s *Store) error { _, err := s.Now(t.Context(), "a/"); return err },
		"a HEAD":    func(s *Store) error { _, err := s.Stat(t.Context(), "a"); return err },
	} {
		theirs, lagging := time.Now().Add(24*time.Hour), make(chan struct{}, 4)
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			select {
			case lagging <- struct{}{}:
			default:
				w.Header().Set("Date", theirs.UTC().Format(http.TimeFormat))
			}
			if signedAt, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); theirs.Sub(signedAt) > time.Hour {
				refuse(w, r, http.StatusForbidden, "RequestTimeTooSkewed")
				return
			}
			w.Header().Set("Content-Length", "0")
		})
		if err := ask(s); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
