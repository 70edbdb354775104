// Package recoverplan is the judgment behind "tamp recover": it finds which accident a cluster has had, makes one plan for it,
// and carries that plan out. docs/recovery.md is its guide.
//
// The package keeps no state. Each run asks the nodes where they stand, so a run that was interrupted is followed by a plan for
// what is left. It also has no power of its own: it makes the same calls as "tamp init --restore", "tamp node override",
// "tamp takeover" and "tamp config set", and the coordinators make every check.
//
// A loss goes into the plan, for the operator to accept: a file that the store lacks is an example. A doubt is refused: if two
// stores may each have the later history, only the operator can say which to trust.
package recoverplan

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/takeover"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Kind is what a plan does.
type Kind string

// The kinds of plan.
const (
	// None is for a cluster that serves, or soon will by itself.
	None Kind = "none"
	// Restore makes a cluster of empty nodes, from the history in a store.
	Restore Kind = "restore"
	// Override starts shards that wait for members which cannot return, and then takes over the store.
	Override Kind = "override"
	// Takeover makes running shards go on from the store's history, or from their own if that includes it.
	Takeover Kind = "takeover"
	// Move takes a cluster whose store is gone to a copy of the bucket.
	Move Kind = "move"
)

// Choices are what an operator can say beforehand. The zero value is right for most accidents.
type Choices struct {
	// Store and Root are where a restore reads.
	Store *tampv1.Store
	Root  string
	// From is a backup's id, or "" for the last state. At, if it is set, is a time to go back to.
	From string
	At   time.Time
	// These two are as in client.InitOptions, and only for a restore.
	Replicas          uint32
	RevokeCredentials bool
	// These settle doubts, as in tampv1.TakeoverRequest.
	MovedTo                                   string
	OldStoreGone, AllowMissing, GiveUpCommits bool
}

// forecast allows missing files, so that the answer lists the shards which wait only for those.
func (c Choices) forecast() *tampv1.TakeoverRequest {
	return &tampv1.TakeoverRequest{Forecast: true, AllowMissing: true, MovedTo: c.MovedTo, OldStoreGone: c.OldStoreGone, GiveUpCommits: c.GiveUpCommits}
}

// A Plan is one way to get a cluster back, with all that it gives up.
type Plan struct {
	Kind Kind
	// Causes say what was found, as sentences.
	Causes []string
	// Store is the one in which the cluster goes on, or nil if it has none. Root is set for a restore.
	Store *tampv1.Store
	Root  string
	// Leaving is the endpoint of the cluster's present store, if that is another. If LeavesForGood, that store is given up as gone.
	Leaving       string
	LeavesForGood bool
	// Nodes are the addresses of a restore's members, or of the members to override.
	Nodes []string
	// Absent names the members that an override goes on without.
	Absent []string
	// Shards says which state each shard in the plan goes on from, and what the store lacks for it.
	Shards []*tampv1.ShardTakeover
	// Restored is set for a restore. For the takeover that finishes an interrupted one, it has only RestoredFrom.
	Restored *tampv1.RestorePlan
	// Credentials are those that work again afterwards. With None they are the ones that are suspended now.
	Credentials []string
	// Doubtful are those that stay suspended, since the plan may lose a revocation. Revoked are those that a restore ends.
	Doubtful, Revoked []string

	// Ending is set with None, if an earlier recovery or move has yet to end by itself. What is left to do is known only after that.
	Ending bool

	choices   Choices
	clusterID uint64
	// The genesis of a restore that has reached only some of its nodes.
	begun *tampv1.Genesis
}

// NeedsConsent is false for a plan that only mends.
func (p *Plan) NeedsConsent() bool { return p.Kind != None || len(p.Credentials) > 0 }

