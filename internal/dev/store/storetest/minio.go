package storetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/tamp/internal/dev/store"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// StartMinIO runs the minio program on PATH until the test ends, with the same keys and bucket as Start.
func StartMinIO(t testing.TB) *Server {
	t.Helper()
	return StartMinIOIn(t, t.TempDir())
}

// StartMinIOIn is StartMinIO on dir.
func StartMinIOIn(t testing.TB, dir string) *Server {
	t.Helper()
	return startMinIO(t, dir, dir)
}

// StartErasureCodedMinIO is StartMinIO on so many drives, of which there must be at least four. Unlike one drive, these
// do not replace an object at one instant.
func StartErasureCodedMinIO(t testing.TB, drives int) *Server {
	t.Helper()
	dir := t.TempDir()
	return startMinIO(t, dir, fmt.Sprintf("%s/drive{1...%d}", dir, drives))
}

func startMinIO(t testing.TB, dir, drives string) *Server {
	t.Helper()
	address := holdPort(t)
	s := &Server{Dir: dir, Store: &tampv1.Store{Endpoint: "http://" + address, Region: store.Region, Bucket: Bucket}}
	s.cmd = exec.CommandContext(context.Background(), "minio", "server", "--quiet", "--certs-dir", t.TempDir(), "--address", address, drives)
	s.cmd.Env = append(os.Environ(), "MINIO_ROOT_USER="+AccessKey, "MINIO_ROOT_PASSWORD="+SecretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_CI_CD=1") // That lets the drives be folders of the root disk.
	if err := s.cmd.Start(); err != nil {
		t.Fatalf("starting MinIO: %v; install minio-server from conda-forge and put it on PATH", err)
	}
	t.Cleanup(s.Kill)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: store.Region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}); err == nil || minio.ToErrorResponse(err).Code == "BucketAlreadyOwnedByYou" {
			return s
		} else if time.Now().After(deadline) {
			t.Fatalf("MinIO did not start: %v", err)
		}
	}
}
