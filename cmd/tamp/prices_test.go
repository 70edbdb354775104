package main

import (
	"os"

	"github.com/parquet-go/parquet-go"
	"github.com/rogpeppe/go-internal/testscript"
)

// prices FILE KEY cents|whole writes a Parquet file of one row, whose price is stored as 1234. With an empty KEY it has no row.
func writePrices(ts *testscript.TestScript, _ bool, args []string) {
	file, err := os.Create(ts.MkAbs(args[0]))
	ts.Check(err)
	defer file.Close()
	scale := map[string]int{"cents": 2, "whole": 0}[args[2]]
	w := parquet.NewGenericWriter[map[string]any](file, parquet.NewSchema("row", parquet.Group{
		"id": parquet.String(), "price": parquet.Decimal(scale, 10, parquet.Int64Type),
	}))
	if args[1] != "" {
		_, err = w.Write([]map[string]any{{"id": args[1], "price": int64(1234)}})
		ts.Check(err)
	}
	ts.Check(w.Close())
}
