package s3store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Signing sends no request.
func TestAnAWSEndpointIsUsedAsGiven(t *testing.T) {
	for host, region := range map[string]string{
		"s3.eu-west-1.amazonaws.com": "eu-west-1", "s3.dualstack.eu-west-1.amazonaws.com": "eu-west-1", "s3.zz-future-1.amazonaws.com": "zz-future-1",
	} {
		s, err := Open(&tampv1.Store{Endpoint: "https://" + host, Bucket: "tamp"}, WithKeys("access", "secret"))
		if err != nil {
			t.Fatal(err)
		}
		signed, err := s.sign(t.Context(), request{method: http.MethodGet, path: "a"}, aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"})
		if err != nil || signed.URL.String() != "https://tamp."+host+"/a" || !strings.Contains(signed.Header.Get("Authorization"), "/"+region+"/s3/") {
			t.Errorf("%s is reached as %v, with %s (%v)", host, signed.URL, signed.Header.Get("Authorization"), err)
		}
	}
}

func TestAgainstTampStore(t *testing.T) { testServer(t, storetest.Start(t).Store) }

// testServer checks what Tamp needs of any S3 server. Each part works under its own prefix.
func testServer(t *testing.T, config *tampv1.Store) {
	for name, test := range map[string]func(*testing.T, *tampv1.Store){
		"ranges":                             testRanges,
		"a missing bucket is no missing key": testMissingBucket,
		"pages":                              testPages,
		"a walk by folder":                   testWalkByFolder,
		"multipart":                          testMultipart,
		"abandoned uploads":                  testAbandonedUploads,
		"writes beside deletes":              testWritesBesideDeletes,
		"every other request fails":          testEveryOtherRequestFails,
		"no write in doubt is repeated":      testNoWriteInDoubtIsRepeated,
		"a fault costs one part":             testAFaultCostsOnePart,
		"a delete fails in part":             testPartialDelete,
		"a body damaged on the way":          testDamagedBody,
		"checksums that it vouches for":      testVouchedChecksums,
		"checksums of parts":                 testChecksumsOfParts,
		"an object replaced by another":      testVerify,
		"copies":                             testCopies,
		"a wrong clock":                      testWrongClock,
		"wrong keys":                         testWrongKeys,
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}

func open(t *testing.T, config *tampv1.Store) *Store {
	t.Helper()
	s, err := Open(config, WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	s.firstPause, s.patience = time.Millisecond, time.Minute
	t.Cleanup(s.Close)
	return s
}

// through returns a store whose requests go to handle, which may pass them to the server.
func through(t *testing.T, config *tampv1.Store, handle func(w http.ResponseWriter, r *http.Request, server http.Handler)) *Store {
	t.Helper()
	target, err := url.Parse(config.GetEndpoint())
	if err != nil {
		t.Fatal(err)
	}
	server := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Another test's client may still be calling whatever had this port before. This store signs every request.
		if r.Header.Get("Authorization") == "" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		handle(w, r, server)
	}))
	t.Cleanup(proxy.Close)
	return open(t, &tampv1.Store{Endpoint: proxy.URL, Bucket: storetest.Bucket})
}

func refuse(w http.ResponseWriter, r *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>no</Message></Error>", code)
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func put(ctx context.Context, s *Store, path string, data []byte) error {
	return s.Put(ctx, path, bytes.NewReader(data), int64(len(data)))
}

func get(ctx context.Context, s *Store, path string, offset, length int) ([]byte, error) {
	body, err := s.Get(ctx, path, int64(offset), int64(length))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func roundTrip(t *testing.T, s *Store, path string, data []byte) {
	t.Helper()
	if err := put(t.Context(), s, path, data); err != nil {
		t.Fatal(err)
	}
	wantObject(t, s, path, data)
}

func wantObject(t *testing.T, s *Store, path string, data []byte) {
	t.Helper()
	if got, err := get(t.Context(), s, path, 0, len(data)); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("read %d of %d bytes: %v", len(got), len(data), err)
	}
	if size, err := s.Stat(t.Context(), path); err != nil || int(size) != len(data) {
		t.Fatal(size, err)
	}
}

// wantOutage fails unless err would be taken for the store's fault, and not the object's.
func wantOutage(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want an outage with %q", err, cause)
	}
}

