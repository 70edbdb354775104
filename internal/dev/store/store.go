// Package store serves a local folder over S3. It embeds versitygw, and adds what Tamp needs of a
// store: an acknowledged write is on disk, and a delete never fails a write beside it.
//
// Small objects come through the front, and go to a database, where those that arrive together share one sync. Every other
// request is versitygw's, and its writes make files and sync them. No object shows before a power cut would leave it whole.
package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
	"github.com/versity/versitygw/s3api"

	"github.com/quarrystone/tamp/internal/dev/port"
	"github.com/quarrystone/tamp/internal/secret"
)

// Region is the region that requests must be signed for.
const Region = "us-east-1"

const (
	// versitygw answers requests past maxRequests with SlowDown. The front takes as many writes, and passes on any more.
	maxRequests    = 8192
	maxConnections = 65536
	// Each call into the file system holds a thread.
	maxDiskCalls     = 128
	deletesPerThread = 125
)

// Config describes one store.
type Config struct {
	// Dir is made if it is absent. Its file system must have extended attributes.
	Dir string
	// Listen is host:port. Port 0 picks a free one.
	Listen string
	// Bucket is made if it is absent.
	Bucket               string
	AccessKey, SecretKey string
	// NoSync acknowledges writes before they are on disk. A power cut can then lose committed files.
	NoSync bool
	// PlainFiles keeps every object a file, and moves those of the database to files at the start.
	PlainFiles bool
	// HoldWhenNew is how long a bucket that this start has made keeps the files of tables waiting, unless a cluster takes it.
	HoldWhenNew time.Duration
	// Logger may be nil.
	Logger *slog.Logger
	// CertFile and KeyFile, if set, turn TLS on.
	CertFile, KeyFile string
	// Insecure allows an address other than loopback without TLS. Requests are signed, but not encrypted.
	Insecure bool
	// Ready, if set, is called with host:port once the store accepts requests.
	Ready func(address string)
}

// Run serves until ctx ends. It needs a process of its own, because versitygw changes the working
// directory and allows one gateway to a process.
func Run(ctx context.Context, cfg Config) error {
	if cfg.AccessKey == "" || cfg.SecretKey == "" {
		return errors.New("the store has no keys to check requests against: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if cfg.Listen == "127.0.0.1:0" {
		// Held, the port cannot go to another process before versitygw binds it.
		free, held, err := port.Hold(0)
		if err != nil {
			return fmt.Errorf("finding a free port: %w", err)
		}
		defer held.Close()
		cfg.Listen = free
	}
	address, err := resolve(cfg.Listen, cfg.Insecure || cfg.CertFile != "")
	if err != nil {
		return err
	}
	if err := cfg.findKeyPair(); err != nil {
		return fmt.Errorf("cannot load the store's certificate: %w", err)
	}
	if err := os.MkdirAll(cfg.Dir, 0o750); err != nil {
		return fmt.Errorf("making the store's folder: %w", err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(cfg.Dir, "LOCK"))
	if err != nil {
		return fmt.Errorf("cannot lock %s: %w; stop the store that is using it, or choose another folder", cfg.Dir, err)
	}
	defer func() { _ = lock.Close() }()
	if err := (meta.XattrMeta{}).Test(cfg.Dir); err != nil {
		return fmt.Errorf("cannot keep objects in %s: %w; choose a folder on ext4, XFS, Btrfs or APFS", cfg.Dir, err)
	}
	files, err := openBackend(cfg.Dir, cfg.Bucket, !cfg.NoSync)
	if err != nil {
		return fmt.Errorf("opening %s: %w", cfg.Dir, err)
	}
	logger, withDatabase := cmp.Or(cfg.Logger, slog.Default()), cfg.Bucket
	if cfg.PlainFiles {
		withDatabase = ""
	}
	if err := settleDatabases(withDatabase, logger); err != nil {
		return fmt.Errorf("opening %s: %w", cfg.Dir, err)
	}
	if _, err := files.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &cfg.Bucket}); err == nil {
		cfg.HoldWhenNew = 0
	}
	if err := ensureBucket(ctx, files.Posix, cfg.Bucket, cfg.AccessKey); err != nil {
		return fmt.Errorf("making bucket %q in %s: %w", cfg.Bucket, cfg.Dir, err)
	}
	if os.Getenv("GOGC") == "" {
		// The live heap is small, and each request makes garbage.
		debug.SetGCPercent(400)
	}
	if cfg.PlainFiles {
		return serve(ctx, cfg, address, files)
	}
	if files.small, err = openDatabase(cfg.Bucket, !cfg.NoSync, logger); err != nil {
		return fmt.Errorf("opening the small objects in %s: %w", filepath.Join(cfg.Dir, cfg.Bucket, databaseFolder), err)
	}
	// The database is not closed, since a request may outlast the gateway. All that was acknowledged is on disk.
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	beside.Go(func() { files.small.Tend(ctx) })
	beside.Go(func() {
		select {
		case <-files.small.Broken():
			stop()
		case <-ctx.Done():
		}
	})
	err = serve(ctx, cfg, address, files)
	if broken := files.small.Err(); broken != nil {
		return fmt.Errorf("%w; mend the disk, and start the store again", broken)
	}
	return err
}

