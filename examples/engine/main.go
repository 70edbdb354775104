// Engine is a small key-value engine, with a file format of its own, that moves into Tamp.
// docs/adopting.md walks through it.
//
//	engine past     writes the files of the engine's life before Tamp, and prints their manifest
//	engine run      plans and merges, until it is interrupted
//	engine put K=V  adds rows; a key alone deletes it
//	engine scan     prints every row
//
// It finds the cluster in TAMP_CLUSTER, and the store's keys where any S3 client does.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const table = "users"

type engine struct {
	tamp  *client.Client
	store *s3store.Store
	out   io.Writer
}

func main() {
	signal.Ignore(syscall.SIGPIPE) // So that a scan piped to head still releases its pin.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := command(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil && !errors.Is(err, syscall.EPIPE) {
		fmt.Fprintln(os.Stderr, "engine:", err)
		os.Exit(1)
	}
}

func command(ctx context.Context, args []string, out io.Writer) error {
	if len(args) == 0 {
		return errors.New("give a command: past, run, put or scan")
	}
	addresses := cmp.Or(os.Getenv("TAMP_CLUSTER"), "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
	tamp, err := client.New(client.Config{Addresses: strings.Split(addresses, ",")})
	if err != nil {
		return err
	}
	defer tamp.Close()
	node, err := tamp.Status(ctx)
	if err != nil {
		return err
	}
	store, err := s3store.Open(node.GetSettings().GetStore())
	if err != nil {
		return err
	}
	defer store.Close()
	switch e := (engine{tamp, store, out}); args[0] {
	case "past":
		return e.past(ctx)
	case "run":
		return e.run(ctx)
	case "put":
		return e.put(ctx, args[1:])
	case "scan":
		return e.scan(ctx)
	}
	return fmt.Errorf("%q is not a command; give past, run, put or scan", args[0])
}

func (e engine) run(interrupted context.Context) error {
	group, ctx := errgroup.WithContext(interrupted)
	group.Go(func() error { return e.plan(ctx) })
	group.Go(func() error {
		return worker.Run(ctx, e.tamp, worker.Config{Mergers: map[string]worker.Merger{kv{}.Name(): format.Merger(kv{})}, Store: e.store})
	})
	if err := group.Wait(); interrupted.Err() == nil {
		return err
	}
	return nil
}

func (e engine) put(ctx context.Context, pairs []string) error {
	var rows []format.Row
	for _, pair := range pairs {
		key, value, hasValue := strings.Cut(pair, "=")
		rows = append(rows, format.Row{Key: []byte(key), Value: []byte(value), Deleted: !hasValue})
	}
	ingest, err := e.tamp.BeginIngest(ctx, table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	w, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, e.store, ingest), kv{})
	if err != nil {
		return err
	}
	defer w.Close()
	files, err := w.WriteRun(rows)
	if err != nil {
		return err
	}
	_, err = ingest.Commit(ctx, &tampv1.Run{Files: files})
	return err
}

func (e engine) scan(ctx context.Context) error {
	snapshot, err := e.tamp.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return format.Scan(ctx, e.store, kv{}, snapshot.Table.GetSpec(), snapshot.Runs, func(_ *tampv1.Run, row *format.Row) error {
		_, err := fmt.Fprintf(e.out, "%s=%s\n", row.Key, row.Value)
		return err
	})
}
