// Package stamp ties a shard to its object store, so that it deletes only from the store that it has been writing to.
//
// A stamp is an empty object, ROOT/stamps/CLUSTER/SHARD/COUNTER-RANDOM. The leader logs its name, writes it, and logs that it
// is written. It does so every half minute or sooner, and to finish each backup. Before anything is deleted, the folder is listed:
//
//   - If the last written stamp is missing, the store is empty, rolled back or another one. What it lacks was not deleted on
//     purpose, and what it has may be the only copy.
//   - If it has a later stamp that the log never named, a copy of this shard is running, and may need what is garbage here.
//
// Either way the shard stops stamping and deleting, and says why in its status, until the listing is right again or an
// operator accepts the store. No conditional write is needed, because two writers never use the same name.
//
// The package also keeps in the store the exports and revocations that must outlive a loss of the catalog's history.
package stamp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// A copy that starts beside a running shard waits for longer than this, and so finds a stamp that it never named.
	stampEvery = 30 * time.Second
	// Shard 0's stamps also vouch for the marks on backups, and whoever makes a mark waits for one.
	firstShardStampEvery = 4 * time.Second
	// How often a leader looks at its own catalog for a reason to stamp sooner.
	idleRest = 200 * time.Millisecond
	// A new series leaves this gap, so that a late write of the old series cannot pass for a later stamp.
	seriesGap = 1000
)

// Store is what stamps need of an object store. The methods are those of s3store.Store.
type Store interface {
	List(ctx context.Context, prefix, after string) ([]s3store.Entry, error)
	Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error
	Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error
	Delete(ctx context.Context, paths []string) (failed map[string]error)
}

// A Shard is a replica through which the steps of stamps are logged.
type Shard interface {
	chores.Shard
	// Stamp returns once the step is applied.
	Stamp(context.Context, *wire.StampStep) error
}

// A Member is a Shard that can ask the cluster's other members.
type Member interface {
	// FirstShardIsACopy reports whether shard 0 waits as a copy. The answer counts only if it is known.
	FirstShardIsACopy(context.Context) (copied, known bool)
	// CatchUp gives the shard the newest settings that any other which answers has.
	CatchUp(context.Context) error
}

// A Stamper writes and checks the stamps of one replica of a shard.
type Stamper struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   Shard
	open    func(*tampv1.Store) (Store, error)
	log     *slog.Logger
	// Accepting, if set, runs once an operator has accepted a store, before its first stamp is named.
	Accepting func(context.Context) error
	// Overridden, if set, runs after an override, before its first stamp is named.
	Overridden func(context.Context) error
	// Family must be set. It tells the shard of its descent, which only backups show.
	Family func(settings *tampv1.Settings, lineage uint32) Family
	// hurried asks for a stamp before its time.
	hurried atomic.Bool
	// Only the chore uses these.
	stampedAt, reconciledAt time.Time
}

// New returns the stamper of a replica. It calls open for every use of the store, and never closes one.
func New(env chores.Env, genesis *tampv1.Genesis, id uint32, shard Shard, open func(*tampv1.Store) (Store, error), log *slog.Logger) *Stamper {
	return &Stamper{env: env, genesis: genesis, id: id, shard: shard, open: open, log: log}
}

// Chore returns the chore that writes the stamps.
func (s *Stamper) Chore() chores.Chore {
	return chores.Chore{Name: "stamping the store", Step: s.step, Idle: idleRest}
}

// Hurry asks for a stamp soon.
func (s *Stamper) Hurry() { s.hurried.Store(true) }

// A view is what a stamper takes from the catalog.
type view struct {
	stamps   *wire.Stamps
	settings *tampv1.Settings
	// The first incarnation is the same in every cluster that was restored from this one's backups.
	firstIncarnation, incarnation uint32
	coldStartName                 uint32

	everStamped, current, lostHistory, coldStart, overridden, acceptanceWaits bool
}

// into returns a function that takes a view.
func (s *Stamper) into(v *view) func(*catalog.Catalog) {
	return func(c *catalog.Catalog) {
		*v = view{
			stamps: c.Stamps(), settings: c.Settings(), coldStart: c.AfterColdStart(), coldStartName: c.ColdStartName(),
			firstIncarnation: c.Incarnations()[0], incarnation: c.Incarnation(),
			everStamped: c.EverStamped(), current: c.StampsAreCurrent(), lostHistory: c.LostHistory(),
			overridden: c.Incarnation() != rules.FirstIncarnation(s.genesis, s.id), acceptanceWaits: c.AcceptanceWaits(),
		}
	}
}

