package main

import (
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/rogpeppe/go-internal/testscript"
)

// writeReadings is "readings FILE TENANT,SECOND,HOST...", which writes a Parquet file with those rows, each with a note.
func writeReadings(ts *testscript.TestScript, _ bool, args []string) {
	type reading struct {
		Tenant string  `parquet:"tenant"`
		Time   int64   `parquet:"time,timestamp(millisecond)"`
		Host   string  `parquet:"host"`
		Note   *string `parquet:"note"`
	}
	var rows []reading
	for _, text := range args[1:] {
		row := reading{Note: new("secret")}
		_, err := fmt.Sscan(strings.ReplaceAll(text, ",", " "), &row.Tenant, &row.Time, &row.Host)
		ts.Check(err)
		row.Time *= 1000
		rows = append(rows, row)
	}
	ts.Check(parquet.WriteFile(ts.MkAbs(args[0]), rows))
}
