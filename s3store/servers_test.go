package s3store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These tests are of the ways in which S3 servers differ.

func testVouchedChecksums(t *testing.T, config *tampv1.Store) {
	s := open(t, config)
	for _, size := range []int{100, partBytes + 100} {
		data := randomBytes(size)
		roundTrip(t, s, "vouched/a", data)
		hash, want, err := s.Checksum(t.Context(), "vouched/a")
		if err != nil || hash == nil {
			t.Fatalf("an object of %d bytes has no checksum: %v", size, err)
		}
		if hash.Write(data); !bytes.Equal(hash.Sum(nil), want) {
			t.Errorf("an object of %d bytes sums to %x, and the store says %x", size, hash.Sum(nil), want)
		}
	}
	if s.checksums.Load() != sendCRC32C {
		t.Error("bodies still carry an MD5")
	}
}

func TestTheDefaultChecksumOfS3IsUnderstoodAndOneOfPartsIsNot(t *testing.T) {
	for sum, vouched := range map[string]bool{"rosUhgp5mIg=": true, "rosUhgp5mIg=-2": false, "": false} {
		s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Length", "9")
			w.Header().Set("X-Amz-Checksum-Crc64nvme", sum)
		})
		hash, want, err := s.Checksum(t.Context(), "a")
		if err != nil || (hash != nil) != vouched {
			t.Fatalf("%q gave %v, %v", sum, hash, err)
		}
		if vouched {
			if hash.Write([]byte("123456789")); !bytes.Equal(hash.Sum(nil), want) {
				t.Errorf("got %x, want %x", hash.Sum(nil), want)
			}
		}
	}
}

func testCopies(t *testing.T, config *tampv1.Store) {
	refusing := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("X-Amz-Copy-Source") != "" {
			refuse(w, r, http.StatusNotImplemented, "NotImplemented")
			return
		}
		server.ServeHTTP(w, r)
	})
	for i, s := range []*Store{open(t, config), refusing} {
		to := fmt.Sprint("copies/", i)
		roundTrip(t, s, "copies/a b+é", []byte("rows"))
		if err := s.Copy(t.Context(), "copies/a b+é", to, 4); err != nil {
			t.Fatal(err)
		}
		if got, err := get(t.Context(), s, to, 0, 10); err != nil || string(got) != "rows" {
			t.Errorf("got %q, %v", got, err)
		}
		if err := s.Copy(t.Context(), "copies/absent", to, 4); !errors.Is(err, fs.ErrNotExist) {
			t.Error(err)
		}
	}
}

func testWrongClock(t *testing.T, config *tampv1.Store) {
	s := open(t, config)
	s.clockOffset.Store(int64(24 * time.Hour))
	roundTrip(t, s, "clock/a", []byte("x"))
	s.clockOffset.Store(int64(-24 * time.Hour))
	if _, err := s.Stat(t.Context(), "clock/a"); err != nil {
		t.Error(err)
	}
}

func TestNowIsTheServersTime(t *testing.T) {
	theirs := time.Now().Add(-24 * time.Hour)
	s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Date", theirs.UTC().Format(http.TimeFormat))
	})
	if now, err := s.Now(t.Context(), "a/"); err != nil || now.Sub(theirs).Abs() > time.Hour {
		t.Errorf("got %v, %v; want %v", now, err, theirs)
	}
}

func TestBodiesKeepTheirMD5UnlessTheServerChecksCRC32C(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if refuses && r.Header.Get(crcHeader) != "" {
				refuse(w, r, http.StatusBadRequest, "InvalidArgument")
			} else if r.Header.Get("Content-Md5") == "" {
				t.Error("a body was sent that the server could not check")
			}
			w.Header().Set("ETag", `"x"`)
		})
		for range 3 {
			if err := put(t.Context(), s, "a", []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// A stock versitygw that died while it joined the parts says this to every repeat.
func TestACompletionThatMadeNoObjectFails(t *testing.T) {
	s := through(t, storetest.Start(t).Store, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			fmt.Fprint(w, "<CompleteMultipartUploadResult><ETag>x</ETag></CompleteMultipartUploadResult>")
			return
		}
		server.ServeHTTP(w, r)
	})
	wantOutage(t, put(t.Context(), s, "a", randomBytes(partBytes+1)), "cannot be found")
	roundTrip(t, s, "a", nil)
	wantOutage(t, put(t.Context(), s, "a", randomBytes(partBytes+1)), "has 0 bytes")
}

