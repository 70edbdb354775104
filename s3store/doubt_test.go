package s3store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/hedge"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// writeOf names what a request writes, or returns "". Two requests with the same name would race.
func writeOf(r *http.Request) string {
	if query := r.URL.Query(); r.Method == http.MethodPut || r.Method == http.MethodPost && query.Has("uploadId") {
		return fmt.Sprint(r.URL.Path, " ", query.Get("partNumber"))
	}
	return ""
}

func testNoWriteInDoubtIsRepeated(t *testing.T, config *tampv1.Store) {
	small, large := randomBytes(100), randomBytes(partBytes+100)
	if err := put(t.Context(), open(t, config), "doubt/source", small); err != nil {
		t.Fatal(err)
	}
	faults := map[string]func(http.ResponseWriter){
		"lost": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"internal": func(w http.ResponseWriter) {
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprint(w, "<Error><Code>InternalError</Code></Error>")
		},
		"gateway": func(w http.ResponseWriter) { w.WriteHeader(http.StatusGatewayTimeout) },
	}
	for fault, answer := range faults {
		for step, data := range map[string][]byte{"put": small, "copy": small, "part": large, "complete": large} {
			var writes sync.Map
			var failed atomic.Bool
			s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				write := writeOf(r)
				if _, again := writes.LoadOrStore(write, true); again && write != "" {
					t.Errorf("%s, %s: %s was written twice", step, fault, write)
				}
				if write == "" || (step == "complete") != (r.Method == http.MethodPost) || failed.Swap(true) {
					server.ServeHTTP(w, r)
					return
				}
				server.ServeHTTP(httptest.NewRecorder(), r)
				answer(w)
			})
			first := fmt.Sprintf("doubt/%s/%s/a7-0.sst", fault, step)
			write := func() (string, error) { return s.PutFresh(t.Context(), first, bytes.NewReader(data), int64(len(data))) }
			if step == "copy" {
				write = func() (string, error) { return s.CopyFresh(t.Context(), "doubt/source", first, int64(len(data))) }
			}
			// A program that repeats the whole call must not come back to the first name either.
			for range 2 {
				path, err := write()
				// A part takes another number, so its upload keeps its name.
				if step == "part" && err == nil && path == first {
					wantObject(t, s, path, data)
					break
				}
				if err != nil || path == first || !strings.HasPrefix(path, strings.TrimSuffix(first, "0.sst")) || !strings.HasSuffix(path, "0.sst") {
					t.Fatalf("%s, %s: wrote %q: %v", step, fault, path, err)
				}
				wantObject(t, s, path, data)
			}
		}
	}
}

func TestAPutIsRepeatedUnderItsPathOnlyIfTheLastTryHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		first   func(http.ResponseWriter, *http.Request)
		bytes   int
		inDoubt bool
	}{
		"throttled": {func(w http.ResponseWriter, r *http.Request) { refuse(w, r, http.StatusServiceUnavailable, "SlowDown") }, 1, false},
		"cut off within its body": {func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.CopyN(io.Discard, r.Body, 1)
			panic(http.ErrAbortHandler)
		}, partBytes, false},
		"cut off after its body": {func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			panic(http.ErrAbortHandler)
		}, 1, true},
		"empty, and cut off": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 0, true},
		"a proxy's error":    {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, 1, true},
	} {
		var tries atomic.Int32
		s := through(t, &tampv1.Store{}, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if tries.Add(1) == 1 {
				c.first(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("Etag", `"x"`)
		})
		err := put(t.Context(), s, "a", make([]byte, c.bytes))
		if errors.Is(err, ErrInDoubt) != c.inDoubt || (tries.Load() == 1) != c.inDoubt || (err != nil) != c.inDoubt {
			t.Errorf("%s: %d tries, then %v", name, tries.Load(), err)
		}
	}
}

func TestTheCopyOfALateUploadHasItsOwnName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes sync.Map
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			if _, again := writes.LoadOrStore(r.URL.Path, true); again {
				t.Errorf("%s was written twice", r.URL.Path)
			}
			if sleep(r.Context(), 30*time.Millisecond); strings.HasSuffix(r.URL.Path, "/9-late.sst") {
				sleep(r.Context(), 10*time.Second)
			}
			w.Header().Set("Etag", `"x"`)
		})
		for _, asked := range []string{"t/1-a", "t/2-a", "t/3-a", "t/4-a", "t/5-a", "t/9-late.sst"} {
			began := time.Now()
			path, err := s.PutFresh(hedge.AllowWrites(t.Context()), asked, strings.NewReader("a"), 1)
			if err != nil || (path != asked) != strings.Contains(asked, "late") || time.Since(began) > time.Second {
				t.Errorf("%s was stored as %q after %v: %v", asked, path, time.Since(began), err)
			}
		}
	})
}

