package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/tamp/internal/dev/store"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// connect returns a client that never retries, so that it hides nothing.
func connect(t testing.TB, server *storetest.Server, secretKey string) *minio.Core {
	t.Helper()
	c, err := minio.NewCore(strings.TrimPrefix(server.Store.Endpoint, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(storetest.AccessKey, secretKey, ""), Region: store.Region, MaxRetries: 1,
		Transport: &http.Transport{MaxIdleConnsPerHost: 1000},
	})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func put(ctx context.Context, c *minio.Core, key string, body []byte) error {
	_, err := c.PutObject(ctx, storetest.Bucket, key, bytes.NewReader(body), int64(len(body)), "", "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func expect(ctx context.Context, c *minio.Core, key string, want []byte) error {
	body, _, _, err := c.GetObject(ctx, storetest.Bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, want) {
		return fmt.Errorf("%s holds %q (%w), want %q", key, got, err, want)
	}
	return nil
}

func TestDeletesThatEmptyAFolderFailNoWriteOrListingAndLeaveNothing(t *testing.T) {
	server := storetest.Start(t)
	c, ctx := connect(t, server, storetest.SecretKey), t.Context()
	var writers, lister sync.WaitGroup
	var done atomic.Bool
	lister.Go(func() {
		for !done.Load() {
			if _, err := c.ListObjectsV2(storetest.Bucket, "a/", "", "", "", 1000); err != nil {
				t.Errorf("listing: %v", err)
				return
			}
		}
	})
	for w := range 6 {
		writers.Go(func() {
			for i := range 300 {
				key := fmt.Sprintf("a/b/%d/%d-%d", w%3, w, i)
				err := put(ctx, c, key, []byte(key))
				if err == nil {
					err = expect(ctx, c, key, []byte(key))
				}
				if err == nil {
					err = c.RemoveObject(ctx, storetest.Bucket, key, minio.RemoveObjectOptions{})
				}
				if err != nil {
					t.Errorf("%s: %v", key, err)
					return
				}
			}
		})
	}
	writers.Wait()
	done.Store(true)
	lister.Wait()
	if _, err := os.Stat(filepath.Join(server.Dir, storetest.Bucket, "a")); !os.IsNotExist(err) {
		t.Errorf("an empty folder was left: %v", err)
	}
}

func TestAcknowledgedWritesSurviveACrash(t *testing.T) {
	server := storetest.Start(t)
	c := connect(t, server, storetest.SecretKey)
	for _, body := range []string{"first", "second"} {
		if err := put(t.Context(), c, "a/b", []byte(body)); err != nil {
			t.Fatal(err)
		}
	}
	server.Kill()
	c = connect(t, storetest.StartIn(t, server.Dir), storetest.SecretKey)
	if err := expect(t.Context(), c, "a/b", []byte("second")); err != nil {
		t.Fatal(err)
	}
}

func TestRequestsNeedTheKeys(t *testing.T) {
	server := storetest.Start(t)
	if err := put(t.Context(), connect(t, server, "wrong"), "a", []byte("x")); minio.ToErrorResponse(err).StatusCode != http.StatusForbidden {
		t.Fatal(err)
	}
}

func TestAKeyThatIsNoPlainPathDeletesNothing(t *testing.T) {
	server := storetest.Start(t)
	c, ctx := connect(t, server, storetest.SecretKey), t.Context()
	if err := put(ctx, c, "a/b", []byte("x")); err != nil {
		t.Fatal(err)
	}
	keys := make(chan minio.ObjectInfo, 5)
	for _, key := range []string{"../LOCK", "a//b", "a/./b", "a", "a/b/c"} {
		keys <- minio.ObjectInfo{Key: key}
	}
	close(keys)
	for failure := range c.RemoveObjects(ctx, storetest.Bucket, keys, minio.RemoveObjectsOptions{}) {
		t.Logf("refused %s: %v", failure.ObjectName, failure.Err)
	}
	if err := expect(ctx, c, "a/b", []byte("x")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(server.Dir, "LOCK")); err != nil {
		t.Error(err)
	}
}

func TestUnsafeConfigurationsAreRefused(t *testing.T) {
	// Each is refused before the store binds an address or changes the working directory.
	inUse := storetest.Start(t).Dir
	for want, cfg := range map[string]store.Config{
		"--insecure":        {Dir: inUse, Listen: ":0", AccessKey: "a", SecretKey: "s"},
		"AWS_ACCESS_KEY_ID": {Dir: inUse, Listen: "127.0.0.1:0"},
		"stop the store":    {Dir: inUse, Listen: "127.0.0.1:0", AccessKey: "a", SecretKey: "s"},
	} {
		if err := store.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
	}
}

// BenchmarkPut writes 3 KB objects to 256 folders, from 600 clients.
func BenchmarkPut(b *testing.B) {
	c, body := connect(b, storetest.Start(b), storetest.SecretKey), make([]byte, 3000)
	var next atomic.Int64
	var clients sync.WaitGroup
	b.ResetTimer()
	for range 600 {
		clients.Go(func() {
			for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
				if err := put(b.Context(), c, fmt.Sprintf("tamp/0/%d/%d-0.sst", rand.N(256), i), body); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
}