func TestAnOlderObjectOfTheSameSizeIsNoCompletedUpload(t *testing.T) {
	config, data := storetest.Start(t).Store, randomBytes(partBytes+1)
	roundTrip(t, open(t, config), "a", data)
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			refuse(w, r, http.StatusNotFound, noSuchUpload)
			return
		}
		server.ServeHTTP(w, r)
	})
	data[0]++
	wantOutage(t, put(t.Context(), s, "a", data), "not known to have its bytes")
}

func TestAFailureInsideASuccessfulAnswerIsAFailure(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		refuse(w, r, http.StatusOK, "InternalError")
	})
	wantOutage(t, s.Copy(t.Context(), "a", "b", 1), "InternalError")
	wantOutage(t, put(t.Context(), s, "a", []byte("x")), "InternalError")
}

func TestAPutThatIsAnsweredWithNoETagIsNotStored(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(w, "<html>Welcome</html>") })
	wantOutage(t, put(t.Context(), s, "a", []byte("x")), "no ETag")
}

func TestOnlyTheStoresOwnWordMakesAnObjectAbsent(t *testing.T) {
	for code, absent := range map[string]bool{"": false, "NoSuchBucket": false, noSuchKey: true} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { refuse(w, r, http.StatusNotFound, code) })
		_, statErr := s.Stat(t.Context(), "a")
		_, _, sumErr := s.Checksum(t.Context(), "a")
		for _, err := range []error{statErr, sumErr, s.Verify(t.Context(), "a", 1<<20, 0)} {
			if err == nil || errors.Is(err, fs.ErrNotExist) != absent {
				t.Errorf("a 404 with the code %q gave %v", code, err)
			}
		}
	}
}

func TestARangeThatTheServerCutsShortIsNoEnd(t *testing.T) {
	data := randomBytes(1000)
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		var first int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, first+299))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	})
	if got, err := get(t.Context(), s, "a", 5, 2000); err != nil || !bytes.Equal(got, data[5:]) {
		t.Errorf("read %d bytes: %v", len(got), err)
	}
}

func TestEveryNewObjectAsksForEncryption(t *testing.T) {
	var creations atomic.Int64
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		creates := r.URL.Query().Has("uploads") || r.Method == http.MethodPut && !r.URL.Query().Has("uploadId")
		asked := r.Header.Get("X-Amz-Server-Side-Encryption") + " " + r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id")
		if creates != (asked == "aws:kms alias/tamp") {
			t.Errorf("%s %s asks for %q", r.Method, r.URL, asked)
		}
		if creates {
			creations.Add(1)
		}
		if r.Method == http.MethodHead {
			w.Header().Set("Content-Length", strconv.Itoa(partBytes+1))
			return
		}
		w.Header().Set("ETag", `"x"`)
		fmt.Fprint(w, "<Result><UploadId>u</UploadId></Result>")
	})
	s.encryption, _ = encryptionHeaders(&tampv1.Store{Encryption: "aws:kms", EncryptionKey: "alias/tamp"})
	err := errors.Join(put(t.Context(), s, "a", nil), put(t.Context(), s, "b", randomBytes(partBytes+1)), s.Copy(t.Context(), "b", "c", partBytes+1))
	if err != nil || creations.Load() != 3 {
		t.Error(creations.Load(), err)
	}
}

