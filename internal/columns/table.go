package columns

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// OfTable returns a Parquet table's schema, or why nothing could write or merge the table. load is [Load], or a cache of that.
func OfTable(table *tampv1.TableSpec, load func(Spec) (*Schema, error)) (*Schema, error) {
	options, err := load(table)
	if err != nil {
		return nil, fmt.Errorf(`table %q has unusable format options: %w; a Parquet table needs JSON such as {"sort_by":["host","time"]}`, table.GetName(), err)
	}
	switch appendOnly := table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY; {
	case !appendOnly && !options.NewestWins:
		return nil, fmt.Errorf(`table %q is not append only; create it with that merge rule, or with "newest_wins":true in its format options`, table.GetName())
	case appendOnly && options.NewestWins:
		return nil, fmt.Errorf("table %q is append only, but its format options have newest_wins", table.GetName())
	}
	return options, nil
}
