package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type packFlags struct {
	Packs bool `commandLineOnly:"" xor:"packs" help:"Let small files of concurrent ingests share objects, which saves requests. Readers and workers must be of this release or later. See docs/packs.md."`
}

func (f packFlags) packs() tampv1.Packs {
	if f.Packs {
		return tampv1.Packs_PACKS_ON
	}
	return tampv1.Packs_PACKS_OFF
}

func showPacks(g *grid, spec *tampv1.TableSpec) {
	switch spec.GetPacks() {
	case tampv1.Packs_PACKS_ON:
		g.row("packs", "on")
	case tampv1.Packs_PACKS_ENDING:
		g.row("packs", "ending, once workers have copied the last packed files out")
	}
}

// describePacks sums up a cluster's packs, and says what keeps any that only an operator can free.
func describePacks(total *tampv1.ShardStatus) string {
	text := fmt.Sprintf("%s, %v; %s emptied and not yet deleted", words.Count(total.GetPacks()), byteSize(total.GetPackBytes()), words.Count(total.GetEmptiedPacks()))
	if keeper := total.GetPacksKeptBy(); keeper != "" {
		text += ", kept by " + keeper
	}
	return text
}

// withoutPackKinds leaves out what nearly every worker declares beside each of its formats.
func withoutPackKinds(kinds []string) []string {
	return slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return strings.HasSuffix(kind, table.PacksCapability) })
}
