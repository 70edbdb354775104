package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnAnswerThatCannotBeHeldIsRefusedWhole(t *testing.T) {
	var handler http.Handler
	get := func(body string, minor int) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+body, nil)
		r.ProtoMinor = minor
		handler.ServeHTTP(w, r)
		return w
	}
	handler = stateLengths(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range r.URL.Path[1:] {
			_, _ = w.Write([]byte("x"))
		}
		if r.URL.Path == "/nested" {
			if second := get("second", 0); second.Code != http.StatusServiceUnavailable {
				t.Errorf("beside another that fills the room, an answer got %d", second.Code)
			}
		}
	}), 8, 10)
	if w := get("ninebytes", 0); w.Code != http.StatusHTTPVersionNotSupported || !strings.HasPrefix(w.Body.String(), "The answer is over") {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
	for path, minor := range map[string]int{"ninebytes": 1, "nested": 0, "8--bytes": 0} {
		if w := get(path, minor); w.Code != http.StatusOK || w.Body.Len() != len(path) {
			t.Errorf("%s: got %d %s", path, w.Code, w.Body)
		}
	}
}
