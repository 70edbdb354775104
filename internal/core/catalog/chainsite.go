package catalog

import (
	"errors"

	"github.com/quarrystone/tamp/internal/core/pager"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A ChainSite says where a shard's chain is.
type ChainSite struct {
	Store *tampv1.Store
	Root  string
	// ID is 0 if the chain has that of the cluster.
	ID    uint64
	Shard uint32
}

// ChainSite returns that of this state.
func (hist *shardHistory) ChainSite() ChainSite {
	return ChainSite{hist.ChainStore(), hist.Settings().GetRoot(), hist.chain.GetId(), hist.Shard()}
}

// An UnreadableError is a failure to open a checkpoint whose root is sound.
type UnreadableError struct {
	Site  ChainSite
	cause error
}

func (e UnreadableError) Error() string { return e.cause.Error() }

func (e UnreadableError) Unwrap() error { return e.cause }

// explain is deferred, before pager.Catch.
func (s *ChainSite) explain(err *error) {
	if _, unreadable := errors.AsType[pager.ReadError](*err); unreadable {
		*err = UnreadableError{*s, *err}
	}
}
