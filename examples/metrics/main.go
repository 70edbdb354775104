// Metrics is a small metrics service with a table for each tenant. README.md walks through it.
//
//	metrics ingest LOG  adds the samples of a growing file, each exactly once
//	metrics serve       answers queries over HTTP
//
// It finds the cluster in TAMP_CLUSTER, and the store's keys where any S3 client does.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/s3store"
)

// A service has what both roles need.
type service struct {
	tamp  *client.Client
	store *s3store.Store
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command(ctx, os.Args[1:])
	interrupted := ctx.Err() != nil
	if stop(); err != nil && !interrupted {
		log.Fatal(err)
	}
}

func command(ctx context.Context, args []string) error {
	if len(args) == 0 || args[0] != "ingest" && args[0] != "serve" {
		return errors.New("give a command: ingest or serve")
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	every := flags.Duration("every", 5*time.Second, "ingest: how often to flush")
	keep := flags.Duration("keep", 30*24*time.Hour, "ingest: the retention of a new tenant")
	replay := flags.Bool("replay", false, "ingest: read the log from its start, to bring back tables that a recovery has lost whole")
	listen := flags.String("listen", "127.0.0.1:7410", "serve: the address")
	_ = flags.Parse(args[1:]) // A mistake ends the program.
	if args[0] == "ingest" && (flags.NArg() != 1 || *every <= 0 || *keep < time.Second) {
		return errors.New("give the flags, with times above 0, and then one log")
	}

	s, err := connect(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	if args[0] == "ingest" {
		return s.ingest(ctx, flags.Arg(0), *every, *keep, *replay)
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	return s.serve(ctx, listener)
}

func connect(ctx context.Context) (s service, err error) {
	addresses := cmp.Or(os.Getenv("TAMP_CLUSTER"), "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
	if s.tamp, err = client.New(client.Config{Addresses: strings.Split(addresses, ","), ReadsPacks: true}); err != nil {
		return s, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	node, err := s.tamp.Status(ctx)
	if err == nil {
		s.store, err = s3store.Open(node.GetSettings().GetStore())
	}
	if err != nil {
		return s, errors.Join(fmt.Errorf("connecting to %s: %w", addresses, err), s.tamp.Close())
	}
	return s, nil
}

func (s service) close() {
	s.store.Close()
	_ = s.tamp.Close() // Leases that it cannot release expire.
}
