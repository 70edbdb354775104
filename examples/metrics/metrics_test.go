//go:build interop

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	if os.Getenv("RUN_AS_METRICS") != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// A rig is a cluster, a log, and the ingesters that read it.
type rig struct {
	*testing.T
	*local.Cluster
	ctx       context.Context
	random    *rand.Rand
	log       *os.File
	ingesters [3]*exec.Cmd
	// want has the lines that a query must answer with.
	want  map[string][]string
	lines int
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if r.ctx.Err() != nil {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

// restart kills an ingester, if it has been started, and starts another.
func (r *rig) restart(i int, flags ...string) {
	r.kill(i)
	r.ingesters[i] = exec.Command(os.Args[0], slices.Concat([]string{"ingest", "-every", "20ms", "-keep", "24h"}, flags, []string{r.log.Name()})...)
	r.ingesters[i].Env = append(os.Environ(), "RUN_AS_METRICS=1")
	r.check(r.ingesters[i].Start())
}

func (r *rig) kill(i int) {
	if r.ingesters[i] != nil {
		r.check(r.ingesters[i].Process.Kill())
		_ = r.ingesters[i].Wait()
		r.ingesters[i] = nil
	}
}

// write adds lines for so many tenants, of which the first few are far busier. Some lines are late, expired or malformed.
func (r *rig) write(tenants int) {
	var text strings.Builder
	for range 100 {
		r.lines++
		tenant, series, at := r.random.IntN(1+r.random.IntN(tenants)), r.random.IntN(2), time.Now().Unix()-r.random.Int64N(2*windowSeconds)
		switch r.random.IntN(50) {
		case 0:
			fmt.Fprintf(&text, "t%d s%d %d 1\n", tenant, series, at-3*86400)
		case 1:
			fmt.Fprintf(&text, "t%d s%d %d 1\n", tenant, series, at*1000)
		default:
			fmt.Fprintf(&text, "t%d s%d %d %d\n", tenant, series, at, r.lines)
			query := fmt.Sprintf("tenant=t%d&series=s%d", tenant, series)
			r.want[query] = append(r.want[query], fmt.Sprintln(at, r.lines))
		}
	}
	_, err := r.log.WriteString(text.String())
	r.check(err)
}

func (r *rig) safePoint() uint64 {
	offsets, err := r.Client.Offsets(r.ctx, filepath.Base(r.log.Name()), progressTable)
	r.check(err)
	return offsets[progressTable]
}

func (r *rig) query(address net.Addr, query string) (status int, lines []string) {
	response, err := http.Get(fmt.Sprintf("http://%s/query?%s", address, query))
	r.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	r.check(err)
	return response.StatusCode, slices.Sorted(strings.Lines(string(body)))
}

func newRig(t *testing.T) *rig { return newRigWith(t, local.Config{Shards: 2, Workers: 1}) }

func newRigWith(t *testing.T, config local.Config) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, random: rand.New(rand.NewPCG(1, 2)), want: map[string][]string{}}
	var err error
	r.Cluster, err = local.Start(ctx, config)
	r.check(err)
	t.Cleanup(func() { _ = r.Close() })
	t.Setenv("TAMP_CLUSTER", strings.Join(r.Addresses(), ","))
	t.Setenv("AWS_ACCESS_KEY_ID", r.Credentials.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", r.Credentials.SecretKey)
	r.log, err = os.Create(filepath.Join(t.TempDir(), "samples-0"))
	r.check(err)
	t.Cleanup(func() {
		for i := range r.ingesters {
			r.kill(i)
		}
		_ = r.log.Close()
	})
	return r
}

// send adds a sample for each tenant.
func (r *rig) send(tenants ...string) {
	for _, tenant := range tenants {
		r.lines++
		_, err := fmt.Fprintln(r.log, tenant, "cpu", time.Now().Unix(), r.lines)
		r.check(err)
	}
}

func (r *rig) awaitSafe() {
	r.Helper()
	end, err := r.log.Seek(0, io.SeekCurrent)
	r.check(err)
	r.until("the whole log is safe", func() bool { return r.safePoint() == uint64(end) })
}

func (r *rig) table(tenant string) *tampv1.Table {
	table, err := r.Client.GetTable(r.ctx, tenantPrefix+tenant)
	r.check(err)
	return table
}

func (r *rig) wantSamples(tenant string, want uint64) {
	r.Helper()
	if r.awaitSafe(); r.table(tenant).GetRows() != want {
		r.Errorf("tenant %s has %d samples, want %d", tenant, r.table(tenant).GetRows(), want)
	}
}

func (r *rig) drop(tenant string) {
	r.check(r.Client.DropTable(r.ctx, tenantPrefix+tenant, r.table(tenant).GetId()))
}

func TestARestoredTenantGetsItsSamplesBackAndADroppedOneDoesNot(t *testing.T) {
	r := newRig(t)
	r.restart(0)
	r.send("restored", "dropped")
	r.awaitSafe()
	_, err := r.Client.CreateBackup(r.ctx)
	r.check(err)
	r.send("restored", "dropped")
	r.awaitSafe()
	r.drop("dropped")
	r.send("dropped")
	r.wantSamples("dropped", 1)

	r.kill(0)
	r.drop("restored")
	_, err = tableops.Cluster{Client: r.Client}.Restore(r.ctx, tableops.RestoreOptions{Table: tenantPrefix + "restored", Backup: "latest"})
	r.check(err)
	r.restart(0)
	r.send("restored", "dropped")
	r.wantSamples("restored", 3)
	r.wantSamples("dropped", 2)
}

func TestAQuietTenantGetsItsSamplesBackAfterARestore(t *testing.T) {
	r := newRig(t)
	r.restart(0)
	r.send("running", "restarted", "dropped", "busy")
	r.awaitSafe()
	_, err := r.Client.CreateBackup(r.ctx)
	r.check(err)
	r.send("running", "restarted", "dropped")
	r.awaitSafe()
	r.drop("dropped")
	for _, tenant := range []string{"running", "restarted"} {
		if tenant == "restarted" {
			r.kill(0)
		}
		r.drop(tenant)
		_, err = tableops.Cluster{Client: r.Client}.Restore(r.ctx, tableops.RestoreOptions{Table: tenantPrefix + tenant, Backup: "latest"})
		if r.check(err); tenant == "restarted" {
			r.restart(0)
		}
		r.until("tenant "+tenant+" has both samples", func() bool { return r.table(tenant).GetRows() >= 2 })
	}
	r.check(r.Client.TrustOffsets(r.ctx, "", "metrics"))
	r.send("running", "restarted")
	r.wantSamples("running", 3)
	r.wantSamples("restarted", 3)
	if _, err := r.Client.GetTable(r.ctx, tenantPrefix+"dropped"); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		t.Errorf("the dropped tenant is back: %v", err)
	}
}

