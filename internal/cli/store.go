//go:build !nostore

package cli

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/store"
	"github.com/quarrystone/tamp/internal/server/access"
)

// requireStore fails in a build that has no embedded store.
func requireStore() error { return nil }

func (c *storeCmd) Run(ctx context.Context, out *console) error {
	scheme, certFile, keyFile := "http://", "", ""
	if c.Secrets != "" {
		scheme, certFile, keyFile = "https://", filepath.Join(c.Secrets, access.CertFile), filepath.Join(c.Secrets, access.KeyFile)
	}
	return store.Run(ctx, store.Config{
		CertFile:    certFile,
		KeyFile:     keyFile,
		Dir:         c.Data,
		Listen:      c.Listen,
		Bucket:      c.Bucket,
		AccessKey:   os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretKey:   os.Getenv("AWS_SECRET_ACCESS_KEY"),
		NoSync:      c.NoSync,
		PlainFiles:  c.PlainFiles,
		HoldWhenNew: chainstate.DefaultLeaseMs * time.Millisecond,
		Logger:      c.logger(out),
		Insecure:    c.Insecure,
		Ready: func(address string) {
			c.logger(out).Info("serving", "endpoint", scheme+address, "bucket", c.Bucket, "sync", !c.NoSync)
		},
	})
}
