package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// A countedBucket counts the names that listings read from its folders, and the times that they look at one.
type countedBucket struct {
	*testing.T
	*backend
	fs.FS
	keys        []string
	read, looks int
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

func (b *countedBucket) add(key string) {
	path := filepath.Join("bucket", key)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		b.Fatal(err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		b.Fatal(err)
	}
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

func TestAListingReadsAFolderOnceHoweverManyPagesItHas(t *testing.T) {
	const objects = 2 * minKeptNames
	b := newCountedBucket(t, objects)
	if listed := b.all(s3.ListObjectsV2Input{Prefix: new("a/"), MaxKeys: aws.Int32(20)}); !slices.Equal(listed, b.keys) {
		t.Fatalf("listed %d of %d objects", len(listed), objects)
	}
	if b.read > 2*objects || b.looks > 20*objects || b.paused.names != 0 {
		t.Errorf("listing %d objects read %d names, looked at %d, and still keeps %d", objects, b.read, b.looks, b.paused.names)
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

func TestKeptNamesServeOnlyTheNextPageOfTheirOwnListing(t *testing.T) {
	b := newCountedBucket(t, minKeptNames)
	two := aws.Int32(2)
	_, token := b.page(s3.ListObjectsV2Input{MaxKeys: two})
	b.add("a/0001+")
	if keys, _ := b.page(s3.ListObjectsV2Input{MaxKeys: two, StartAfter: new("a/0001")}); keys[0] != "a/0001+" {
		t.Errorf("a later listing has %q", keys)
	}
	if err := os.Remove("bucket/a/0002"); err != nil {
		t.Fatal(err)
	}
	keys, next := b.page(s3.ListObjectsV2Input{MaxKeys: two, ContinuationToken: token})
	if !slices.Equal(keys, []string{"a/0003", "a/0004"}) {
		t.Errorf("the second page has %q", keys)
	}
	b.page(s3.ListObjectsV2Input{MaxKeys: two, ContinuationToken: next})
	// The first is a repeat, or comes after a restart. The second is from an earlier release.
	for _, token := range []string{*token, "a/0001"} {
		if keys, _ := b.page(s3.ListObjectsV2Input{MaxKeys: two, ContinuationToken: &token}); !slices.Equal(keys, []string{"a/0001+", "a/0003"}) {
			t.Errorf("the token %q gives %q", token, keys)
		}
	}
}

func TestAbandonedListingsKeepBoundedNames(t *testing.T) {
	var paused pausedListings
	names := folderNames{".": make([]fs.DirEntry, maxKeptNames/4)}
	var tokens []string
	for range 6 {
		tokens = append(tokens, paused.pause("bucket", "key", names))
	}
	for i, token := range tokens {
		if last, kept := paused.resume("bucket", token); last != "key" || (len(kept) > 0) != (i >= 2) {
			t.Errorf("listing %d goes on after %q with %d folders", i, last, len(kept))
		}
	}
}

func TestKnownBugAListingByMarkerReadsAFolderForEachPage(t *testing.T) {
	const objects = 2 * minKeptNames
	b := newCountedBucket(t, objects)
	for in, more := (&s3.ListObjectsInput{Bucket: new("bucket"), MaxKeys: aws.Int32(200)}), true; more; {
		page, err := b.ListObjects(t.Context(), in)
		if err != nil {
			t.Fatal(err)
		}
		in.Marker, more = page.NextMarker, *page.IsTruncated
	}
	var wrong error
	if b.read > 2*objects {
		wrong = fmt.Errorf("listing %d objects read %d names", objects, b.read)
	}
	known.Bug(t, wrong)
}