func testRanges(t *testing.T, config *tampv1.Store) {
	s := open(t, config)
	roundTrip(t, s, "ranges/empty", nil)
	roundTrip(t, s, "ranges/a b+c=é&<d>%2F", []byte("odd name"))
	roundTrip(t, s, "ranges/a", []byte("0123456789"))
	for want, r := range map[string][2]int{"0": {0, 1}, "234": {2, 3}, "89": {8, 5}, "": {10, 1}} {
		if got, err := get(t.Context(), s, "ranges/a", r[0], r[1]); err != nil || string(got) != want {
			t.Errorf("range %v is %q, %v", r, got, err)
		}
	}
	if got, err := get(t.Context(), s, "ranges/empty", 0, 10); err != nil || len(got) > 0 {
		t.Errorf("an empty object is %q, %v", got, err)
	}
	_, getErr := get(t.Context(), s, "ranges/absent", 0, 1)
	_, statErr := s.Stat(t.Context(), "ranges/absent")
	if !errors.Is(getErr, fs.ErrNotExist) || !errors.Is(statErr, fs.ErrNotExist) {
		t.Error(getErr, statErr)
	}
}

func testMissingBucket(t *testing.T, config *tampv1.Store) {
	_, err := get(t.Context(), open(t, &tampv1.Store{Endpoint: config.Endpoint, Bucket: "other"}), "a", 0, 1)
	wantOutage(t, err, "NoSuchBucket")
}

func testWrongKeys(t *testing.T, config *tampv1.Store) {
	s, err := Open(config, WithKeys(storetest.AccessKey, "wrong"))
	if err != nil {
		t.Fatal(err)
	}
	_, err = get(t.Context(), s, "a", 0, 1)
	wantOutage(t, err, "SignatureDoesNotMatch")
}

func listAll(t *testing.T, s *Store, prefix string) (paths []string) {
	t.Helper()
	for after := ""; ; after = paths[len(paths)-1] {
		page, err := s.List(t.Context(), prefix, after)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range page {
			paths = append(paths, entry.Path)
		}
		if len(page) < PageSize {
			return paths
		}
	}
}

func putAll(t *testing.T, s *Store, paths []string) {
	t.Helper()
	var writers errgroup.Group
	writers.SetLimit(32)
	for _, path := range paths {
		writers.Go(func() error { return put(t.Context(), s, path, []byte(path)) })
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
}

func testPages(t *testing.T, config *tampv1.Store) {
	s := open(t, config)
	var paths []string
	for i := range PageSize + 100 {
		paths = append(paths, fmt.Sprintf("pages/%d/%d-0.sst", i%12, i))
	}
	slices.Sort(paths)
	putAll(t, s, append(paths, "pages-beside"))
	if got := listAll(t, s, "pages/"); !slices.Equal(got, paths) {
		t.Fatalf("listed %d of %d", len(got), len(paths))
	}
	if failed := s.Delete(t.Context(), append(paths, "pages/absent")); len(failed) > 0 {
		t.Fatal(failed)
	}
	if got := listAll(t, s, "pages"); !slices.Equal(got, []string{"pages-beside"}) {
		t.Fatalf("left %v", got)
	}
}

func wantUploads(t *testing.T, s *Store, prefix string, n int) []Multipart {
	t.Helper()
	uploads, err := s.ListMultiparts(t.Context(), prefix)
	if err != nil || len(uploads) != n {
		t.Fatalf("got %v, %v; want %d uploads", uploads, err, n)
	}
	return uploads
}

func testMultipart(t *testing.T, config *tampv1.Store) {
	data := randomBytes(2*partBytes + 1)
	direct := open(t, config)
	roundTrip(t, direct, "multipart/whole", data)
	// A body that can only be read in order goes through buffers.
	if err := direct.PutStream(t.Context(), "multipart/whole", bytes.NewReader(data[partBytes:]), partBytes+1); err != nil {
		t.Fatal(err)
	}
	if got, err := get(t.Context(), direct, "multipart/whole", 0, len(data)); err != nil || !bytes.Equal(got, data[partBytes:]) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}

	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if number, _ := strconv.Atoi(r.URL.Query().Get("partNumber")); (number-1)/numbersForEachPart == 1 {
			refuse(w, r, http.StatusInternalServerError, "InternalError")
			return
		}
		server.ServeHTTP(w, r)
	})
	wantOutage(t, put(t.Context(), s, "multipart/failed", data), "InternalError")
	wantUploads(t, s, "multipart/", 0)
	if got := listAll(t, s, "multipart/"); !slices.Equal(got, []string{"multipart/whole"}) {
		t.Fatal(got)
	}
}

