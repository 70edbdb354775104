// Goengine uses a catalog through iceberg-go. That needs other releases of its libraries than Tamp does, so this is a module of its own.
//
//	goengine scan TABLE TAG [COLUMN OPERATOR [HEX]]    prints the rows as an Arrow stream
//	goengine append|overwrite TABLE ID...
//	goengine race TABLE WRITERS SECONDS                 times appends, in iceberg-go's SQL catalog if POSTGRES has an address
package main

import (
	"context"
	"encoding/hex"
	"errors"
	"log"
	"os"
	"strings"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/iceberg-go"
	"github.com/apache/iceberg-go/catalog/rest"
	_ "github.com/apache/iceberg-go/io/gocloud"
	"github.com/apache/iceberg-go/table"
)

func main() {
	err := run(context.Background(), os.Args[1], os.Args[2], os.Args[3:])
	// Under its own name, this release is refused any table that may have nulls.
	if err != nil && strings.Contains(err.Error(), "upgrade to 0.8") && os.Getenv("OWN_NAME") == "" {
		err = run(context.Background(), os.Args[1], os.Args[2], os.Args[3:], rest.WithHeaders(map[string]string{"User-Agent": "goengine"}))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, verb, name string, args []string, options ...rest.Option) error {
	options = append(options, rest.WithOAuthToken(os.Getenv("TOKEN")))
	catalog, err := rest.NewCatalog(ctx, "tamp", os.Getenv("CATALOG"), options...)
	if err != nil {
		return err
	}
	if n := numbers(args); verb == "race" {
		return race(ctx, catalog, table.Identifier{"default", name}, n[0], n[1])
	}
	t, err := catalog.LoadTable(ctx, table.Identifier{"default", name})
	switch {
	case err != nil:
		return err
	case verb == "append", verb == "overwrite":
		_, err := writeIDs(ctx, t, verb, numbers(args))
		return err
	case verb == "scan":
		return scan(ctx, t, args[0], args[1:])
	}
	return errors.New("no such verb")
}

var operators = map[string]iceberg.Operation{
	"=": iceberg.OpEQ, "!=": iceberg.OpNEQ, "<": iceberg.OpLT, "<=": iceberg.OpLTEQ, ">": iceberg.OpGT, ">=": iceberg.OpGTEQ, "IS NULL": iceberg.OpIsNull, "IS NOT NULL": iceberg.OpNotNull,
}

func filterOf(schema *iceberg.Schema, words []string) (iceberg.BooleanExpression, error) {
	switch len(words) {
	case 0:
		return iceberg.AlwaysTrue{}, nil
	case 2:
		return iceberg.UnaryPredicate(operators[words[1]], iceberg.Reference(words[0])), nil
	}
	field, _ := schema.FindFieldByName(words[0])
	value, err := hex.DecodeString(words[2])
	if err != nil {
		return nil, err
	}
	literal, err := iceberg.LiteralFromBytes(field.Type, value)
	if err != nil {
		return nil, err
	}
	return iceberg.LiteralPredicate(operators[words[1]], iceberg.Reference(words[0]), literal), nil
}

func scan(ctx context.Context, t *table.Table, tag string, words []string) error {
	filter, err := filterOf(t.Schema(), words)
	if err != nil {
		return err
	}
	scan, err := t.Scan(table.WithRowFilter(filter)).UseRef(tag)
	if err != nil {
		return err
	}
	schema, batches, err := scan.ToArrowRecords(ctx)
	if err != nil {
		return err
	}
	out := ipc.NewWriter(os.Stdout, ipc.WithSchema(schema))
	for batch, err := range batches {
		if err == nil {
			err = out.Write(batch)
		}
		if err != nil {
			return err
		}
	}
	return out.Close()
}
