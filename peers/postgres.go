package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	pgBin     = flag.String("pg-bin", "", "folder with postgres, initdb and pg_basebackup (default: PATH)")
	pgUser    = flag.String("pg-user", "nobody", "account for the servers when this command runs as root")
	pgPool    = flag.Int("pg-pool", 32, "connections that the workers share")
	pgClaim   = flag.String("pg-claim", "queue", "queue: take the oldest free job; direct: the driver names the job, as for etcd")
	pgVersion = flag.String("pg-version", "row", "row: bump a counter row; append: insert a commit row, whose count is the version")
	pgServers = flag.String("pg-servers", "", "host:port of a running, empty primary and of its two standbys, separated by commas (default: start them)")
	pgSchema  = flag.String("pg-schema", "files", "files: a row for each file, loaded before the clock starts; slice: appended rows, with the ingests timed too")
	pgSet     = flag.String("pg-set", "", "more server settings, as name=value separated by spaces")
)

//go:embed schema.sql
var schema string

var pgSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=",
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=ANY 1 (s1, s2)",
	"shared_buffers=4GB", "wal_buffers=64MB", "min_wal_size=1GB", "max_wal_size=8GB",
	"checkpoint_timeout=30min", "random_page_cost=1.1", "jit=off",
	"plan_cache_mode=force_generic_plan",
	// The generic plans must look rows up by key, whatever the batch's size.
	"enable_seqscan=off", "enable_bitmapscan=off", "enable_hashjoin=off", "enable_mergejoin=off",
}

type postgres struct {
	plan plan
	pool *pgxpool.Pool
}

func pgURL(replica int) string {
	host := address(replica)
	if *pgServers != "" {
		host = strings.Split(*pgServers, ",")[replica]
	}
	return "postgres://peers@" + host + "/postgres?sslmode=disable"
}

func (p *postgres) start(ctx context.Context, g *group) (version string, err error) {
	if version, err = p.connect(ctx, g); err != nil {
		return "", err
	}
	return version, p.load(ctx)
}

// connect starts the servers, and waits until both standbys count toward the quorum.
func (p *postgres) connect(ctx context.Context, g *group) (version string, err error) {
	if *pgClaim != "queue" && *pgClaim != "direct" || *pgVersion != "row" && *pgVersion != "append" || *pgPool < 1 {
		return "", errors.New("bad -pg-claim, -pg-version or -pg-pool; see -help")
	}
	if *pgServers == "" {
		if err := startServers(ctx, g); err != nil {
			return "", err
		}
	}
	if p.pool, err = pgxpool.New(ctx, fmt.Sprintf("%s&pool_max_conns=%d&pool_min_conns=%[2]d", pgURL(0), *pgPool)); err != nil {
		return "", err
	}
	err = await(ctx, func(ctx context.Context) error {
		return p.holds(ctx, `SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'`)
	})
	if err != nil {
		return "", err
	}
	err = p.pool.QueryRow(ctx, `SHOW server_version`).Scan(&version)
	return version, err
}

