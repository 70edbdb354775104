//go:build interop

package python_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// upload is a user's Go program. Python's tests run it as the command "upload TABLE FILE".
func upload(ctx context.Context, table, path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	credential, err := client.LoadCredential(os.Getenv("TAMP_CREDENTIAL"), os.Getenv("TAMP_CA"))
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Addresses: strings.Split(os.Getenv("TAMP_CLUSTER"), ","), Credential: credential})
	if err != nil {
		return err
	}
	defer c.Close()
	ingest, err := c.BeginIngest(ctx, table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	store, err := s3store.Open(ingest.Location())
	if err != nil {
		return err
	}
	defer store.Close()
	file, err := parquet.Upload(ctx, c, store, ingest, "0.parquet", bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	version, err := ingest.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{file}})
	if err == nil {
		fmt.Println("Committed version", version)
	}
	return err
}