// These say why the store is not taken for the shard's own.
var (
	errMissing = errors.New("the store lacks the last stamp that was written to it, so it is empty, rolled back or another one")
	errForeign = errors.New("the store has a stamp that this cluster did not write, so a copy of the cluster is running or has run")
	// Only an operator ends this one, so its text is kept in the log and must not change.
	errCopied = errors.New("the data folders were copied, so this may be a copy of the cluster, whose original needs the files in the store")
)

// CopiedStep returns the step that stops a shard which was started from copies of its folders, or nil if it has logged that.
func CopiedStep(stamps *wire.Stamps) *wire.StampStep {
	if stamps.GetTrouble() == errCopied.Error() {
		return nil
	}
	return &wire.StampStep{Kind: wire.StampStep_KIND_TROUBLE, Stamp: stamps.GetWritten(), Trouble: errCopied.Error()}
}

// EmptyStep returns a step that changes nothing, since no stamp has the counter 0. A new leader logs its cold start before it.
func EmptyStep() *wire.StampStep {
	return &wire.StampStep{Kind: wire.StampStep_KIND_NAME, Stamp: &wire.Stamp{}}
}

// AcceptedSinceColdStart reports whether an operator has given the shard its store since its last cold start. A replica that
// did not see that happen learns it from the series' first stamp, whose random part ends with the cold start's name.
// No other stamp is named in a cold start's minute.
func AcceptedSinceColdStart(c *catalog.Catalog) bool {
	first := cmp.Or(c.Stamps().GetWritten(), c.Stamps().GetNamed())
	return first != nil && uint32(first.GetRandom()) == c.ColdStartName()
}

// MeansACopy reports whether a shard's trouble says that another cluster of the same id may use its store.
func MeansACopy(trouble string) bool {
	return trouble == errCopied.Error() || trouble == errForeign.Error()
}

// WasCopied reports whether a shard's trouble says that it is itself the copy.
func WasCopied(trouble string) bool { return trouble == errCopied.Error() }

// FoundCopy reports whether a shard has found a copy's stamp, and no operator has accepted the store since.
func FoundCopy(c *catalog.Catalog) bool {
	return c.Stamps().GetTrouble() == errForeign.Error() && !c.AcceptanceWaits() && !c.LostHistory()
}

// A stamp is wire.Stamp in a form that can be compared. The zero stamp is none.
type stamp struct{ counter, random uint64 }

const stampFormat = "%020d-%016x"

func stampOf(s *wire.Stamp) stamp { return stamp{s.GetCounter(), s.GetRandom()} }

func (s stamp) String() string { return fmt.Sprintf(stampFormat, s.counter, s.random) }

func (s *Stamper) records(store Store, v view) Records {
	return Records{store, v.settings.GetRoot(), s.genesis.GetClusterId()}
}

func (s *Stamper) folder(v view) string { return s.records(nil, v).stamps(s.id) }

// list returns the shard's stamps, by rising counter. It ignores any other object.
func (s *Stamper) list(ctx context.Context, v view) ([]stamp, error) {
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return nil, err
	}
	return s.records(store, v).list(ctx, s.id)
}

func (r Records) list(ctx context.Context, shard uint32) (found []stamp, err error) {
	err = r.Store.Walk(ctx, r.stamps(shard), func(object s3store.Entry) {
		var parsed stamp
		name := strings.TrimPrefix(object.Path, r.stamps(shard))
		if _, err := fmt.Sscanf(name, stampFormat, &parsed.counter, &parsed.random); err == nil && parsed.String() == name {
			found = append(found, parsed)
		}
	})
	return found, err
}

const (
	// UsualSilence is how long a running cluster of this release may go without a stamp, except after a cold start.
	UsualSilence = 2*firstShardStampEvery + time.Second
	// LongestSilence also allows for a cold start's minute, and then the second release's interval.
	LongestSilence = time.Minute + stampEvery + 10*time.Second
)

