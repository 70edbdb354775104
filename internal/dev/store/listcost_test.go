package store

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3response"
)

// A countedBucket counts the names that listings read from its folders, and the times that they look at one.
type countedBucket struct {
	*testing.T
	*backend
	fs.FS
	keys              []string
	puts, read, looks int
}

type countedEntry struct {
	fs.DirEntry
	looks *int
}

func (e countedEntry) Name() string {
	*e.looks++
	return e.DirEntry.Name()
}

func (b *countedBucket) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(b.FS, name)
	b.read += len(entries)
	for i, entry := range entries {
		entries[i] = countedEntry{entry, &b.looks}
	}
	return entries, err
}

// newCountedBucket has so many objects in the folder "a".
func newCountedBucket(t *testing.T, objects int) *countedBucket {
	dir := t.TempDir()
	t.Chdir(dir)
	opened, err := openBackend(dir, "bucket", false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Shutdown)
	b := &countedBucket{T: t, backend: opened, FS: os.DirFS("bucket")}
	b.openBucket = func(string) fs.FS { return b }
	for i := range objects {
		b.add(fmt.Sprintf("a/%04d", i))
	}
	return b
}

// put writes an object through the store, by each of its two ways in turn.
func (b *countedBucket) put(key string) {
	var err error
	if b.puts++; b.puts%2 == 0 || b.putText(key, "x") != nil {
		_, err = b.PutObject(b.Context(), s3response.PutObjectInput{Bucket: new("bucket"), Key: &key, Body: strings.NewReader(""), ContentLength: new(int64)})
	}
	if err != nil {
		b.Fatal(err)
	}
	b.expect(key)
}

func (b *countedBucket) delete(key string) {
	if _, err := b.DeleteObject(b.Context(), &s3.DeleteObjectInput{Bucket: new("bucket"), Key: &key}); err != nil {
		b.Fatal(err)
	}
	b.keys = slices.DeleteFunc(b.keys, func(other string) bool { return other == key })
}

// add makes an object's file, as another program would.
func (b *countedBucket) add(key string) {
	path := filepath.Join("bucket", key)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		b.Fatal(err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		b.Fatal(err)
	}
	b.expect(key)
}

func (b *countedBucket) expect(key string) {
	i, _ := slices.BinarySearch(b.keys, key)
	b.keys = slices.Insert(b.keys, i, key)
}

func (b *countedBucket) page(in s3.ListObjectsV2Input) (keys []string, next *string) {
	in.Bucket = new("bucket")
	page, err := b.ListObjectsV2(b.Context(), &in)
	if err != nil {
		b.Fatal(err)
	}
	for _, o := range page.Contents {
		keys = append(keys, *o.Key)
	}
	for _, p := range page.CommonPrefixes {
		keys = append(keys, *p.Prefix)
	}
	slices.Sort(keys)
	if !*page.IsTruncated {
		return keys, nil
	}
	return keys, page.NextContinuationToken
}

func (b *countedBucket) all(in s3.ListObjectsV2Input) (all []string) {
	for {
		keys, next := b.page(in)
		if all, in.ContinuationToken = append(all, keys...), next; next == nil {
			return all
		}
	}
}

// Tamp's client asks for each page by its last key. A writer is busy in the folder meanwhile.
func TestAListingReadsAFolderOnceHoweverManyPagesItHas(t *testing.T) {
	const objects = 2 * minKeptNames
	b := newCountedBucket(t, objects)
	var listed []string
	for in := (s3.ListObjectsV2Input{Prefix: new("a/"), MaxKeys: aws.Int32(20)}); ; {
		keys, next := b.page(in)
		if listed = append(listed, keys...); next == nil {
			break
		}
		in.StartAfter = &keys[len(keys)-1]
		b.put(*in.StartAfter + "+")
	}
	if !slices.Equal(listed, b.keys) {
		t.Fatalf("listed %d of %d objects", len(listed), len(b.keys))
	}
	if b.read > objects || b.looks > 20*objects {
		t.Errorf("listing %d objects read %d names, and looked at %d", objects, b.read, b.looks)
	}
}

// A folder's name sorts before these neighbours', and its keys after some of theirs.
func TestPagesMissNoFolderThatSortsAmongLongerNames(t *testing.T) {
	b := newCountedBucket(t, minKeptNames+100)
	for _, key := range []string{"a/000/x", "a/001/x", "a/001/y/z", "a/001-1", "a/001-2/x", "a/001-2-", "a/001.x", "a-b", "b"} {
		b.add(key)
	}
	for _, size := range []int32{1, 3} {
		if listed := b.all(s3.ListObjectsV2Input{MaxKeys: &size}); !slices.Equal(listed, b.keys) {
			t.Errorf("pages of %d have %q", size, listed)
		}
		var want []string
		for _, key := range b.keys {
			if rest, inside := strings.CutPrefix(key, "a/"); inside {
				want = append(want, "a/"+strings.SplitAfter(rest, "/")[0])
			}
		}
		if listed := b.all(s3.ListObjectsV2Input{Prefix: new("a/"), Delimiter: new("/"), MaxKeys: &size}); !slices.Equal(listed, slices.Compact(want)) {
			t.Errorf("pages of %d with a delimiter have %q", size, listed)
		}
	}
}

func TestEachPageShowsEveryEarlierWriteAndDelete(t *testing.T) {
	b, random := newCountedBucket(t, minKeptNames+10), rand.New(rand.NewPCG(1, 0))
	for range 600 {
		name := fmt.Sprintf("a/%04d", random.IntN(6))
		key := name + []string{"", "/x", "/y/z", "-", "-/x"}[random.IntN(5)]
		clashes := func(other string) bool { return strings.HasPrefix(other, key+"/") || strings.HasPrefix(key, other+"/") }
		if slices.Contains(b.keys, key) {
			b.delete(key)
		} else if !slices.ContainsFunc(b.keys, clashes) {
			b.put(key)
		}
		after, delimiter := b.keys[random.IntN(8)], []string{"", "/"}[random.IntN(2)]
		var want []string
		for _, key := range b.keys[:50] {
			if delimiter != "" {
				key = "a/" + strings.SplitAfter(key[2:], "/")[0]
			}
			if key > after {
				want = append(want, key)
			}
		}
		want = slices.Compact(want)[:10]
		if got, _ := b.page(s3.ListObjectsV2Input{Prefix: new("a/"), Delimiter: &delimiter, StartAfter: &after, MaxKeys: aws.Int32(10)}); !slices.Equal(got, want) {
			t.Fatalf("after %q come %q, not %q", after, got, want)
		}
	}
}

func TestAPageShowsAWriteThatIsYetToBeAnswered(t *testing.T) {
	b := newCountedBucket(t, minKeptNames)
	in := s3.ListObjectsV2Input{StartAfter: new("a/0001"), MaxKeys: aws.Int32(1)}
	b.page(in)
	if err := b.publish(new("bucket"), new("a/0001+"), nil, func() error {
		b.add("a/0001+")
		if keys, _ := b.page(in); keys[0] != "a/0001+" {
			t.Errorf("the page has %q", keys)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

func TestANewListingShowsAFileThatAnotherProgramHasAdded(t *testing.T) {
	b := newCountedBucket(t, minKeptNames)
	in := s3.ListObjectsV2Input{MaxKeys: aws.Int32(300)}
	b.all(in)
	b.add("a/0900+")
	if listed := b.all(in); !slices.Equal(listed, b.keys) {
		t.Errorf("listed %d of %d objects", len(listed), len(b.keys))
	}
}
