package main

import (
	"bytes"
	"context"
	"io"
	"os"
	"regexp"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quarrystone/tamp/s3store"
)

// object find VARIABLE sets a variable to the first path of a table's file in the last output.
// object get|put PATH FILE copies an object, object flip PATH changes a byte of it, and object delete PATH removes it.
func changeObject(ts *testscript.TestScript, _ bool, args []string) {
	ctx, path := context.Background(), args[1]
	cluster := ts.Value(fixtureKey{}).(*fixture).cluster
	store, err := s3store.Open(cluster.Settings.Store, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey))
	ts.Check(err)
	defer store.Close()
	get := func() []byte {
		body, err := store.Get(ctx, path, 0, 1<<20)
		ts.Check(err)
		data, err := io.ReadAll(body)
		ts.Check(err)
		return data
	}
	put := func(data []byte) { ts.Check(store.Put(ctx, path, bytes.NewReader(data), int64(len(data)))) }
	switch args[0] {
	case "find":
		ts.Setenv(args[1], regexp.MustCompile(`tamp/\S+\.(sst|parquet)`).FindString(ts.ReadFile("stdout")))
	case "get":
		ts.Check(os.WriteFile(ts.MkAbs(args[2]), get(), 0o600))
	case "put":
		put([]byte(ts.ReadFile(args[2])))
	case "flip":
		data := get()
		data[5] ^= 1
		put(data)
	case "delete":
		ts.Check(store.Delete(ctx, []string{path})[path])
	}
}
