package store

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/s3response"

	"github.com/quarrystone/tamp/internal/dev/store/smalldb"
)

func (b *countedBucket) putFile(key, text string, ifMatch *string) error {
	_, err := b.PutObject(b.Context(), s3response.PutObjectInput{
		Bucket: &b.bucket, Key: &key, Body: strings.NewReader(text), ContentLength: new(int64(len(text))), IfMatch: ifMatch,
	})
	return err
}

func TestAPutWithIfMatchBringsBackNoDeletedObject(t *testing.T) {
	b := newMixedBucket(t, 0)
	b.sync = true // The sync of the new file comes between the check of the condition and the link.
	etag := fmt.Sprintf("%x", md5.Sum([]byte("first")))
	if err := b.putFile("k", "first", nil); err != nil {
		t.Fatal(err)
	}
	for range cap(b.syncing) {
		b.syncing <- struct{}{}
	}
	var both sync.WaitGroup
	both.Go(func() { t.Log("the put gave", b.putFile("k", "second", &etag)) })
	// Whatever these pauses come to, the object must end up deleted. They only make it likely that the delete comes at the worst time.
	time.Sleep(100 * time.Millisecond)
	both.Go(func() {
		if err := b.remove([]string{"bucket/k"})[0]; err != nil {
			t.Error(err)
		}
	})
	time.Sleep(100 * time.Millisecond)
	for range cap(b.syncing) {
		<-b.syncing
	}
	if both.Wait(); b.text("k") != "" {
		t.Errorf("the object has %q", b.text("k"))
	}
}

func TestAReadThatAnOverwriteOverlapsIsRepeated(t *testing.T) {
	b, key := newMixedBucket(t, 0), "k"
	if err := b.putFile(key, "first", nil); err != nil {
		t.Fatal(err)
	}
	var firstETag string
	out, err := ofOneVersion(t.Context(), &b.bucket, &key, func() (*s3.GetObjectOutput, error) {
		if firstETag == "" {
			// As versitygw does, this takes the ETag from one version, and then opens the next.
			firstETag = fmt.Sprintf(`"%x"`, md5.Sum([]byte("first")))
			return &s3.GetObjectOutput{ETag: &firstETag, Body: io.NopCloser(strings.NewReader("second"))}, b.putFile(key, "second", nil)
		}
		return b.Posix.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &b.bucket, Key: &key})
	}, func(out *s3.GetObjectOutput) { _ = out.Body.Close() })
	if err != nil {
		t.Fatal(err)
	}
	defer out.Body.Close()
	if data, _ := io.ReadAll(out.Body); *out.ETag != fmt.Sprintf(`"%x"`, md5.Sum(data)) {
		t.Errorf("%q came under the ETag %s", data, *out.ETag)
	}
}

func TestNoFileOfASmallObjectHasItsNameBeforeItIsSynced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems sync each file by itself")
	}
	b := newMixedBucket(t, 0)
	if err := errors.Join(b.putText("a/1", "rows"), b.putText("a/2", "rows")); err != nil {
		t.Fatal(err)
	}
	syncStaged = func(string) error { return errors.New("the power has failed") }
	defer func() { syncStaged = syncFileSystem }()
	err := MakePlain(b.bucket, true, nil)
	if named, _ := filepath.Glob("bucket/a/*"); err == nil || len(named) > 0 {
		t.Errorf("got %v, and the files %v", err, named)
	}
}

// A new leader claims its turn with an empty object, and can free no room until it has.
func TestAFullStoreTakesAnEmptyObject(t *testing.T) {
	b := newMixedBucket(t, 0)
	// With a file in the place of its folder, the reserve can never be whole.
	reserve := filepath.Join(b.bucket, databaseFolder, "reserve")
	err := errors.Join(b.small.Close(), os.RemoveAll(reserve), os.WriteFile(reserve, nil, 0o600))
	if err == nil {
		b.small, err = openDatabase(b.bucket, false, slog.New(slog.DiscardHandler))
	}
	if err != nil {
		t.Fatal(err)
	}
	if empty, large := b.putFile("claim", "", nil), b.putFile("rows", strings.Repeat("x", 2<<20), nil); empty != nil || large == nil {
		t.Errorf("an empty object gave %v, and a large one %v", empty, large)
	}
}

func TestOnlyAFolderOfTheSixthReleaseMayLackItsCensus(t *testing.T) {
	b := newMixedBucket(t, 0)
	if err := b.putText("a", "rows"); err != nil || attributeOf(b.bucket) != hasCensus {
		t.Fatal(err, attributeOf(b.bucket))
	}
	for _, mark := range []string{hasCensus, "", mayLackCensus} { // "cp -a" sets the attribute last.
		err := meta.XattrMeta{}.StoreAttribute(nil, b.bucket, "", databaseAttribute, []byte(mark))
		if err = errors.Join(err, os.RemoveAll(filepath.Join(b.bucket, databaseFolder, "census"))); err != nil {
			t.Fatal(err)
		}
		db, err := openDatabase(b.bucket, false, nil)
		if mark != mayLackCensus && (err == nil || !strings.Contains(err.Error(), "census is missing")) || mark == mayLackCensus && err != nil {
			t.Fatalf("with the attribute %q, the start gave %v", mark, err)
		}
		if err == nil {
			h, _ := db.Head("a")
			if _ = db.Close(); h.MD5 != smalldb.Describe([]byte("rows")).MD5 || attributeOf(b.bucket) != hasCensus {
				t.Errorf("the object is %v, and the attribute %q", h, attributeOf(b.bucket))
			}
		}
	}
}