// AwaitStamp waits until the cluster's shard 0 would notice a rollback of the store to before the call. It reports false
// if no stamp comes in time, as when the cluster is not running.
func (r Records) AwaitStamp(ctx context.Context, env chores.Env, patience time.Duration) (bool, error) {
	// The older ones go only once the log has the new one, and no move is in its last look.
	return r.await(ctx, env, patience, func(found []stamp) stamp { return found[0] })
}

// await waits until the stamp that it picks from a listing is later than all that there were at first.
func (r Records) await(ctx context.Context, env chores.Env, patience time.Duration, pick func([]stamp) stamp) (bool, error) {
	var before []stamp
	for start := env.Now(); ; {
		switch found, err := r.list(ctx, catalog.BackupShard); {
		case err != nil:
			return false, err
		case len(before) == 0:
			before = found
		case len(found) > 0 && pick(found).counter > before[len(before)-1].counter:
			return true, nil
		}
		if env.Now().Sub(start) >= patience || !env.Sleep(ctx, idleRest) {
			return false, ctx.Err()
		}
	}
}

// Stamped reports whether the store has anything that the cluster's shard 0 has written to know it by.
func (r Records) Stamped(ctx context.Context) (bool, error) {
	page, err := r.Store.List(ctx, r.stamps(catalog.BackupShard), "")
	return len(page) > 0, err
}

// StillRuns reports whether a cluster that knows of later stamps than these of shard 0 is running. If the store has such stamps, it waits for another.
func (r Records) StillRuns(ctx context.Context, env chores.Env, known *wire.Stamps) (bool, error) {
	found, err := r.list(ctx, catalog.BackupShard)
	if err != nil || len(found) == 0 || found[len(found)-1].counter <= max(known.GetWritten().GetCounter(), known.GetNamed().GetCounter()) {
		return false, err
	}
	return r.await(ctx, env, UsualSilence, func(found []stamp) stamp { return found[len(found)-1] })
}

// judge compares a listing with what the log says. It returns nil if the store is the shard's own.
func (v view) judge(found []stamp) error {
	written, named := stampOf(v.placed()), stampOf(v.stamps.GetNamed())
	switch {
	case v.acceptanceWaits:
		return nil
	case v.stamps.GetTrouble() == errCopied.Error():
		return errCopied
	case v.lostHistory:
		// Later stamps are those of the lost history, which may have removed this one.
		if written.counter > 0 && !slices.ContainsFunc(found, func(s stamp) bool { return s.counter >= written.counter }) {
			return errMissing
		}
		return nil
	}
	oldest := written.counter
	if oldest == 0 {
		oldest = named.counter
	}
	if slices.ContainsFunc(found, func(s stamp) bool { return s.counter >= oldest && s != written && s != named }) {
		return errForeign
	}
	if written.counter > 0 && !slices.Contains(found, written) {
		return errMissing
	}
	return nil
}

// judgeLeft objects to a store that the cluster left in the history that an override lost.
func (s *Stamper) judgeLeft(ctx context.Context, v view) (trouble, err error) {
	if !v.lostHistory || v.acceptanceWaits {
		return nil, nil
	}
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return nil, err
	}
	left, err := s.records(store, v).Left(ctx, v.settings.GetStoreAccepted())
	if left {
		trouble = ErrLeft
	}
	return trouble, err
}

// errMoving means that stamps were written all the while, so that no listing could be judged.
var errMoving = errors.New("the stamps kept changing while they were listed")

// Check fails unless the store is up, and nothing shows that it is not the shard's own. It also logs any such sign, for status.
func (s *Stamper) Check(ctx context.Context) error {
	var v view
	if err := s.shard.Inspect(ctx, s.into(&v)); err != nil {
		return err
	}
	v, _, err := s.look(ctx, v)
	if err != nil {
		return err
	}
	return s.awaitAcceptance(ctx, v)
}

// look lists the stamps, and returns them with a view that they agree with.
//
// A listing that agrees with an old view is right, since the stamps that followed that view would be in it. One that
// disagrees counts only if the log said the same before and after it.
func (s *Stamper) look(ctx context.Context, v view) (view, []stamp, error) {
	const maxLooks = 5
	for range maxLooks {
		found, err := s.list(ctx, v)
		trouble := v.judge(found)
		if err == nil && trouble == nil {
			trouble, err = s.judgeLeft(ctx, v)
		}
		if err != nil || trouble == nil {
			return v, found, err
		}
		before := v
		if err := s.shard.Read(ctx, s.into(&v)); err != nil {
			return v, nil, err
		}
		// Both are replaced whenever they change.
		if v.stamps != before.stamps || v.settings != before.settings || v.incarnation != before.incarnation {
			continue
		}
		return v, nil, errors.Join(trouble, s.report(ctx, v, trouble))
	}
	return v, nil, errMoving
}

