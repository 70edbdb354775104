package shard

import (
	"github.com/quarrystone/tamp/internal/wire"
)

// adviseWriter sends the holder of a block back to BeginIngest if that would now tell it something: that the table
// was altered, or that its writers must wait. Otherwise blocks would let a writer pass admission.
func (l *leader) adviseWriter(cmd *wire.Command, outcome *wire.Outcome) {
	token, _ := cmd.Token()
	if token.Table == 0 || cmd.GetResult() == "" || outcome.GetVerdict() == nil {
		return
	}
	t := l.catalog.TableByID(token.Table)
	outcome.Verdict.AskAgain = t == nil || t.Revision() != token.Revision || l.dispatcher.HoldsBack(t) || l.shortage(t.Files()) != ""
}