func TestObjectsAreDeletedOneByOneWhereThereIsNoBatchDelete(t *testing.T) {
	var objects sync.Map
	var batches atomic.Int64
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.Method != http.MethodDelete {
			batches.Add(1)
			refuse(w, r, http.StatusNotImplemented, "NotImplemented")
		} else if strings.HasSuffix(r.URL.Path, "locked") {
			refuse(w, r, http.StatusForbidden, "AccessDenied")
		} else if _, found := objects.LoadAndDelete(r.URL.Path); !found {
			refuse(w, r, http.StatusNotFound, noSuchKey)
		}
	})
	paths := []string{"absent", "locked"}
	for i := range PageSize {
		paths = append(paths, strconv.Itoa(i))
		objects.Store(fmt.Sprint("/", storetest.Bucket, "/", i), true)
	}
	failed := s.Delete(t.Context(), paths)
	wantOutage(t, failed["locked"], "AccessDenied")
	if len(failed) != 1 || batches.Load() != 1 {
		t.Errorf("after %d batches these failed: %v", batches.Load(), failed)
	}
	for path := range objects.Range {
		t.Fatal("left", path)
	}
}

func TestAListingGoesOnThroughEmptyPagesAndFailures(t *testing.T) {
	var requests atomic.Int64
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		switch at, _ := strconv.Atoi(r.URL.Query().Get("continuation-token")); {
		case requests.Add(1)%3 == 0:
			refuse(w, r, http.StatusInternalServerError, "InternalError")
		case at < 50:
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", at+1)
		default:
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>p/x</Key><Size>1</Size></Contents></ListBucketResult>")
		}
	})
	if page, err := s.List(t.Context(), "p/", ""); err != nil || !slices.Equal(page, []Entry{{"p/x", 1}}) {
		t.Error(page, err)
	}
}

// SeaweedFS opens a folder for each table. Time is virtual.
func TestAListingAsksForFewerKeysIfAPageTakesTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openInProcess(t, func(w http.ResponseWriter, r *http.Request) {
			at, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
			keys, _ := strconv.Atoi(r.URL.Query().Get("max-keys"))
			sleep(r.Context(), time.Duration(keys)*50*time.Millisecond)
			fmt.Fprintf(w, "<R><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", at+keys)
			for i := range keys {
				fmt.Fprintf(w, "<Contents><Key>%04d</Key></Contents>", at+i)
			}
			fmt.Fprint(w, "</R>")
		})
		if page, err := s.List(t.Context(), "", ""); err != nil || len(page) != PageSize || page[PageSize-1].Path != "0999" {
			t.Errorf("listed %d: %v", len(page), err)
		}
	})
}

func TestAWebPageIsNoEmptyListing(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(w, "<html>Welcome</html>") })
	_, err := s.List(t.Context(), "", "")
	wantOutage(t, err, "listing")
}

func TestOnlyARefusedObjectIsAMatterOfPermission(t *testing.T) {
	for code, want := range map[string]bool{"AccessDenied": true, "InvalidObjectState": true, "InvalidAccessKeyId": false} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { refuse(w, r, http.StatusForbidden, code) })
		if _, err := get(t.Context(), s, "a", 0, 1); errors.Is(err, fs.ErrPermission) != want {
			t.Error(err)
		}
	}
}

func TestSomeAnswersSayNothingOfAnObject(t *testing.T) {
	for code, want := range map[string]bool{"": true, "NoSuchBucket": true, "InvalidAccessKeyId": true, "InvalidObjectState": false} {
		s := through(t, &tampv1.Store{}, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { refuse(w, r, http.StatusNotFound, code) })
		_, err := get(t.Context(), s, "a", 0, 1)
		if told, is := errors.AsType[*callError](err); !is || told.SparesObject() != want {
			t.Error(err)
		}
	}
}