func testAbandonedUploads(t *testing.T, config *tampv1.Store) {
	s, ctx := open(t, config), t.Context()
	for _, path := range []string{"abandoned/1/a", "abandoned/1/a", "abandoned/2/b c+d%2F", "abandoned-beside"} {
		u := &upload{Multipart: Multipart{Path: path}, parts: make([]sentPart, 1)}
		err := s.begin(ctx, u)
		if err == nil {
			err = s.sendPart(ctx, u, 0, payload{SectionReader: sectionOf([]byte("x"))})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := listAll(t, s, "abandoned"); len(got) > 0 {
		t.Fatalf("parts are listed as objects: %v", got)
	}
	for _, upload := range slices.Repeat(wantUploads(t, s, "abandoned/", 3), 2) {
		if err := s.AbortMultipart(ctx, upload); err != nil {
			t.Fatal(err)
		}
	}
	wantUploads(t, s, "abandoned", 1)
}

func testWritesBesideDeletes(t *testing.T, config *tampv1.Store) {
	s := open(t, config)
	var writers errgroup.Group
	for w := range 8 {
		writers.Go(func() error {
			for i := range 50 {
				path := fmt.Sprintf("churn/table/%d-%d", w, i)
				if err := put(t.Context(), s, path, []byte("x")); err != nil {
					return err
				}
				if err := s.Delete(t.Context(), []string{path})[path]; err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
}

func testEveryOtherRequestFails(t *testing.T, config *tampv1.Store) {
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"throttled": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			refuse(w, r, http.StatusServiceUnavailable, "SlowDown")
		},
		"answer-lost": func(_ http.ResponseWriter, r *http.Request, server http.Handler) {
			server.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		},
		"answer-cut": func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			answer := httptest.NewRecorder()
			server.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		var requests, unanswered atomic.Int64
		s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			fails := requests.Add(1)%2 == 1
			if makesObject := writeOf(r) != "" && !r.URL.Query().Has("partNumber"); fails && makesObject && name != "throttled" {
				unanswered.Add(1)
			}
			if fails {
				fault(w, r, server)
			} else {
				server.ServeHTTP(w, r)
			}
		})
		for i, data := range [][]byte{randomBytes(100), randomBytes(partBytes + 100)} {
			unanswered.Store(0)
			folder := fmt.Sprintf("%s/%d/", name, i)
			path, err := s.PutFresh(t.Context(), folder+"file", bytes.NewReader(data), int64(len(data)))
			if err != nil {
				t.Fatal(name, err)
			}
			// Only a write whose answer was lost may leave another object, and that one must be whole too.
			paths := listAll(t, s, folder)
			if !slices.Contains(paths, path) || int64(len(paths)) > 1+unanswered.Load() {
				t.Fatalf("%s: %s was written after %d lost answers, and the store has %v", name, path, unanswered.Load(), paths)
			}
			for _, path := range paths {
				wantObject(t, s, path, data)
			}
		}
		paths := listAll(t, s, name+"/")
		if failed := s.Delete(t.Context(), paths); len(paths) < 2 || len(failed) > 0 || len(listAll(t, s, name+"/")) > 0 {
			t.Fatal(name, paths, failed)
		}
	}
}

func testPartialDelete(t *testing.T, config *tampv1.Store) {
	var requests atomic.Int64
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if requests.Add(1) > 1 {
			server.ServeHTTP(w, r)
			return
		}
		fmt.Fprint(w, `<DeleteResult><Deleted><Key>partial/absent</Key></Deleted>
			<Error><Key>partial/denied</Key><Code>AccessDenied</Code></Error>
			<Error><Key>partial/busy</Key><Code>InternalError</Code></Error></DeleteResult>`)
	})
	paths := []string{"partial/busy", "partial/denied", "partial/unmentioned"}
	putAll(t, open(t, config), paths)
	failed := s.Delete(t.Context(), append(paths, "partial/absent"))
	wantOutage(t, failed["partial/denied"], "AccessDenied")
	if left := listAll(t, s, "partial/"); len(failed) != 1 || !slices.Equal(left, []string{"partial/denied"}) {
		t.Fatal(failed, left)
	}
}

