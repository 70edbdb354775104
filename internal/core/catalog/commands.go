package catalog

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

// A command says all that the core knows of one kind of wire.Command, whose request is an R. A feature registers its
// own, in the file that applies them. Who may send one is said by the call that makes it: see package access.
type command[R any] struct {
	// check reports why a request may not enter the log. It needs no state, so the door calls it, once.
	// A kind that has none is only ever a leader's own decision, and every door refuses it.
	check func(R) error
	// frequent spares a call on a lease the search for unknown fields. The state must keep no message of it.
	frequent bool
	// level returns the level that a request needs: that of its kind, or of the newest field that it sets. With none, any will do.
	level func(R) uint32

	// The first of these that is set routes the command. With none, it goes to the shard of its token, or else to shard 0.
	table   func(R) string
	tableID func(R) uint64
	shard   func(R) uint32

	// gate returns its refusal in the shard's phase, or nil: RefuseWrite or RefuseRead. With none, it passes in any phase.
	gate func(*shardState) *wire.Outcome
	// grows marks a request for more files or tables, which waits while coordinators are short of memory or disk.
	grows bool
	// needs reads all that applying it may, apart from the runs that jobs hold: see needs.go.
	needs func(*lookahead, R)
	// needsAs is needs for a kind that is applied by applyAs.
	needsAs func(*lookahead, *wire.Command)
	// work estimates what applying it now would cost beyond its size: see work.go.
	work func(*lookahead, R) int

	// apply judges the request again, and changes the state. It must be deterministic. A kind that is never logged has neither.
	apply func(*applier, R) *wire.Outcome
	// applyAs is apply for a kind that also needs the command's owner or another of its common fields.
	applyAs func(*applier, *wire.Command, R) *wire.Outcome
}

// commands is the one table of commands, by the type of their Op. It is filled while the program starts.
var commands = map[reflect.Type]*command[*wire.Command]{}

// register adds the kind of command whose Op is an O, and whose request get returns.
func register[O, R any](get func(*wire.Command) R, k command[R]) {
	if commands[reflect.TypeFor[O]()] != nil {
		panic(fmt.Sprintf("%v is registered twice", reflect.TypeFor[O]()))
	}
	entry := &command[*wire.Command]{
		check: after(get, k.check), table: after(get, k.table), tableID: after(get, k.tableID), shard: after(get, k.shard),
		frequent: k.frequent, grows: k.grows, gate: k.gate, needs: k.needsAs, level: after(get, k.level),
	}
	if k.needs != nil {
		entry.needs = func(la *lookahead, cmd *wire.Command) { k.needs(la, get(cmd)) }
	}
	if k.work != nil {
		entry.work = func(la *lookahead, cmd *wire.Command) int { return k.work(la, get(cmd)) }
	}
	switch {
	case k.apply != nil:
		entry.apply = func(ap *applier, cmd *wire.Command) *wire.Outcome { return k.apply(ap, get(cmd)) }
	case k.applyAs != nil:
		entry.apply = func(ap *applier, cmd *wire.Command) *wire.Outcome { return k.applyAs(ap, cmd, get(cmd)) }
	}
	commands[reflect.TypeFor[O]()] = entry
}

func after[R, T any](get func(*wire.Command) R, f func(R) T) func(*wire.Command) T {
	if f == nil {
		return nil
	}
	return func(cmd *wire.Command) T { return f(get(cmd)) }
}

// unchecked is the check of a request that only members make, and that cannot be ill formed.
func unchecked[R any](R) error { return nil }

var unknownCommand = &command[*wire.Command]{}

func kindOf(cmd *wire.Command) *command[*wire.Command] {
	if k := commands[reflect.TypeOf(cmd.GetOp())]; k != nil {
		return k
	}
	return unknownCommand
}

// CheckCommand reports why a command may not enter the log. Any goroutine may call it.
// It passes no result: one comes only from rules.ResultOf, after rules.CheckCommit.
func CheckCommand(cmd *wire.Command) error {
	if rules.IsTrial(cmd) {
		return nil
	}
	k := kindOf(cmd)
	if err := rules.CheckSize(cmd.SizeVT()); err != nil {
		return err
	}
	if !k.frequent {
		if err := rules.CheckKnownFields(cmd); err != nil {
			return err
		}
	}
	if k.check == nil {
		return errors.New("the request is empty, or of a kind that this release does not know")
	}
	return k.check(cmd)
}

// ShardOf returns the shard to which a command goes.
func ShardOf(cmd *wire.Command, shards uint32) uint32 {
	if token, ok := cmd.Token(); ok {
		return ShardOfToken(token, shards)
	}
	switch k := kindOf(cmd); {
	case k.table != nil:
		return rules.ShardOf(k.table(cmd), shards)
	case k.tableID != nil:
		return rules.ShardOfTableID(TableID(k.tableID(cmd))) % shards
	case k.shard != nil:
		return k.shard(cmd) % shards
	}
	return ClusterShard
}

// ShardOfToken is ShardOf for a command with a token. Any shard can say of one that is not its own that it was never issued.
func ShardOfToken(token wire.Token, shards uint32) uint32 { return token.Shard % shards }

// TableNameOf returns the table that a command names, or "".
func TableNameOf(cmd *wire.Command) string {
	if k := kindOf(cmd); k.table != nil {
		return k.table(cmd)
	}
	return ""
}

// TableOf returns the id of the table that a command names or gives the id of, or 0.
func (ts *tableSet) TableOf(cmd *wire.Command) TableID {
	switch k := kindOf(cmd); {
	case k.table != nil:
		return ts.byName[k.table(cmd)]
	case k.tableID != nil:
		return TableID(k.tableID(cmd))
	}
	return 0
}

// Grows reports whether a command asks for more files or tables.
func Grows(cmd *wire.Command) bool { return kindOf(cmd).grows }

func (ap *applier) apply(cmd *wire.Command) *wire.Outcome {
	if k := kindOf(cmd); k.apply != nil {
		return k.apply(ap, cmd)
	}
	if rules.IsTrial(cmd) {
		return ap.applyTrial(cmd)
	}
	// A leader logs only what it knows. Skipping a newer release's command would fork the replicas.
	panic(fmt.Sprintf("the log holds a command that this release does not know (%v): upgrade this node", cmd))
}