func TestAWriteWithALimitIsLeftToFinishAndASlowStoreIsThenWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finished atomic.Int32
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			if sleep(r.Context(), 3*time.Second); r.Context().Err() == nil {
				finished.Add(1)
			}
			w.Header().Set("Etag", `"x"`)
		})
		for i, want := range []error{ErrInDoubt, ErrInDoubt, nil} {
			ctx, cancel := context.WithCancel(hedge.WithLimit(t.Context(), 2*time.Second))
			if err := put(ctx, s, fmt.Sprint("link", i), []byte("a")); !errors.Is(err, want) {
				t.Errorf("write %d gave %v, not %v", i, err, want)
			}
			cancel()
		}
		if finished.Load() != 3 {
			t.Errorf("%d of 3 writes ran to their end", finished.Load())
		}
	})
}

// Garage 2.2 answers so.
func TestAChecksumWithNoTypeMayBeOfThePartsThatTheETagCounts(t *testing.T) {
	sumOf := func(text string) []byte {
		sum := crc32.New(castagnoli)
		sum.Write([]byte(text))
		return sum.Sum(nil)
	}
	for kind, summed := range map[string]string{"parts": string(sumOf("sou")) + string(sumOf("nd")), "whole": "sound"} {
		for stored, want := range map[string]error{"sound": nil, "bound": ErrDiffers} {
			s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				w.Header().Set(crcHeader, encodeCRC(crc32.Checksum([]byte(summed), castagnoli)))
				w.Header().Set("Etag", `"a-2"`)
				body := map[string]string{"": stored, "1": stored[:3], "2": stored[3:]}[r.URL.Query().Get("partNumber")]
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader(body))
			})
			if err := s.VerifyRecorded(t.Context(), "a", 5); !errors.Is(err, want) {
				t.Errorf("%q with a sum of the %s gave %v", stored, kind, err)
			}
		}
	}
}

// Put must keep its path, and the programs that call it count on it to outlast such errors.
func TestAPlainPutIsRepeatedAfterAnInternalErrorUnlessTheServerMayBeMinIO(t *testing.T) {
	for header, wantTries := range map[[2]string]int32{
		{"Server", "MinIO"}: 1, {"X-Xss-Protection", "1; mode=block"}: 1, {"Server", "nginx"}: 1,
		{"Server", "AmazonS3"}: 2, {"Server", "SeaweedFS 30GB 3.80"}: 2,
	} {
		var tries atomic.Int32
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			w.Header().Set(header[0], header[1])
			if w.Header().Set("Etag", `"x"`); tries.Add(1) == 1 {
				refuse(w, r, http.StatusInternalServerError, "InternalError")
			}
		})
		if err := put(t.Context(), s, "a", nil); tries.Load() != wantTries || errors.Is(err, ErrInDoubt) != (wantTries == 1) {
			t.Errorf("with %q, %d tries gave %v", header, tries.Load(), err)
		}
	}
}

func TestAWriteWithALimitIsWaitedForInAStoreWhoseReadsAreAsSlow(t *testing.T) {
	for reads, want := range map[int]error{1: ErrInDoubt, 2: nil} {
		synctest.Test(t, func(t *testing.T) {
			s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
				sleep(r.Context(), 5*time.Second)
				w.Header().Set("Etag", `"x"`)
				w.Header().Set("Content-Length", "0")
			})
			ctx := hedge.WithLimit(t.Context(), 2*time.Second)
			for range reads {
				if _, err := s.Stat(ctx, "head"); err != nil {
					t.Fatal(err)
				}
			}
			if err := put(ctx, s, "link", []byte("a")); !errors.Is(err, want) {
				t.Errorf("after %d slow reads, the write gave %v, not %v", reads, err, want)
			}
			time.Sleep(5 * time.Second) // A write that was given up runs on.
		})
	}
}