func startServers(ctx context.Context, g *group) error {
	bin := map[string]string{}
	for _, name := range []string{"postgres", "initdb", "pg_basebackup"} {
		path, err := findBinary(filepath.Join(*pgBin, name))
		if err != nil {
			return err
		}
		bin[name] = path
	}
	if err := requireFreePorts(replicas); err != nil {
		return err
	}
	g.quit = syscall.SIGQUIT
	if os.Geteuid() == 0 { // PostgreSQL does not run as root
		u, err := user.Lookup(*pgUser)
		if err != nil {
			return err
		}
		uid, _ := strconv.Atoi(u.Uid)
		gid, _ := strconv.Atoi(u.Gid)
		g.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		if err := os.Chown(g.dir, uid, gid); err != nil {
			return err
		}
	}
	for i := range replicas {
		name := fmt.Sprint("s", i)
		var err error
		if i == 0 {
			err = g.run(ctx, bin["initdb"], "-D", name, "-U", "peers", "-A", "trust")
		} else {
			err = g.run(ctx, bin["pg_basebackup"], "-D", name, "-d", pgURL(0), "-R", "-c", "fast", "-C", "-S", name)
		}
		if err != nil {
			return err
		}
		args := []string{"-D", name, "-p", fmt.Sprint(*basePort + i),
			"-c", "cluster_name=" + name, "-c", fmt.Sprint("max_connections=", *pgPool+10)}
		for _, s := range append(pgSettings, strings.Fields(*pgSet)...) {
			args = append(args, "-c", s)
		}
		if err := g.serve(name, nil, bin["postgres"], args...); err != nil {
			return err
		}
		err = await(ctx, func(ctx context.Context) error {
			c, err := pgx.Connect(ctx, pgURL(i))
			if err != nil {
				return err
			}
			return c.Close(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *postgres) load(ctx context.Context) error {
	if _, err := p.pool.Exec(ctx, schema); err != nil {
		return err
	}
	tableOf := p.plan.tableOf
	for _, c := range []struct {
		table   string
		columns []string
		rows    int
		row     func(int) ([]any, error)
	}{
		{"tables", []string{"id"}, p.plan.tables, func(t int) ([]any, error) { return []any{t}, nil }},
		{"files", []string{"table_id", "id", "meta"}, len(tableOf) * p.plan.fanIn, func(f int) ([]any, error) {
			return []any{tableOf[f/p.plan.fanIn], f, record(f)}, nil
		}},
		{"jobs", []string{"id", "table_id", "inputs"}, len(tableOf), func(job int) ([]any, error) {
			return []any{job, tableOf[job], p.plan.inputs(job)}, nil
		}},
	} {
		if _, err := p.pool.CopyFrom(ctx, pgx.Identifier{c.table}, c.columns, pgx.CopyFromSlice(c.rows, c.row)); err != nil {
			return err
		}
	}
	steps := []string{"VACUUM ANALYZE", "CHECKPOINT"}
	if *pgClaim == "queue" {
		steps = slices.Insert(steps, 0, "CREATE INDEX queued ON jobs (id) WHERE token IS NULL")
	}
	for _, sql := range steps {
		if _, err := p.pool.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return p.awaitReplay(ctx)
}

func (p *postgres) holds(ctx context.Context, sql string, args ...any) error {
	var ok bool
	if err := p.pool.QueryRow(ctx, sql, args...).Scan(&ok); err != nil || ok {
		return err
	}
	return fmt.Errorf("still false: %s", sql)
}

func (p *postgres) awaitReplay(ctx context.Context) error {
	var lsn string
	if err := p.pool.QueryRow(ctx, `SELECT pg_current_wal_flush_lsn()::text`).Scan(&lsn); err != nil {
		return err
	}
	return await(ctx, func(ctx context.Context) error {
		return p.holds(ctx, `SELECT count(*) = 2 FROM pg_stat_replication WHERE replay_lsn >= $1::text::pg_lsn`, lsn)
	})
}

// claim and commit are each one prepared statement and one round trip.
func (p *postgres) claim(ctx context.Context, next []int) ([]lease, error) {
	var jobs []int
	var tokens []int64
	err := p.pool.QueryRow(ctx, `SELECT claimed, fences FROM claim_jobs($1, $2, $3)`, claimArgs(next)...).Scan(&jobs, &tokens)
	return leasesOf(next, jobs, tokens), err
}

func (p *postgres) commit(ctx context.Context, results []lease) ([]bool, error) {
	var places []int
	err := p.pool.QueryRow(ctx, `SELECT commit_jobs($1, $2, $3, $4)`, commitArgs(results)...).Scan(&places)
	return acceptedOf(results, places), err
}

func claimArgs(next []int) []any { return []any{next, *pgClaim == "queue", leaseTime} }

// leasesOf puts what claim_jobs returned in the order of next.
func leasesOf(next, jobs []int, tokens []int64) []lease {
	leases := make([]lease, len(next))
	for i, job := range jobs {
		if *pgClaim == "queue" {
			leases[i] = lease{job, tokens[i]}
		} else {
			leases[slices.Index(next, job)] = lease{job, tokens[i]}
		}
	}
	return leases
}

func commitArgs(results []lease) []any {
	n := len(results)
	jobs, tokens, outputs := make([]int, n), make([]int64, n), make([][]byte, n)
	for i, l := range results {
		jobs[i], tokens[i], outputs[i] = l.job, l.token, record(-1-l.job)
	}
	return []any{jobs, tokens, outputs, *pgVersion == "append"}
}

// acceptedOf turns what commit_jobs returned into a verdict for each result.
func acceptedOf(results []lease, places []int) []bool {
	accepted := make([]bool, len(results))
	for _, place := range places {
		accepted[place-1] = true
	}
	return accepted
}

func (p *postgres) state(ctx context.Context, replica int) ([]tableState, error) {
	return p.readState(ctx, replica, `
		SELECT (SELECT count(*) FROM files WHERE table_id = t.id AND id >= 0),
		       (SELECT count(*) FROM files WHERE table_id = t.id AND id < 0),
		       coalesce(j.n, 0),
		       version + (SELECT count(*) FROM commits WHERE table_id = t.id)
		FROM tables t LEFT JOIN (SELECT table_id, count(*) n FROM jobs GROUP BY 1) j ON j.table_id = t.id
		ORDER BY t.id`)
}

func (p *postgres) readState(ctx context.Context, replica int, query string) ([]tableState, error) {
	if err := p.awaitReplay(ctx); err != nil {
		return nil, err
	}
	c, err := pgx.Connect(ctx, pgURL(replica))
	if err != nil {
		return nil, err
	}
	defer func() { _ = c.Close(ctx) }()
	rows, err := c.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (s tableState, err error) {
		err = row.Scan(&s.inputs, &s.outputs, &s.leases, &s.version)
		return s, err
	})
}

func (p *postgres) close() {
	if p.pool != nil {
		p.pool.Close()
	}
}
