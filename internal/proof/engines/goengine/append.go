package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/iceberg-go"
	"github.com/apache/iceberg-go/catalog"
	sqlcatalog "github.com/apache/iceberg-go/catalog/sql"
	"github.com/apache/iceberg-go/table"
	_ "github.com/jackc/pgx/v5/stdlib"
)

// writeIDs is for a table of an id, a tenant and a time.
func writeIDs(ctx context.Context, t *table.Table, verb string, ids []int64) (*table.Table, error) {
	schema, err := table.SchemaToArrowSchema(t.Schema(), nil, false, false)
	if err != nil {
		return nil, err
	}
	rows := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	for _, id := range ids {
		rows.Field(0).(*array.Int64Builder).Append(id)
		rows.Field(1).(*array.StringBuilder).Append(strconv.FormatInt(id%2, 10))
		rows.Field(2).(*array.TimestampBuilder).AppendTime(time.Unix(id%3*3600, 0))
	}
	reader, err := array.NewRecordReader(schema, []arrow.RecordBatch{rows.NewRecordBatch()})
	if err != nil {
		return nil, err
	} else if verb == "overwrite" {
		return t.Overwrite(ctx, reader, nil, table.WithOverwriteFilter(iceberg.IsIn(iceberg.Reference("id"), ids...)))
	}
	return t.Append(ctx, reader, nil)
}

func numbers(words []string) (parsed []int64) {
	for _, word := range words {
		n, _ := strconv.ParseInt(word, 10, 64)
		parsed = append(parsed, n)
	}
	return parsed
}

// race has some writers append 100 unsorted rows at a time to a new table, for some seconds.
func race(ctx context.Context, in catalog.Catalog, id table.Identifier, writers, seconds int64) error {
	if address := os.Getenv("POSTGRES"); address != "" {
		db, err := sql.Open("pgx", address)
		if err != nil {
			return err
		}
		db.SetMaxOpenConns(32)
		db.SetMaxIdleConns(32)
		if in, err = sqlcatalog.NewCatalog("peer", db, sqlcatalog.Postgres, iceberg.Properties{"warehouse": "s3://tamp/peer"}); err != nil {
			return err
		}
		_ = in.CreateNamespace(ctx, id[:1], nil) // It may exist.
	}
	created, err := in.CreateTable(ctx, id, iceberg.NewSchema(0, iceberg.NestedField{ID: 1, Name: "id", Type: iceberg.PrimitiveTypes.Int64},
		iceberg.NestedField{ID: 2, Name: "tenant", Type: iceberg.PrimitiveTypes.String}, iceberg.NestedField{ID: 3, Name: "at", Type: iceberg.PrimitiveTypes.TimestampTz}))
	if err != nil {
		return err
	}
	var (
		mu      sync.Mutex
		writing sync.WaitGroup
		took    []time.Duration
		failed  int
	)
	start := time.Now()
	for range writers {
		writing.Go(func() {
			for own := created; time.Since(start) < time.Duration(seconds)*time.Second; {
				ids := make([]int64, 100)
				for i := range ids {
					ids[i] = rand.Int64N(1e9)
				}
				began := time.Now()
				next, err := writeIDs(ctx, own, "append", ids)
				mu.Lock()
				if err == nil {
					took = append(took, time.Since(began))
				} else {
					failed++
				}
				mu.Unlock()
				for own = next; own == nil; {
					own, _ = in.LoadTable(ctx, id)
				}
			}
		})
	}
	writing.Wait()
	slices.Sort(took)
	fmt.Printf("%d writers: %d appends, %.1f a second, %d failed, p99 %v\n", writers, len(took), float64(len(took))/time.Since(start).Seconds(), failed, took[len(took)*99/100])
	return nil
}