// report logs a trouble, for status.
func (s *Stamper) report(ctx context.Context, v view, trouble error) error {
	if trouble.Error() == v.stamps.GetTrouble() {
		return nil
	}
	s.log.Error("deleting nothing from the store", "cause", trouble)
	return s.shard.Stamp(ctx, &wire.StampStep{Kind: wire.StampStep_KIND_TROUBLE, Stamp: v.stamps.GetWritten(), Trouble: trouble.Error()})
}

// urgent reports whether an operator has decided that the store is this shard's, so that even a cold start delays no stamp.
func (v view) urgent() bool {
	return v.lostHistory || v.acceptanceWaits && (v.everStamped || v.stamps.GetTrouble() != "")
}

func (s *Stamper) due(v view) bool {
	switch {
	case v.settings.GetStore().GetEndpoint() == "":
		return false
	case v.urgent():
		return true
	case v.coldStart:
		return false
	}
	// A shard with no table stamps too. Otherwise its first table would tie it to whichever store answered just then.
	return !v.current || v.stamps.GetNamed() != nil || v.stamps.GetTrouble() != "" ||
		s.hurried.Load() || s.env.Now().Sub(s.stampedAt).Abs() >= s.interval()
}

func (s *Stamper) interval() time.Duration {
	if s.id == catalog.BackupShard {
		return firstShardStampEvery
	}
	return stampEvery
}

func (s *Stamper) step(ctx context.Context) (time.Duration, error) {
	var v view
	if err := s.shard.Inspect(ctx, s.into(&v)); err != nil {
		return idleRest, err
	}
	if !s.due(v) {
		return idleRest, s.reconcileAfterColdStart(ctx, v)
	}
	s.hurried.Store(false)
	// The override may have lost a move of the store, and with it the later exports and revocations.
	if member, ok := s.shard.(Member); ok && v.overridden && v.lostHistory {
		if err := cmp.Or(member.CatchUp(ctx), s.shard.Read(ctx, s.into(&v))); err != nil {
			return 0, err
		}
	}
	incarnation := v.incarnation
	v, found, err := s.look(ctx, v)
	// A new leader may log its override only during the look, and has then yet to catch up.
	if err != nil || v.incarnation != incarnation {
		return 0, err
	}
	if stands, err := s.acceptanceStands(ctx, v); !stands || err != nil {
		return acceptanceRest, err
	}
	waitsOutColdStart := !v.urgent()
	if !v.current {
		err = s.start(ctx, v, found)
	} else {
		// It is logged even if one is named already, and then changes nothing. A new leader logs a cold start before it.
		next := &wire.Stamp{Counter: v.stamps.GetWritten().GetCounter() + 1, Random: s.env.Uint64()}
		err = s.shard.Stamp(ctx, &wire.StampStep{Kind: wire.StampStep_KIND_NAME, Stamp: next})
	}
	// Another leader's step may have come first, so the log says which stamp to write.
	if err == nil {
		err = s.shard.Read(ctx, s.into(&v))
	}
	if err != nil || !v.current || v.stamps.GetNamed() == nil || v.coldStart && waitsOutColdStart {
		return idleRest, err
	}
	rest, err := idleRest, s.write(ctx, v)
	if errors.Is(err, ErrOverridden) {
		rest, err = acceptanceRest, s.report(ctx, v, ErrOverridden)
	}
	if err != nil || s.env.Now().Sub(s.reconciledAt).Abs() < stampEvery {
		return rest, err
	}
	return rest, errors.Join(s.reconcile(ctx, v, &wire.StampStep{}), s.dropOthersLeaving(ctx, v))
}

// acceptanceStands reports false if a cold start has ended the acceptance that the view has. A new leader logs that before its first command.
func (s *Stamper) acceptanceStands(ctx context.Context, v view) (stands bool, err error) {
	if !v.acceptanceWaits || v.lostHistory {
		return true, nil
	}
	if err := s.shard.Stamp(ctx, EmptyStep()); err != nil {
		return false, err
	}
	err = s.shard.Read(ctx, func(c *catalog.Catalog) { stands = c.AcceptanceWaits() && c.ColdStartName() == v.coldStartName })
	return stands, err
}