func serve(ctx context.Context, cfg Config, address string, files *backend) error {
	prepare := func(server *fasthttp.Server) {
		server.WriteBufferSize = writeBufferBytes
		server.Handler = holdFilesOfTables(ctx, cfg.HoldWhenNew, cmp.Or(cfg.Logger, slog.Default()),
			newFront(files, cfg.AccessKey, cfg.SecretKey, server.Handler).handle)
		if cfg.Ready != nil {
			cfg.Ready(address)
		}
	}
	return embedgw.RunVersityGW(ctx, files, &embedgw.Config{
		RootUserAccess:    cfg.AccessKey,
		RootUserSecret:    cfg.SecretKey,
		Region:            Region,
		IAMService:        auth.NewIAMServiceSingle(auth.Account{Access: cfg.AccessKey, Secret: cfg.SecretKey, Role: auth.RoleAdmin}), // The default prints to stdout.
		Ports:             []string{address},
		CertFile:          cfg.CertFile,
		KeyFile:           cfg.KeyFile,
		KeepAlive:         true,
		Quiet:             true,
		MaxConnections:    maxConnections,
		MaxRequests:       maxRequests,
		MultipartMaxParts: 10000,
		S3Options: []s3api.Option{
			beforeServing(prepare),
			s3api.WithMiddleware("/", receiveBody),
			s3api.WithMiddleware("/", refuseConditionalCopy),
		},
	})
}

// findKeyPair makes the paths absolute, since versitygw reads them after it has changed the working directory.
func (cfg *Config) findKeyPair() (err error) {
	if cfg.CertFile == "" {
		return nil
	}
	if _, err := secret.ReadKeyPair(cfg.CertFile, cfg.KeyFile); err != nil {
		return err
	}
	if cfg.CertFile, err = filepath.Abs(cfg.CertFile); err == nil {
		cfg.KeyFile, err = filepath.Abs(cfg.KeyFile)
	}
	return err
}

// resolve turns listen into the one IP address and port to bind, so that what is checked is what is bound.
func resolve(listen string, insecure bool) (string, error) {
	address, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil {
		return "", fmt.Errorf("cannot listen on %q: %w; give host:port", listen, err)
	}
	if !address.IP.IsLoopback() && !insecure {
		return "", fmt.Errorf("refusing to listen on %q: other machines could reach it, and the store's traffic is not encrypted; "+
			"use a loopback address, give it a certificate with --secrets, or pass --insecure", listen)
	}
	if address.Port != 0 {
		return address.String(), nil
	}
	// versitygw takes no listener and does not say which port it bound.
	probe, err := net.ListenTCP("tcp", address)
	if err != nil {
		return "", fmt.Errorf("finding a free port: %w", err)
	}
	return probe.Addr().String(), probe.Close()
}

func ensureBucket(ctx context.Context, files *posix.Posix, bucket, owner string) error {
	if _, err := files.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket}); err != nil {
		acl, err := json.Marshal(auth.ACL{Owner: owner})
		if err != nil {
			return err
		}
		err = files.CreateBucket(ctx, &s3.CreateBucketInput{
			Bucket:                    &bucket,
			ObjectOwnership:           types.ObjectOwnershipBucketOwnerEnforced,
			CreateBucketConfiguration: &types.CreateBucketConfiguration{},
		}, acl)
		if err != nil {
			return err
		}
	}
	// Without this folder versitygw stages its first uploads under names, which a crash would leave behind.
	if err := os.MkdirAll(filepath.Join(bucket, posix.MetaTmpDir), 0o750); err != nil {
		return err
	}
	return errors.Join(syncPath(bucket), syncPath("."), syncPath(".."))
}