func TestANewTenantWhoseShardIsDownStopsNoOther(t *testing.T) {
	r := newRigWith(t, local.Config{Nodes: 3, Replicas: 1, Shards: 3})
	shardOf := func(table string) uint32 { return rules.ShardOf(table, 3) }
	tenantIn := func(isWanted func(shard uint32) bool) (tenant string) {
		for tenant = "t"; !isWanted(shardOf(tenantPrefix + tenant)); {
			tenant += "x"
		}
		return tenant
	}
	// Shard 0 has the cluster's settings, so it stays up.
	lost := tenantIn(func(shard uint32) bool { return shard != 0 && shard != shardOf(progressTable) })
	served := tenantIn(func(shard uint32) bool { return shard == 0 })
	r.restart(0)
	r.send(served)
	r.wantSamples(served, 1)
	node, err := r.Leader(r.ctx, shardOf(tenantPrefix+lost))
	r.check(err)
	node.Kill()
	r.send(lost, served)
	r.until("the other tenant has its sample", func() bool { return r.table(served).GetRows() == 2 })
	r.check(node.Start(r.ctx))
	r.wantSamples(lost, 1)
}

func TestABackfillOfMoreHoursThanOneCommitHoldsGetsThrough(t *testing.T) {
	r := newRig(t)
	var backfill strings.Builder
	for hours := range int64(10_100) {
		fmt.Fprintln(&backfill, "old cpu", time.Now().Unix()-(hours+48)*windowSeconds, 1)
	}
	_, err := r.log.WriteString(backfill.String())
	r.check(err)
	r.send("old", "other")
	r.restart(0)
	r.wantSamples("old", 1)
	r.wantSamples("other", 1)
}

func TestEverySampleCountsOnceAlthoughIngestersAreKilled(t *testing.T) {
	r := newRig(t)
	ctx := r.ctx

	// The querier starts before there is any tenant.
	s, err := connect(ctx)
	r.check(err)
	defer s.close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	go func() { _ = s.serve(ctx, listener) }()

	for round := range 40 {
		before := r.safePoint()
		r.write(2 + round/2)
		time.Sleep(time.Duration(r.random.IntN(40)) * time.Millisecond)
		switch round % 4 {
		case 0: // No replica is left that remembers anything.
			for i := range r.ingesters {
				r.restart(i)
			}
		case 1:
			r.restart(r.random.IntN(len(r.ingesters)), "-replay")
		default:
			r.restart(r.random.IntN(len(r.ingesters)))
			r.until("the ingesters have moved on", func() bool { return r.safePoint() > before })
		}
	}
	r.awaitSafe()

	// A last sample for each tenant shows when the querier has its newest version.
	tables, err := r.Client.ListTables(ctx, tenantPrefix)
	r.check(err)
	for _, table := range tables {
		_, err = fmt.Fprintln(r.log, strings.TrimPrefix(table.Spec.Name, tenantPrefix), "last", time.Now().Unix(), 1)
		if r.check(err); table.GetRetention().GetSeconds() != 86400 {
			t.Errorf("table %s has the retention %v", table.Spec.Name, table.Retention)
		}
	}
	for query, want := range r.want {
		tenant, _, _ := strings.Cut(query, "&")
		r.until("the querier has caught up", func() bool {
			status, lines := r.query(listener.Addr(), tenant+"&series=last")
			return status == http.StatusOK && len(lines) > 0
		})
		if status, got := r.query(listener.Addr(), query); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%s got status %d and %d lines, want %d", query, status, len(got), len(want))
		}
	}
	middle := time.Now().Unix() - windowSeconds
	_, early := r.query(listener.Addr(), fmt.Sprint("tenant=t0&series=s0&to=", middle))
	_, late := r.query(listener.Addr(), fmt.Sprint("tenant=t0&series=s0&from=", middle+1))
	if all := len(r.want["tenant=t0&series=s0"]); len(early) == 0 || len(late) == 0 || len(early)+len(late) != all {
		t.Errorf("two ranges have %d and %d samples, of %d", len(early), len(late), all)
	}
	for query, want := range map[string]int{"tenant=nobody&series=s0": http.StatusNotFound, "tenant=t0&series=s0&from=x": http.StatusBadRequest} {
		if status, _ := r.query(listener.Addr(), query); status != want {
			t.Errorf("%s got status %d, want %d", query, status, want)
		}
	}
}
