package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// tampClient sends the requests that the front takes.
func tampClient(t testing.TB, config *tampv1.Store) *s3store.Store {
	t.Helper()
	s, err := s3store.Open(config, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func write(t *testing.T, s *s3store.Store, key string, data []byte) {
	t.Helper()
	if err := s.Put(t.Context(), key, bytes.NewReader(data), int64(len(data))); err != nil {
		t.Error(err)
	}
}

// wantObject takes nil for no object.
func wantObject(t *testing.T, s *s3store.Store, key string, want []byte) {
	t.Helper()
	body, _ := s.Get(t.Context(), key, 0, 1<<20)
	got, err := io.ReadAll(body)
	if want == nil && !errors.Is(err, fs.ErrNotExist) || want != nil && (err != nil || !bytes.Equal(got, want)) {
		t.Errorf("%s has %d bytes, %.20q (%v); want %d, %.20q", key, len(got), got, err, len(want), want)
	}
}

func journalOf(t *testing.T, server *storetest.Server) string {
	t.Helper()
	segments, _ := filepath.Glob(filepath.Join(server.Dir, storetest.Bucket, ".sgwtmp", "journal-*"))
	if len(segments) != 1 {
		t.Fatalf("the journal is %v, and should be one segment: put TMPDIR on a file system that has O_TMPFILE", segments)
	}
	return segments[0]
}

func TestSmallObjectsComeBackFromTheJournal(t *testing.T) {
	server := storetest.Start(t)
	s := tampClient(t, server.Store)
	keys := []string{"lost/with/its/folders", "a/empty", "a/wrong", "a/sound"}
	for _, key := range keys {
		write(t, s, key, []byte(key))
	}
	server.Kill()
	// This is what a power cut may leave of files that were never synced, and of a frame that was being written.
	segment, bucket := journalOf(t, server), filepath.Join(server.Dir, storetest.Bucket)
	frames, err := os.ReadFile(segment)
	if err := errors.Join(err, os.WriteFile(segment, append(frames, frames[:30]...), 0o600), os.RemoveAll(filepath.Join(bucket, "lost")),
		os.Truncate(filepath.Join(bucket, "a/empty"), 0), os.WriteFile(filepath.Join(bucket, "a/wrong"), make([]byte, 7), 0o600)); err != nil {
		t.Fatal(err)
	}
	s = tampClient(t, storetest.StartIn(t, server.Dir).Store)
	for _, key := range keys {
		wantObject(t, s, key, []byte(key))
		if hash, _, err := s.Checksum(t.Context(), key); hash == nil {
			t.Errorf("%s has no checksum: %v", key, err)
		}
	}
	if _, err := os.Stat(segment); err == nil {
		t.Error("the segment would be replayed again")
	}
}

func TestReplayUndoesNoLaterChange(t *testing.T) {
	server := storetest.Start(t)
	s := tampClient(t, server.Store)
	const keys = 40
	want := make([][]byte, keys)
	var writers errgroup.Group
	for k := range keys {
		writers.Go(func() error {
			random, key := rand.New(rand.NewPCG(1, uint64(k))), fmt.Sprint("a/", k)
			for step := range 6 {
				size := []int{-1, -1, 0, 100, 100, 300 << 10}[random.IntN(6)]
				if size < 0 {
					want[k] = nil
					if err := s.Delete(t.Context(), []string{key})[key]; err != nil {
						return err
					}
					continue
				}
				want[k] = bytes.Repeat([]byte{byte('a' + step)}, size)
				write(t, s, key, want[k])
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
	server.Kill()
	s = tampClient(t, storetest.StartIn(t, server.Dir).Store)
	for k := range keys {
		wantObject(t, s, fmt.Sprint("a/", k), want[k])
	}
}

// The store's answers through a proxy that adds a header are versitygw's own.
func TestTheFrontAnswersAsVersitygwDoes(t *testing.T) {
	server := storetest.Start(t)
	target, _ := url.Parse(server.Store.Endpoint)
	answers := map[bool][]string{}
	for _, bypass := range []bool{false, true} {
		var mu sync.Mutex
		note := func(text string) {
			mu.Lock()
			defer mu.Unlock()
			answers[bypass] = append(answers[bypass], text)
		}
		forward := &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(target)
				if r.Out.Host = r.In.Host; bypass {
					r.Out.Header.Set("Via", "test")
				}
			},
			Transport: &http.Transport{DisableCompression: true},
			ModifyResponse: func(r *http.Response) error {
				text := fmt.Sprint(r.Request.Method, " ", r.StatusCode, " ", r.Header.Get("Last-Modified") != "")
				for _, name := range []string{"ETag", "Content-Type", "Content-Range", "Accept-Ranges", "X-Amz-Checksum-Crc32c"} {
					text += " " + r.Header.Get(name)
				}
				note(text)
				return nil
			},
		}
		proxy := httptest.NewServer(forward)
		config := &tampv1.Store{Endpoint: proxy.URL, Bucket: storetest.Bucket}
		s, key := tampClient(t, config), fmt.Sprint(bypass)
		write(t, s, key, []byte("0123456789"))
		for _, r := range [][2]int64{{0, 10}, {2, 3}, {8, 5}, {10, 1}} {
			body, _ := s.Get(t.Context(), key, r[0], r[1])
			got, err := io.ReadAll(body)
			note(fmt.Sprint(string(got), err))
		}
		size, err := s.Stat(t.Context(), key)
		note(fmt.Sprint(size, err))
		wantObject(t, s, "absent", nil)

		stranger, _ := s3store.Open(config, s3store.WithKeys(storetest.AccessKey, "wrong"))
		if _, err := stranger.Stat(t.Context(), key); err == nil || stranger.Put(t.Context(), key+"2", strings.NewReader("x"), 1) == nil {
			t.Error("a wrong key was accepted")
		}
		proxy.Close()
	}
	if front, own := strings.Join(answers[false], "\n"), strings.Join(answers[true], "\n"); front != own {
		t.Errorf("the front said\n%s\nand versitygw\n%s", front, own)
	}
}

func TestAFileThatWasCopiedIntoTheFolderIsServed(t *testing.T) {
	server := storetest.Start(t)
	if err := os.WriteFile(filepath.Join(server.Dir, storetest.Bucket, "copied-in"), []byte("rows"), 0o600); err != nil {
		t.Fatal(err)
	}
	wantObject(t, tampClient(t, server.Store), "copied-in", []byte("rows"))
}
