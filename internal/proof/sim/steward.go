package sim

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A steward is the operator of one history in a run with disasters. It takes any refusal, since it may have lost.
// It revokes credentials and drops tables, and keeps each table there and unpaused.
type steward struct {
	*client
	task, resuming *task
}

func startSteward(c *client) { (&steward{client: c}).rest() }

func (s *steward) rest() {
	s.after(s.between(0, 400*ms), func() {
		s.rest()
		s.resuming = s.resumeDropped(s.resuming)
		switch spec := s.anyTable(); {
		case s.task.underWay():
		case s.settingsNeedTending():
			s.task = s.operate("copying the settings", s.copySettings)
		case s.peek(spec) == nil || s.peek(spec).Reader().RefuseWrite() != nil:
		case s.untended() != nil:
			s.tend(s.untended())
		case !s.weather.healed && s.oneIn(15):
			s.drop(spec)
		case !s.weather.healed && !s.isClone() && s.oneIn(4):
			s.task = s.operate("a revocation", s.revoke)
		}
	})
}

// settingsNeedTending reports whether a move or a takeover has left its fence up, or a shard without its change.
func (s *steward) settingsNeedTending() bool {
	first := s.leaderOf(s.groups[catalog.ClusterShard])
	return first != nil && !s.world.task.underWay() && s.oneIn(2) && slices.ContainsFunc(s.groups, func(g *group) bool {
		h := s.leaderOf(g)
		return h != nil && (h.shard.Catalog().Reader().Fenced() || h.shard.Catalog().Reader().NeedsCopy(first.shard.Catalog().Reader().Cluster()) || first.shard.Catalog().Reader().NeedsCopy(h.shard.Catalog().Reader().Cluster()))
	})
}

// copySettings stands in for the server's chore of that name.
func (s *steward) copySettings(ctx context.Context, a agent) error {
	now, err := a.Log(ctx, catalog.ClusterShard, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{}}})
	if settings := now.GetCluster().GetSettings(); err == nil && cluster.Fenced(settings) {
		return a.procedures().LowerFence(ctx, settings.GetStoreFence())
	}
	// Another shard may hold a newer record, which then goes round.
	for _, g := range slices.Concat(s.groups, s.groups) {
		if err == nil {
			now, err = a.Log(ctx, g.id, &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: now.GetCluster()}})
		}
	}
	return err
}

// untended returns a table that is absent or paused, or that for good lacks a file once the faults have ended.
func (w *world) untended() *tampv1.TableSpec {
	for _, spec := range w.plan.tables {
		c := w.peek(spec)
		if c == nil {
			continue
		}
		if t := c.Reader().Table(spec.GetName()); t == nil || t.Info().GetDeletingPaused() || w.weather.healed && w.lacksFileOf(spec) {
			return spec
		}
	}
	return nil
}

func (w *world) lacksFileOf(spec *tampv1.TableSpec) bool {
	return slices.ContainsFunc(w.peekRuns(spec), func(run *tampv1.Run) bool {
		return slices.ContainsFunc(run.GetFiles(), func(f *tampv1.File) bool { return w.store.objects[f.GetPath()] == nil && w.store.mayLack(f.GetPath()) })
	})
}

func (s *steward) log(name string, spec *tampv1.TableSpec, cmd *wire.Command) {
	s.judge()
	s.task = s.operate(name+" "+spec.GetName(), func(_ context.Context, a agent) error {
		shard := rules.ShardOf(spec.GetName(), s.plan.genesis.GetShards())
		outcome, err := a.perform(shard, cmd)
		if id := outcome.GetRefusal().GetDroppedId(); id != 0 && cmd.GetCreateTable() != nil {
			_, err = a.perform(shard, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec, DroppedId: &id}}})
		}
		return err
	})
}

func (s *steward) tend(spec *tampv1.TableSpec) {
	switch t := s.peek(spec).Reader().Table(spec.GetName()); {
	case t == nil && s.weather.operating > 0:
	case t == nil:
		s.log("making", spec, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec, DroppedId: new(uint64)}}})
	case t.Info().GetDeletingPaused():
		resume := &tampv1.AlterTableRequest{Table: spec.GetName(), Id: t.Info().GetId(), Revision: t.Info().GetRevision(), DeletingPaused: new(false)}
		s.log("resuming", spec, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: resume}})
	default:
		s.drop(spec)
	}
}

func (s *steward) drop(spec *tampv1.TableSpec) {
	if t := s.peek(spec).Reader().Table(spec.GetName()); t != nil {
		s.reach("table dropped among disasters")
		s.givenUp[t.Info().GetId()] = s.givenUp[t.Info().GetId()] || !s.isClone()
		s.log("dropping", spec, &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: spec.GetName(), Id: t.Info().GetId()}}})
	}
}

// revoke makes a credential, or revokes one as package api does: the answer waits until the entry is settled.
func (s *steward) revoke(ctx context.Context, a agent) error {
	var usable []string
	if h := s.leaderOf(s.groups[catalog.CredentialShard]); h != nil {
		usable = usableCredentials(h.shard.Catalog().Reader())
	}
	if len(usable) < 2 {
		name := fmt.Sprintf("c%x", s.Uint32())
		digest := sha256.Sum256([]byte(name))
		create := &tampv1.CreateCredentialRequest{Name: name, Role: tampv1.Role_ROLE_READER, Digest: digest[:]}
		_, err := a.Log(ctx, catalog.CredentialShard, &wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: create}})
		return err
	}
	name, began := usable[0], s.now
	_, err := a.Log(ctx, catalog.CredentialShard, &wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: &tampv1.RevokeCredentialRequest{Name: name}}})
	in := s.store
	if err == nil {
		err = chores.Settle(ctx, a, catalog.CredentialShard)
	}
	if err == nil {
		s.noteRevoked(name, in, began)
	}
	return err
}

// usableCredentials names those that are not revoked. A suspended one counts, since an operator may resume it.
func usableCredentials(c *catalog.Reader) (names []string) {
	for _, credential := range c.Credentials().GetCredentials() {
		if !credential.GetRevoked() {
			names = append(names, credential.GetName())
		}
	}
	return names
}
