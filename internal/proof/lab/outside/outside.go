// Package outside runs another maker's S3 server from the PATH, on loopback and with that server's defaults.
package outside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/port"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These are the servers that Start knows.
const (
	MinIO     = "minio"
	SeaweedFS = "seaweedfs"
)

const bucket, region = "tamp", "us-east-1"

// A Store is a running server with one empty bucket.
type Store struct {
	Config      *tampv1.Store
	Credentials local.Credentials

	dir   string
	cmd   *exec.Cmd
	ended chan struct{}
}

// Start returns once the server stores objects. Its data is in a temporary folder, which Close removes.
func Start(ctx context.Context, server string) (_ *Store, err error) {
	s := &Store{Credentials: local.NewCredentials(), ended: make(chan struct{})}
	if s.dir, err = os.MkdirTemp("", "tamp-"+server); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start %s, which must be on the PATH: %w", server, err), s.Close())
		}
	}()
	// SeaweedFS has four parts, and each listens for HTTP and for gRPC.
	var ports [8]string
	for i := range ports {
		address, held, err := port.Hold(0)
		if err != nil {
			return nil, err
		}
		defer held.Close()
		_, ports[i], _ = net.SplitHostPort(address)
	}
	address := "127.0.0.1:" + ports[0]
	s.Config = &tampv1.Store{Endpoint: "http://" + address, Region: region, Bucket: bucket}
	if server == MinIO {
		s.cmd = s.minioCommand(address)
	} else if s.cmd, err = s.seaweedCommand(ports); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	s.cmd.Dir, s.cmd.Stdout, s.cmd.Stderr = s.dir, log, log
	if err := s.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = s.cmd.Wait() // It never ends well.
		close(s.ended)
	}()
	if err := s.makeBucket(ctx, address); err != nil {
		said, _ := os.ReadFile(log.Name())
		return nil, fmt.Errorf("%w; its log ends:\n%s", err, said[max(len(said)-2000, 0):])
	}
	return s, nil
}

func (s *Store) minioCommand(address string) *exec.Cmd {
	cmd := exec.Command("minio", "server", "--quiet", "--certs-dir", "certs", "--address", address, "data")
	cmd.Env = append(os.Environ(), "MINIO_ROOT_USER="+s.Credentials.AccessKey, "MINIO_ROOT_PASSWORD="+s.Credentials.SecretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off")
	return cmd
}

func (s *Store) seaweedCommand(ports [8]string) (*exec.Cmd, error) {
	identities, err := json.Marshal(map[string]any{"identities": []any{map[string]any{
		"name": "lab", "actions": []string{"Admin"},
		"credentials": []any{map[string]string{"accessKey": s.Credentials.AccessKey, "secretKey": s.Credentials.SecretKey}},
	}}})
	if err != nil {
		return nil, err
	}
	args := []string{
		"server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=.", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024",
		"-volume.max=1000", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	for i, part := range []string{"s3", "filer", "volume", "master"} {
		args = append(args, "-"+part+".port="+ports[2*i], "-"+part+".port.grpc="+ports[2*i+1])
	}
	return exec.Command("weed", args...), os.WriteFile(filepath.Join(s.dir, "s3.json"), identities, 0o600)
}

func (s *Store) makeBucket(ctx context.Context, address string) error {
	keys := credentials.NewStaticV4(s.Credentials.AccessKey, s.Credentials.SecretKey, "")
	c, err := minio.New(address, &minio.Options{Creds: keys, Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := c.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		if err == nil || minio.ToErrorResponse(err).Code == "BucketAlreadyOwnedByYou" {
			if err = warmUp(ctx, c); err == nil {
				return nil
			}
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-s.ended:
			return errors.New("it ended")
		case <-ctx.Done():
			return fmt.Errorf("it stored no object: %w", err)
		}
	}
}

// warmUp stores and removes a few objects. SeaweedFS takes the first at once, and holds the second until about 15 s after its start.
func warmUp(ctx context.Context, c *minio.Client) error {
	for _, name := range []string{"a", "b", "c", "d"} {
		if _, err := c.PutObject(ctx, bucket, name, strings.NewReader(name), 1, minio.PutObjectOptions{}); err != nil {
			return err
		}
		if err := c.RemoveObject(ctx, bucket, name, minio.RemoveObjectOptions{}); err != nil {
			return err
		}
	}
	return nil
}

// Close kills the server, and removes its data.
func (s *Store) Close() error {
	if s.cmd != nil && s.cmd.Process != nil {
		_ = s.cmd.Process.Kill() // It fails only if the server has ended.
		<-s.ended
	}
	return os.RemoveAll(s.dir)
}
