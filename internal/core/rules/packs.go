package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FaultOfPacked is the fault of every result that has packed files. A member of the fifth release does not know that a result
// can be packed, and would commit it without counting its files. So below level 5 every member refuses it for this fault.
const FaultOfPacked = "packs need level 5"

// PackedFile parses a file's name as the catalog keeps it. It reports false if the file is a whole object.
func PackedFile(name string) (packname.File, bool) {
	return packname.ParseName(strings.TrimPrefix(name, laneMark))
}

// PlainName returns the name, as the catalog keeps it, that a file has once it is an object of its own.
func PlainName(name string) string {
	if f, packed := PackedFile(name); packed {
		return MarkOf(name) + f.Plain
	}
	return name
}

func validPackedName(name string) bool {
	f, packed := packname.ParseName(name)
	return packed && validName(f.Plain)
}

// packedRanges are a result's packed files.
type packedRanges []packname.File

// add is for a file whose name is a packed one. It returns the name that the file would have by itself.
func (all *packedRanges) add(f *tampv1.File, name string) (plain string, _ error) {
	packed, _ := packname.ParseName(name)
	if f.Checksum == nil || f.GetBytes() != uint64(packed.Bytes) {
		return "", fmt.Errorf("%q is packed, so it must have a checksum, and the size that its name gives", f.GetPath())
	}
	*all = append(*all, packed)
	return packed.Plain, nil
}

func (all packedRanges) checkDistinct() error {
	compare := func(a, b packname.File) int { return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Number, b.Number)) }
	slices.SortFunc(all, compare)
	for i := 1; i < len(all); i++ {
		if compare(all[i-1], all[i]) == 0 {
			return fmt.Errorf("%q and %q have the same number in their pack", all[i-1].Plain, all[i].Plain)
		}
	}
	return nil
}