// reconcileAfterColdStart does not wait for the next stamp. After an upgrade from the first release, the store has no records.
func (s *Stamper) reconcileAfterColdStart(ctx context.Context, v view) error {
	if !v.coldStart || v.settings.GetStore().GetEndpoint() == "" || s.env.Now().Sub(s.reconciledAt).Abs() < stampEvery {
		return nil
	}
	v, _, err := s.look(ctx, v)
	if err != nil {
		return err
	}
	return s.reconcile(ctx, v, &wire.StampStep{})
}

// start begins a series of stamps: the shard's first, or one after a loss of history or an operator's decision.
func (s *Stamper) start(ctx context.Context, v view, found []stamp) error {
	last := max(v.stamps.GetWritten().GetCounter(), v.stamps.GetNamed().GetCounter())
	if len(found) > 0 {
		last = max(last, found[len(found)-1].counter)
	}
	step := &wire.StampStep{
		Kind: wire.StampStep_KIND_START, Stamp: &wire.Stamp{Counter: last + seriesGap, Random: s.env.Uint64()},
		Incarnation: v.incarnation, StoreAccepted: v.settings.GetStoreAccepted(),
	}
	changed := v.stamps.GetStoreAccepted() != step.StoreAccepted
	if changed && v.coldStart && !v.lostHistory {
		step.Stamp.Random = step.Stamp.Random<<32 | uint64(v.coldStartName)
	}
	if err := s.keepAcceptance(ctx, v); err != nil {
		return err
	}
	// A restored cluster has its backup's settings, in which a store may have been accepted long ago.
	accepted := changed && v.everStamped
	if accepted {
		moved, err := s.wasMoved(ctx, v)
		if err == nil && moved && v.everTied() {
			err = s.dropEndedExports(ctx, v)
		}
		if err != nil {
			return err
		}
		accepted = !moved
	}
	if err := s.reconcile(ctx, v, step); err != nil {
		return err
	}
	if s.Overridden != nil && v.overridden && v.lostHistory {
		if err := s.Overridden(ctx); err != nil {
			return err
		}
	}
	if s.Accepting != nil && accepted {
		if err := s.Accepting(ctx); err != nil {
			return err
		}
	}
	return s.shard.Stamp(ctx, step)
}

// write puts the named stamp in the store, logs that, and removes the older ones.
func (s *Stamper) write(ctx context.Context, v view) error {
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	named := v.stamps.GetNamed()
	if err := putEmpty(ctx, store, s.folder(v)+stampOf(named).String()); err != nil {
		return err
	}
	// If another store had taken this one's address just before the write, it would from now on pass for the right one.
	_, found, err := s.look(ctx, v)
	if err != nil {
		return err
	}
	if !slices.Contains(found, stampOf(named)) {
		return errors.New("the store does not list the stamp that was just written to it")
	}
	if err := s.awaitAcceptance(ctx, v); err != nil {
		return err
	}
	if err := s.shard.Stamp(ctx, &wire.StampStep{Kind: wire.StampStep_KIND_WRITTEN, Stamp: named}); err != nil {
		return err
	}
	s.stampedAt = s.env.Now()
	if v.stamps.GetTrouble() != "" {
		s.log.Info("the store is this cluster's own again, and deleting goes on")
	}
	// Removing the older ones confirms the exports that were made meanwhile, which a move's last look may have missed.
	if s.id == catalog.BackupShard {
		var now view
		if err := s.shard.Read(ctx, s.into(&now)); err != nil || cluster.Fenced(now.settings) || now.settings.GetStoreAccepted() != v.settings.GetStoreAccepted() {
			return err
		}
	}
	var older []string
	for _, old := range found {
		if old.counter < named.Counter {
			older = append(older, s.folder(v)+old.String())
		}
	}
	if len(older) > 0 {
		// Any that are left are found again next time.
		store.Delete(ctx, older)
	}
	return nil
}

func putEmpty(ctx context.Context, store Store, path string) error {
	return store.Put(ctx, path, strings.NewReader(""), 0)
}