// Code stands for all that the plan gives up or lets in. Two plans that differ in any of that have different codes.
func (p *Plan) Code() string {
	c := p.choices
	facts := []any{
		p.Kind, p.clusterID, p.Store.GetEndpoint(), p.Store.GetBucket(), p.Root, p.Leaving, p.LeavesForGood, p.Nodes, p.Absent,
		p.Restored.GetRestoredFrom(), p.Credentials, p.Revoked, p.MissingBackups(), c.OldStoreGone, c.GiveUpCommits,
	}
	for _, s := range takeover.Accept(p.Shards).Shards {
		facts = append(facts, s.Shard, s.Adopts, s.Head, s.CommitsGivenUp, s.UnreadStore, s.RolledBack, s.Files.MissingSum)
	}
	if n := p.Files().Total.UnsalvageableIngests; n > 0 {
		facts = append(facts, n)
	}
	return CodeOf(facts...)
}

// CodeOf returns a short hash of some facts, for an operator to copy.
func CodeOf(facts ...any) string {
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%#v", facts)))
}

func (p *Plan) anyShard(is func(*tampv1.ShardTakeover) bool) bool {
	return slices.ContainsFunc(p.Shards, is)
}

// GivesUpCommits reports whether some commits that had been saved to a store are lost.
func (p *Plan) GivesUpCommits() bool {
	return p.anyShard(func(s *tampv1.ShardTakeover) bool { return s.CommitsGivenUp != "" })
}

// RolledBack reports whether the store lacks history that this cluster has saved there.
func (p *Plan) RolledBack() bool { return p.anyShard((*tampv1.ShardTakeover).GetRolledBack) }

// Adopts reports whether some shard goes on from the store's state, and not from its own.
func (p *Plan) Adopts() bool { return p.anyShard((*tampv1.ShardTakeover).GetAdopts) }

// IsPast reports whether the plan restores a backup or a past time.
func (p *Plan) IsPast() bool { return takeover.IsPast(p.Restored.GetRestoredFrom()) }

// RecoveryPoint returns the time up to which the adopted states are known to have every commit. It is zero if none is adopted.
func (p *Plan) RecoveryPoint() (point time.Time) {
	for _, s := range p.Shards {
		if at := time.UnixMilli(s.WholeUntilUnixMs); s.Adopts && s.WholeUntilUnixMs != 0 && (point.IsZero() || at.Before(point)) {
			point = at
		}
	}
	return point
}

// MissingBackups names those whose states the store lacks.
func (p *Plan) MissingBackups() (names []string) {
	for _, s := range p.Shards {
		names = append(names, s.Files.GetMissingBackups()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Files returns the sum of the shards' checks of the store. The tables that may lose the most rows come first.
func (p *Plan) Files() *tampv1.StoreCheck { return sumOf(p.Shards) }

func sumOf(shards []*tampv1.ShardTakeover) *tampv1.StoreCheck {
	sum := &tampv1.StoreCheck{Total: &tampv1.TableLoss{}}
	for _, s := range shards {
		check := s.Files
		sum.Files += check.GetFiles()
		sum.MissingFiles += check.GetMissingFiles()
		sum.MissingOfBackups += check.GetMissingOfBackups()
		sum.GivenUpBefore += check.GetGivenUpBefore()
		sum.UnlistedTables += check.GetUnlistedTables()
		sum.Missing, sum.Tables = append(sum.Missing, check.GetMissing()...), append(sum.Tables, check.GetTables()...)
		takeover.AddLoss(sum.Total, check.GetTotal())
	}
	slices.SortFunc(sum.Tables, func(a, b *tampv1.TableLoss) int {
		return cmp.Or(cmp.Compare(RowsAtRisk(b), RowsAtRisk(a)), cmp.Compare(a.Table, b.Table))
	})
	return sum
}

// RowsAtRisk returns how many rows are in missing files that are not known to be rebuildable, or wait for a salvage.
func RowsAtRisk(loss *tampv1.TableLoss) uint64 {
	return loss.GetLostRows() + loss.GetPartialRows() + loss.GetUntracedRows() + loss.GetLeftOutRows()
}

// MissingFiles returns how many of a table's files the store lacks.
func MissingFiles(loss *tampv1.TableLoss) uint64 {
	return loss.GetRebuildableFiles() + loss.GetLostFiles() + loss.GetPartialFiles() + loss.GetUntracedFiles()
}