// The server takes 350 writes a second, and 600 writers would send it many times that. Time is virtual.
func TestThrottlingIsWaitedOutAtNearlyTheAllowedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowed, writers, each = 350, 600, 30
		s := &Store{timeout: time.Minute, firstPause: 40 * time.Millisecond, patience: 2 * time.Minute}
		var mu sync.Mutex
		var refused int
		tokens, filled := 0.0, time.Now()
		admit := func() error {
			time.Sleep(10 * time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			tokens, filled = min(allowed/10, tokens+allowed*time.Since(filled).Seconds()), time.Now()
			if tokens < 1 {
				refused++
				return &s3Error{status: http.StatusServiceUnavailable, Code: "SlowDown"}
			}
			tokens--
			return nil
		}
		began := time.Now()
		var group sync.WaitGroup
		for range writers {
			group.Go(func() {
				for range each {
					if err := s.do(t.Context(), call{lane: writes}, func(context.Context) error { return admit() }); err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		rate := writers * each / time.Since(began).Seconds()
		if t.Logf("%.0f writes a second, with %d refusals", rate, refused); rate < 0.7*allowed || refused > writers*each/2 {
			t.Fail()
		}
	})
}

func TestALongRangeTakesOneRequestAndResumesWhereItBreaksOrStalls(t *testing.T) {
	data := randomBytes(3 * partBytes)
	var requests atomic.Int64
	var faulty atomic.Bool
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		// An answer to HEAD has the headers and leaves the reader at the range's start, without copying the object.
		head, answer, body := r.Clone(r.Context()), httptest.NewRecorder(), bytes.NewReader(data)
		head.Method = http.MethodHead
		http.ServeContent(answer, head, "", time.Time{}, body)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		n, length := requests.Add(1), answer.Result().ContentLength
		if !faulty.Load() || length <= 2<<20 {
			_, _ = io.CopyN(w, body, length)
			return
		}
		_, _ = io.CopyN(w, body, 2<<20-7)
		_ = http.NewResponseController(w).Flush()
		if n == 3 {
			<-r.Context().Done()
		}
		panic(http.ErrAbortHandler)
	})
	if got, err := get(t.Context(), s, "a", 5, math.MaxInt); err != nil || !bytes.Equal(got, data[5:]) || requests.Load() != 1 {
		t.Fatalf("read %d bytes in %d requests: %v", len(got), requests.Load(), err)
	}
	faulty.Store(true)
	s.timeout = 2 * time.Second
	if got, err := get(t.Context(), s, "a", 5, len(data)-10); err != nil || !bytes.Equal(got, data[5:len(data)-5]) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
}

func TestALackOfRoomIsToldFromOtherRefusals(t *testing.T) {
	for code, status := range map[string]int{"XMinioStorageFull": 507, "XMinioAdminBucketQuotaExceeded": 400, "QuotaExceeded": 403, "InternalError": 500} {
		s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { refuse(w, r, status, code) })
		if err := s.Put(t.Context(), "a", strings.NewReader("a"), 1); err == nil || errors.Is(err, ErrFull) != (status != 500) {
			t.Errorf("%s gave %v", code, err)
		}
	}
}

func TestGaragesQuotaIsALackOfRoom(t *testing.T) {
	var tries atomic.Int32
	s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		tries.Add(1)
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprint(w, "<Error><Code>AccessDenied</Code><Message>Forbidden: Bucket size quota is reached</Message></Error>")
	})
	if err := put(t.Context(), s, "a", nil); !errors.Is(err, ErrFull) || errors.Is(err, fs.ErrPermission) || tries.Load() != 1 {
		t.Errorf("%d tries, then %v", tries.Load(), err)
	}
}

func TestAnotherProgramsOddKeyDoesNotHideUnfinishedUploads(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		key, encoding := "other/\x01", r.URL.Query().Get("encoding-type")
		isFirst := r.URL.Query().Get("key-marker") != key
		if !isFirst {
			key = "tamp/a b"
		}
		if encoding == "url" {
			key = url.QueryEscape(key)
		}
		fmt.Fprintf(w, `<R><IsTruncated>%v</IsTruncated><EncodingType>%s</EncodingType><NextKeyMarker>%s</NextKeyMarker>
			<Upload><Key>%[3]s</Key><UploadId>1</UploadId></Upload></R>`, isFirst, encoding, key)
	})
	if uploads := wantUploads(t, s, "tamp/", 1); uploads[0].Path != "tamp/a b" {
		t.Errorf("got %v", uploads)
	}
}
