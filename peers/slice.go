package main

import (
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"
)

//go:embed slice.sql
var sliceSchema string

// sliced is PostgreSQL with the schema of slice.sql. The driver names the jobs to claim.
type sliced struct {
	postgres
	upkeep *upkeep // Nil unless it lists or frees.
}

// An ingested file is numbered job*fanIn + i. The last of a job's files to be sent also queues the job, so planning is free.
type ingested struct {
	file   int
	queues bool
}

func (s *sliced) start(ctx context.Context, g *group) (version string, err error) {
	if version, err = s.connect(ctx, g); err != nil {
		return "", err
	}
	indexes := "CREATE INDEX ON slices (table_id);"
	if hasUpkeep() {
		s.upkeep, indexes = newUpkeep(s.plan), "CREATE INDEX ON slices (table_id, last_job); CREATE INDEX ON slices (batch);"
	}
	if _, err := s.pool.Exec(ctx, sliceSchema+indexes); err != nil {
		return "", err
	}
	var spare []ingested
	for file := *jobs * s.plan.fanIn; file < len(s.plan.tableOf)*s.plan.fanIn; file++ {
		spare = append(spare, ingested{file, file%s.plan.fanIn == 0})
	}
	if _, err := s.ingest(ctx, spare); err != nil {
		return "", err
	}
	return version, s.awaitReplay(ctx)
}

// ingest durably adds files in one statement.
func (s *sliced) ingest(ctx context.Context, files []ingested) ([]struct{}, error) {
	var jobs, jobTables, tables, lastJobs []int32
	var batch int32
	if s.upkeep != nil {
		batch = s.upkeep.newBatch(files)
	}
	var ids, metas [][]byte
	rowOf := map[int32]int{}
	for _, f := range files {
		job := f.file / s.plan.fanIn
		table := int32(s.plan.tableOf[job])
		if f.queues {
			jobs, jobTables = append(jobs, int32(job)), append(jobTables, table)
		}
		row, ok := rowOf[table]
		if !ok {
			row, rowOf[table] = len(tables), len(tables)
			tables, lastJobs, ids, metas = append(tables, table), append(lastJobs, 0), append(ids, nil), append(metas, nil)
		}
		lastJobs[row] = max(lastJobs[row], int32(job))
		ids[row] = binary.BigEndian.AppendUint64(ids[row], uint64(f.file))
		metas[row] = append(metas[row], record(f.file)...)
	}
	_, err := s.pool.Exec(ctx, `
		WITH added AS (INSERT INTO slices SELECT *, $8::int FROM unnest($4::int[], $5::bytea[], $6::bytea[], $7::int[]))
		INSERT INTO jobs (id, table_id, inputs)
		SELECT id, t, ARRAY(SELECT generate_series(id::bigint * $3, id::bigint * $3 + $3 - 1))
		FROM unnest($1::int[], $2::int[]) j (id, t)`, jobs, jobTables, s.plan.fanIn, tables, ids, metas, lastJobs, batch)
	for row := 0; row < len(tables) && err == nil && s.upkeep != nil; row++ {
		s.upkeep.saved(tables[row], lastJobs[row])
	}
	return make([]struct{}, len(files)), err
}

func (s *sliced) claim(ctx context.Context, next []int) ([]lease, error) {
	var jobs []int
	var tokens []int64
	err := s.pool.QueryRow(ctx, `
		WITH leased AS (
			UPDATE jobs SET token = nextval('tokens'), expires = now() + $2
			WHERE id = ANY ($1::int[]) AND token IS NULL RETURNING id, token
		) SELECT array_agg(id), array_agg(token) FROM leased`, next, leaseTime).Scan(&jobs, &tokens)
	leases := make([]lease, len(next))
	for i, job := range jobs {
		leases[slices.Index(next, job)] = lease{job, tokens[i]}
	}
	return leases, err
}

func (s *sliced) commit(ctx context.Context, results []lease) ([]bool, error) {
	n := len(results)
	jobs, tokens, outputs := make([]int32, n), make([]int64, n), make([][]byte, n)
	for i, l := range results {
		jobs[i], tokens[i], outputs[i] = int32(l.job), l.token, record(-1-l.job)
	}
	var places []int
	err := s.pool.QueryRow(ctx, `
		WITH done AS (
			DELETE FROM jobs j USING unnest($1::int[], $2::bigint[], $3::bytea[]) WITH ORDINALITY r (id, token, meta, place)
			WHERE j.id = r.id AND j.token = r.token
			RETURNING j.id, j.table_id, j.inputs, r.meta, r.place
		), added AS (INSERT INTO outputs SELECT table_id, id, meta, inputs FROM done)
		SELECT array_agg(place) FROM done`, jobs, tokens, outputs).Scan(&places)
	accepted := acceptedOf(results, places)
	if s.upkeep != nil {
		s.upkeep.replaced(results, accepted, s.plan.fanIn)
	}
	return accepted, err
}

// state counts as an input any file that is not both ingested and named by an output, once each.
// With -free it counts any that is left, since the driver has seen each file once as it was freed.
func (s *sliced) state(ctx context.Context, replica int) ([]tableState, error) {
	if *free {
		if err := s.freeTheRest(ctx); err != nil {
			return nil, err
		}
	}
	return s.readState(ctx, replica, fmt.Sprintf(`
		WITH unmatched AS (
			SELECT table_id FROM (
				SELECT table_id, ('x' || encode(substr(ids, at, 8), 'hex'))::bit(64)::bigint id, 1 sign
				FROM (SELECT table_id, ids || '' ids FROM slices OFFSET 0) s, generate_series(1, length(ids), 8) at
				UNION ALL SELECT table_id, unnest(inputs), -1 FROM outputs WHERE NOT %t
			) f GROUP BY table_id, id HAVING sum(sign) <> 0
		)
		SELECT sum(i), sum(o), sum(l), sum(o) FROM (
			SELECT generate_series(0, %d) table_id, 0 i, 0 o, 0 l
			UNION ALL SELECT table_id, 1, 0, 0 FROM unmatched
			UNION ALL SELECT table_id, 0, 0, 1 FROM jobs
			UNION ALL SELECT table_id, 0, 1, 0 FROM outputs
		) s GROUP BY table_id ORDER BY table_id`, *free, s.plan.tables-1))
}
