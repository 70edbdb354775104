package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// chainWarnings says once, for all shards, what keeps the cluster's history from the store.
func chainWarnings(all []*tampv1.ShardStatus) (warnings []string) {
	warnings = storeLeaseWarnings(all)
	var late, waiting []uint32
	var worst *tampv1.ChainStatus
	var unsettledBytes uint64
	phases := map[tampv1.ChainPhase]bool{}
	lost := slices.ContainsFunc(all, func(s *tampv1.ShardStatus) bool { return s.GetChain().GetPhase() == chainstate.Lost })
	heldUp := slices.ContainsFunc(all, func(s *tampv1.ShardStatus) bool { return s.GetChain().GetHeldUp() != "" })
	for _, s := range all {
		chain := s.GetChain()
		waitsForAnother := chain.GetPhase() == chainstate.Halted && lost || chain.GetPhase() == chainstate.Migrating && heldUp && chain.GetHeldUp() == ""
		if phase := chain.GetPhase(); phase != chainstate.Open && !phases[phase] && !waitsForAnother {
			phases[phase], warnings = true, append(warnings, sentence(catalog.DescribePhase(s.Shard, chain)))
		}
		if text := sentence(catalog.DescribeFork(chain.GetForkedIn())); chain.GetForkedIn() != "" && !slices.Contains(warnings, text) {
			warnings = append(warnings, text)
		}
		if chain.GetLeftFor() != "" {
			warnings = append(warnings, sentence(catalog.DescribeLeftBehind(chain.GetLeftFor())))
		}
		if n := chain.GetOverdueRecoveryBackups(); n > 0 {
			warnings = append(warnings, fmt.Sprintf(`Backups from the start of a recovery (%d) keep old files and deleted rows, and never expire. `+
				`Unless it was a rehearsal, delete them: see "tamp backup list".`, n))
		}
		for _, fault := range chain.GetFaults() {
			warnings = append(warnings, fmt.Sprintf("Shard %d passes over an object in its chain's folder. %s.", s.Shard, fault))
		}
		if chain.GetWritesWait() != "" {
			waiting = append(waiting, s.Shard)
		}
		if chain.GetLate() || chain.GetWritesWait() != "" {
			late, unsettledBytes = append(late, s.Shard), unsettledBytes+chain.GetUnsettledBytes()
			if worst == nil || chain.GetUnsettledMs() > worst.GetUnsettledMs() {
				worst = chain
			}
		}
	}
	if worst == nil || lost {
		return warnings
	}
	text := fmt.Sprintf("Nothing is saved to the store or deleted from it in %s.", shards(late))
	if worst.GetUnsettledMs() > 0 {
		age := (time.Duration(worst.GetUnsettledMs()) * time.Millisecond).Round(time.Second)
		text += fmt.Sprintf(" The last %v of changes, %s of log, are only on the coordinators' disks. If all those disks are lost now, so are these changes, even acknowledged ones.", age, humanize.IBytes(unsettledBytes))
	}
	if len(waiting) > 0 {
		text += fmt.Sprintf(" So that no more is at risk, writes wait in %s. Reads and merges go on.", shards(waiting))
	}
	if worst.GetTrouble() != "" {
		text += fmt.Sprintf(" The cause: %s.", worst.GetTrouble())
	}
	return append(warnings, text+` See "Changes are not reaching the store" in the runbook.`)
}

// whyStopped says why a replica refuses every call about a table, or returns "". It leaves out the moment for which a
// replica that has just started or moved waits for its first look.
func whyStopped(s *tampv1.ShardStatus) string {
	switch chain := s.GetChain(); {
	case !chainstate.AllowsReads(chain.GetPhase()):
		return catalog.DescribePhase(s.Shard, chain)
	case chain.GetNoStoreLease() != "":
		return chain.GetNoStoreLease()
	case chain.GetAwaitsLook() && chain.GetLate():
		return cmp.Or(chain.GetTrouble(), "the store has yet to be read")
	}
	return ""
}

// findStopped lists the shards that refuse calls for want of their store.
func (c *cluster) findStopped() {
	for _, s := range c.Shards {
		switch {
		case !leads(s):
		case whyStopped(s) != "":
			c.StoppedShards = append(c.StoppedShards, s.Shard)
		case s.GetChain().GetWritesWait() != "":
			c.ReadOnlyShards = append(c.ReadOnlyShards, s.Shard)
		}
	}
}

// WhyNotReady is for a cluster that is not ready.
func WhyNotReady(c *tampv1.ClusterStatus) string {
	switch {
	case len(Unmended(c)) > 0:
		return "a shard has no sound replica that is up to date"
	case len(c.StoppedShards) > 0:
		return "no table is served in " + shards(c.StoppedShards) + ", for want of the store"
	case len(c.ReadOnlyShards) > 0:
		return "writes wait in " + shards(c.ReadOnlyShards) + ", until earlier changes have reached the store"
	}
	return "no node is ready: a majority of the members must be up, connected and recovered"
}

// storeLeaseWarnings names the shards that serve no table for want of the lease, once for each of the two causes.
func storeLeaseWarnings(all []*tampv1.ShardStatus) (warnings []string) {
	for _, afterRecovery := range []bool{false, true} {
		var waiting []uint32
		var why string
		for _, s := range all {
			if chain := s.GetChain(); chain.GetNoStoreLease() != "" && chain.GetAwaitsPredecessor() == afterRecovery {
				waiting, why = append(waiting, s.Shard), cmp.Or(why, chain.GetNoStoreLease())
			}
		}
		if len(waiting) > 0 {
			warnings = append(warnings, fmt.Sprintf(callsWait+` in %s. %s See "The store lease has ended" in the runbook.`, shards(waiting), sentence(why)))
		}
	}
	return warnings
}

func sentence(text string) string { return strings.ToUpper(text[:1]) + text[1:] + "." }

// AwaitsTakeover reports whether one of a node's replicas does, as after an override.
func AwaitsTakeover(node *tampv1.NodeStatus) bool {
	return slices.ContainsFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool { return s.GetChain().GetPhase() == chainstate.AwaitingTakeover })
}
