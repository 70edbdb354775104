package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestListingsHoldWhatLastsWhileNamesAroundItComeAndGo(t *testing.T) {
	server := storetest.Start(t)
	c, ctx := connect(t, server, storetest.SecretKey), t.Context()
	lasting := []string{"a/0", "a/m/1", "a/z", "z"}
	for _, key := range lasting {
		if err := put(ctx, c, key, []byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	// Each writer turns a name from a folder into an object and back.
	passing := [][]string{{"a/b/c/1", "a/b/c", "a/b"}, {"a/m/0/1", "a/m/0"}, {"b/c/1", "b/c", "b"}}
	known := slices.Concat(lasting, slices.Concat(passing...))
	var writers, listers sync.WaitGroup
	var done atomic.Bool
	for _, keys := range append(passing, []string{"a/z"}) {
		writers.Go(func() {
			for i := range 150 {
				key := keys[i%len(keys)]
				err := put(ctx, c, key, []byte(key))
				if err == nil && !slices.Contains(lasting, key) {
					err = c.RemoveObject(ctx, storetest.Bucket, key, minio.RemoveObjectOptions{})
				}
				if err != nil {
					t.Errorf("%s: %v", key, err)
					return
				}
			}
		})
	}
	for _, options := range []minio.ListObjectsOptions{{}, {UseV1: true}, {WithVersions: true}} {
		for _, options.Recursive = range []bool{false, true} {
			options := options
			listers.Go(func() {
				prefixes := []string{"", "a/", "a/b/", "a/b/c/", "a/m/", "b/", "b/c/"}
				for i := 0; i < 3*len(prefixes) || !done.Load(); i++ {
					options.Prefix, options.MaxKeys = prefixes[i%len(prefixes)], []int{1, 2, 1000}[i%3]
					if err := checkListing(ctx, c, options, lasting, known); err != nil {
						t.Errorf("%+v: %v", options, err)
						return
					}
				}
			})
		}
	}
	writers.Wait()
	done.Store(true)
	listers.Wait()
}

// checkListing requires each lasting key, or its folder, once, and no object that was never written.
func checkListing(ctx context.Context, c *minio.Core, options minio.ListObjectsOptions, lasting, known []string) error {
	var got []string
	for o := range c.ListObjectsIter(ctx, storetest.Bucket, options) {
		folder := !options.Recursive && strings.HasSuffix(o.Key, "/") && o.ETag == ""
		switch {
		case o.Err != nil:
			return o.Err
		case slices.Contains(got, o.Key):
			return fmt.Errorf("%s came again after %q", o.Key, got)
		case !folder && (!slices.Contains(known, o.Key) || o.Size != int64(len(o.Key))):
			return fmt.Errorf("nobody wrote %s with %d bytes", o.Key, o.Size)
		}
		got = append(got, o.Key)
	}
	for _, key := range lasting {
		rest, wanted := strings.CutPrefix(key, options.Prefix)
		if folder, _, deeper := strings.Cut(rest, "/"); deeper && !options.Recursive {
			key = options.Prefix + folder + "/"
		}
		if wanted && !slices.Contains(got, key) {
			return fmt.Errorf("%s is not in %q", key, got)
		}
	}
	return nil
}