func testDamagedBody(t *testing.T, config *tampv1.Store) {
	var requests atomic.Int64
	roundTrip(t, through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if requests.Add(1) == 1 {
			_, _ = io.Copy(io.Discard, r.Body)
			r.Body = io.NopCloser(strings.NewReader("dAta"))
		}
		server.ServeHTTP(w, r)
	}), "damaged/a", []byte("data"))
}

func TestAFolderRaceOnAnotherServerIsRetried(t *testing.T) {
	for code, status := range map[string]int{"ExistingObjectIsDirectory": http.StatusConflict, "AccessDenied": http.StatusForbidden} {
		var requests atomic.Int64
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			w.Header().Set("ETag", `"x"`)
			if requests.Add(1) == 1 {
				refuse(w, r, status, code)
			}
		})
		if err := put(t.Context(), s, "a/b", []byte("x")); err != nil {
			t.Error(err)
		}
	}
}

func TestAHungRequestEnds(t *testing.T) {
	for _, afterHeaders := range []bool{false, true} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if afterHeaders {
				w.Header().Set("Content-Length", "10")
				w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
				_ = http.NewResponseController(w).Flush()
			}
			<-r.Context().Done()
		})
		s.timeout = 50 * time.Millisecond
		_, err := get(t.Context(), s, "a", 0, 10)
		wantOutage(t, err, "no whole answer")
		_, err = s.List(t.Context(), "", "")
		wantOutage(t, err, "no whole answer")
	}
}

func TestAProxysNotFoundIsNoMissingObject(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) })
	_, err := get(t.Context(), s, "a", 0, 10)
	wantOutage(t, err, "reading a")
}

func TestAStoreThatIsDownFailsEveryKeyOfADelete(t *testing.T) {
	s := through(t, nil, func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	var paths []string
	for i := range PageSize + 1 {
		paths = append(paths, fmt.Sprint(i))
	}
	failed := s.Delete(t.Context(), paths)
	for _, path := range paths {
		wantOutage(t, failed[path], "deleting")
	}
}

func TestACancelledCallIsNotAnEmptyAnswer(t *testing.T) {
	s := through(t, nil, func(http.ResponseWriter, *http.Request, http.Handler) {})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := s.List(ctx, "", "")
	for _, err := range []error{err, s.Delete(ctx, []string{"a"})["a"], put(ctx, s, "a", nil)} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	}
}

func TestOpenRefusesAnUnusableStore(t *testing.T) {
	for _, config := range []*tampv1.Store{
		nil,
		{Endpoint: "127.0.0.1:9000", Bucket: "bucket"},
		{Endpoint: "http://127.0.0.1:9000/bucket", Bucket: "bucket"},
		{Endpoint: "http://key:secret@127.0.0.1:9000", Bucket: "bucket"},
		{Endpoint: "http://127.0.0.1:9000"},
	} {
		if _, err := Open(config); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%v: %v", config, err)
		}
	}
}
