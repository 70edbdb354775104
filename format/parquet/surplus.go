package parquet

import (
	"fmt"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A surplus item goes on with a list that is not there. DuckDB writes one for each element of a null array of fixed size
// but the first, and pyarrow cannot read such a column.

// listLevels has, for each of a leaf's repetition levels, the least definition level of an item that is not surplus.
type listLevels []byte

func (n *node) listLevels() listLevels {
	levels := make(listLevels, n.maxRepetition+1)
	for above := n; above.parent != nil; above = above.parent {
		if above.repetition() == footer.Repeated {
			levels[above.maxRepetition] = above.maxDefinition
		}
	}
	return levels
}

func (l listLevels) isSurplus(definition, repetition byte) bool {
	return int(repetition) < len(l) && definition < l[repetition]
}

// firstSurplus looks from an item on, and returns -1 if there is none.
func (l listLevels) firstSurplus(v *column.Vector, from int) int {
	for i := from; i < len(v.Repetitions); i++ {
		if l.isSurplus(v.Definitions[i], v.Repetitions[i]) {
			return i
		}
	}
	return -1
}

func surplusError(leaf *node) error {
	return fmt.Errorf("pyarrow cannot read its column %q, which has a null array of fixed size as DuckDB writes it", leaf.path)
}

// dropSurplus mends the items from one on. A value's place in its row is part of the digest, so it fails if one would move.
func dropSurplus(v *column.Vector, from int, leaf *node) error {
	if leaf.maxRepetition == 0 {
		return nil
	}
	levels := leaf.listLevels()
	first := levels.firstSurplus(v, from)
	if first < 0 {
		return nil
	}
	kept, moved := v.Slice(0, first), false
	for i := first; i < v.Len(); i++ {
		moved = moved && v.Repetitions[i] > 0
		switch {
		case levels.isSurplus(v.Definitions[i], v.Repetitions[i]):
			moved = true
		case moved && v.Definitions[i] == leaf.maxDefinition:
			return fmt.Errorf("%w: %w, inside a list; have DuckDB cast it to a list, and copy the rows to a new table", format.ErrUnsupported, surplusError(leaf))
		default:
			kept.Append(v.Slice(i, i+1))
		}
	}
	*v = kept
	return nil
}

// checkSurplus reads the leaves that are in lists.
func (p *pass) checkSurplus(in *input) error {
	for _, leaf := range in.leaves {
		if leaf.maxRepetition == 0 {
			continue
		}
		levels, found := leaf.listLevels(), false
		if err := p.visit(in, leaf, func(v *column.Vector) { found = found || levels.firstSurplus(v, 0) >= 0 }); err != nil {
			return err
		}
		if found {
			return surplusError(leaf)
		}
	}
	return nil
}

// refuseSurplus is for a new file. Only DuckDB's are worth the read.
func (in *input) refuseSurplus(p *pass) error {
	if !in.isDuckDBs {
		return nil
	}
	if err := p.checkSurplus(in); err != nil {
		return fmt.Errorf("%w; cast it to a list, such as FLOAT[]", err)
	}
	return nil
}
