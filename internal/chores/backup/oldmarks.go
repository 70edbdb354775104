package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/s3store"
)

// Earlier releases look for a mark under exactly one name. If a write to that name gets no answer and the step is repeated,
// the two writes can destroy each other. So a second object stands for the mark, with a name that is never written again:
//
//	PATH.RANDOM

// OldMarkOf returns the name of the mark that an object stands for.
func OldMarkOf(name string) string {
	if dot := len(name) - len(".0123456789abcdef"); dot > 0 && name[dot] == '.' && strings.Trim(name[dot+1:], "0123456789abcdef") == "" {
		return name[:dot]
	}
	return name
}

// PutOldMark writes a mark that earlier releases read too. It writes no object that the store lists.
func PutOldMark(ctx context.Context, env chores.Env, store Store, path, text string) error {
	var hasPlain, hasOwn bool
	err := store.WalkAfter(ctx, path, "", func(object s3store.Entry) {
		hasPlain = hasPlain || object.Path == path
		hasOwn = hasOwn || object.Path != path && OldMarkOf(object.Path) == path
	})
	if err == nil && !hasPlain {
		err = store.Put(ctx, path, strings.NewReader(text), int64(len(text)))
	}
	if err != nil || hasOwn {
		return err
	}
	return store.Put(ctx, fmt.Sprintf("%s.%016x", path, env.Uint64()), strings.NewReader(text), int64(len(text)))
}
