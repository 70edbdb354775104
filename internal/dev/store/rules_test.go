package store_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/versity/versitygw/backend/meta"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func crcOf(data string) string {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sum.Write([]byte(data))
	return base64.StdEncoding.EncodeToString(sum.Sum(nil))
}

func TestACopyOntoItselfRecordsTheTrueChecksum(t *testing.T) {
	server := storetest.Start(t)
	checksum := func() string {
		return ask(t, signed(t, server, http.MethodHead, "/a", nil, "X-Amz-Checksum-Mode", "ENABLED")).header.Get("X-Amz-Checksum-Crc32c")
	}
	ask(t, signed(t, server, http.MethodPut, "/a", []byte("rows")))
	// Earlier releases left this record.
	old := []byte(`{"Algorithm":"","Type":"","CRC32":null,"CRC32C":"AAAAAA=="}`)
	if err := (meta.XattrMeta{}).StoreAttribute(nil, filepath.Join(server.Dir, storetest.Bucket), "a", "checksums", old); err != nil {
		t.Fatal(err)
	}
	if got := checksum(); got != "" {
		t.Errorf("the store vouches for %q, which is the checksum of no bytes", got)
	}
	copied := ask(t, signed(t, server, http.MethodPut, "/a", nil,
		"X-Amz-Copy-Source", storetest.Bucket+"/a", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Checksum-Algorithm", "CRC32C"))
	if got, want := checksum(), crcOf("rows"); got != want || !strings.Contains(copied.text, want) {
		t.Errorf("recorded %q and answered %s, want %q", got, copied.text, want)
	}
}

func TestAConditionInABatchOfDeletesIsRefused(t *testing.T) {
	server := storetest.Start(t)
	for _, condition := range []string{`<ETag>"older"</ETag>`, "<Size>1</Size>", "<VersionId>older</VersionId>"} {
		ask(t, signed(t, server, http.MethodPut, "/a", []byte("newer")))
		body := []byte("<Delete><Object><Key>a</Key>" + condition + "</Object></Delete>")
		sum := md5.Sum(body)
		got := ask(t, signed(t, server, http.MethodPost, "?delete=", body, "Content-Md5", base64.StdEncoding.EncodeToString(sum[:])))
		if left := ask(t, signed(t, server, http.MethodGet, "/a", nil)); !strings.Contains(got.text, "NotImplemented") || left.text != "newer" {
			t.Errorf("%s got %s, and left %s", condition, got.text, left.text)
		}
	}
}

func TestKeysThatWouldNotBeListedAreRefusedAndNoKeyReadsAnothers(t *testing.T) {
	server := storetest.Start(t)
	for _, key := range []string{"/a/.sgwtmp/x", "/a/.sgwtmp", "/a%01", "/new/" + strings.Repeat("n", 256)} {
		if got := ask(t, signed(t, server, http.MethodPut, key, []byte("x"))); got.status != http.StatusBadRequest {
			t.Errorf("%.20s got %d", key, got.status)
		}
	}
	ask(t, signed(t, server, http.MethodPut, "/a/b", []byte("x")))
	for _, request := range []*http.Request{
		signed(t, server, http.MethodGet, "/a//b", nil), signed(t, server, http.MethodHead, "/a/./b", nil), signed(t, server, http.MethodPost, "/a//b?uploads=", nil),
		signed(t, server, http.MethodPut, "/c", nil, "X-Amz-Copy-Source", storetest.Bucket+"/a//b"),
	} {
		if got := ask(t, request); got.status/100 != 4 {
			t.Errorf("%s %s got %d", request.Method, request.URL, got.status)
		}
	}
}

func TestAStartRemovesWhatNoListingShows(t *testing.T) {
	server := storetest.Start(t)
	open := beginUpload(t, connect(t, server, storetest.SecretKey), "open", []byte("rows"))
	server.Kill()
	bucket := filepath.Join(server.Dir, storetest.Bucket)
	for _, name := range []string{"a/b/.c.sgwtmp.123", ".sgwtmp/multipart/0123/upload/1"} {
		path := filepath.Join(bucket, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, []byte("rows"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.MkdirAll(filepath.Join(bucket, "made/for/a/write"), 0o750); err != nil {
		t.Fatal(err)
	}
	c := connect(t, storetest.StartIn(t, server.Dir), storetest.SecretKey)
	for _, folder := range []string{"a", "made", ".sgwtmp/multipart/0123"} {
		if _, err := os.Stat(filepath.Join(bucket, folder)); !os.IsNotExist(err) {
			t.Errorf("%s is left: %v", folder, err)
		}
	}
	if err := open.complete(t, c); err != nil {
		t.Error(err)
	}
}

func TestAPartThatEndsAfterItsAbortIsRefused(t *testing.T) {
	server := storetest.Start(t)
	c := connect(t, server, storetest.SecretKey)
	u := beginUpload(t, c, "a")
	part := sendHalf(t, server, "/a?partNumber=1&uploadId="+u.id)
	if err := c.AbortMultipartUpload(t.Context(), storetest.Bucket, u.key, u.id); err != nil {
		t.Fatal(err)
	}
	got := part.end(t, part.rest)
	left, _ := filepath.Glob(filepath.Join(server.Dir, storetest.Bucket, ".sgwtmp/multipart/*/*"))
	if !strings.Contains(got.text, "NoSuchUpload") || len(left) > 0 {
		t.Errorf("got %d %s, and %v is left", got.status, got.text, left)
	}
}

func TestUploadsAreListedPageByPage(t *testing.T) {
	c := connect(t, storetest.Start(t), storetest.SecretKey)
	unseen := map[string]bool{}
	for i := range 9 {
		unseen[beginUpload(t, c, fmt.Sprint("key", i%3)).id] = true
	}
	for key, id, more := "", "", true; more; {
		page, err := c.ListMultipartUploads(t.Context(), storetest.Bucket, "", key, id, "", 2)
		if err != nil || len(page.Uploads) > 2 {
			t.Fatal(page, err)
		}
		for _, u := range page.Uploads {
			if !unseen[u.UploadID] {
				t.Fatalf("%s came twice", u.UploadID)
			}
			delete(unseen, u.UploadID)
		}
		key, id, more = page.NextKeyMarker, page.NextUploadIDMarker, page.IsTruncated
	}
	if len(unseen) > 0 {
		t.Errorf("%d were not listed", len(unseen))
	}
}

func TestTheStoresOwnFilesAreNeitherListedNorRead(t *testing.T) {
	server := storetest.Start(t)
	write(t, tampClient(t, server.Store), "a", []byte("a personal value"))
	segments, _ := filepath.Glob(filepath.Join(server.Dir, storetest.Bucket, ".sgwtmp/small-objects/*.seg"))
	if len(segments) != 1 {
		t.Fatal(segments)
	}
	key := "/.sgwtmp/small-objects/" + filepath.Base(segments[0])
	for _, request := range []*http.Request{
		signed(t, server, http.MethodGet, key, nil), signed(t, server, http.MethodHead, key, nil), signed(t, server, http.MethodGet, key+"?tagging=", nil),
		signed(t, server, http.MethodPut, "/c", nil, "X-Amz-Copy-Source", storetest.Bucket+key),
	} {
		if got := ask(t, request); got.status/100 != 4 {
			t.Errorf("%s %s got %d", request.Method, request.URL, got.status)
		}
	}
	for _, prefix := range []string{"", ".sgw", ".sgwtmp", ".sgwtmp%2F", ".sgwtmp%2Fsmall-objects%2F0", ".%2F.sgwtmp%2Fsmall-objects%2F", "a%2F..%2F.sgwtmp%2F"} {
		for _, delimiter := range []string{"", "%2F"} {
			if got := ask(t, signed(t, server, http.MethodGet, "?delimiter="+delimiter+"&list-type=2&prefix="+prefix, nil)); strings.Contains(got.text, ".seg") || strings.Contains(got.text, "census") {
				t.Errorf("the prefix %q lists %s", prefix, got.text)
			}
		}
	}
}

func TestAConditionOnACopysTargetIsRefused(t *testing.T) {
	server := storetest.Start(t)
	ask(t, signed(t, server, http.MethodPut, "/source", []byte("second")))
	ask(t, signed(t, server, http.MethodPut, "/target", []byte("first")))
	for name, value := range map[string]string{"If-None-Match": "*", "If-Match": `"other"`} {
		got := ask(t, signed(t, server, http.MethodPut, "/target", nil, "X-Amz-Copy-Source", storetest.Bucket+"/source", name, value))
		if now := ask(t, signed(t, server, http.MethodGet, "/target", nil)).text; got.status != http.StatusNotImplemented || now != "first" {
			t.Errorf("%s got %d, and the target has %q", name, got.status, now)
		}
	}
}
