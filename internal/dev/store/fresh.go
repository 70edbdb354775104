package store

import (
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// A store that starts without its disk makes its bucket anew, and looks like any other to a writer. The cluster finds out
// only at its next look, and would acknowledge the writer's commit until then, for a file that the real store lacks.
//
// So a new bucket keeps the files of tables waiting until some cluster has taken it as its store, or until the store lease of
// any other must have ended. A tool that copies a bucket here is only delayed.

var (
	// These follow a cluster's root: its incarnation, and then a table's id or the folder of packs.
	fileOfATable = regexp.MustCompile(`/[0-9a-f]{8}/(\d+|packs)/[^/]+$`)
	// An init or a move checks the store. A running cluster saves its state only in a store that has its files.
	claimOfACluster = regexp.MustCompile(`/chain/(check-|.*\.checkpoint$)`)
)

// holdFilesOfTables returns a handler that does so for at most some time from now.
func holdFilesOfTables(ctx context.Context, limit time.Duration, log *slog.Logger, next fasthttp.RequestHandler) fasthttp.RequestHandler {
	holding, end := context.WithTimeout(ctx, limit)
	tell := sync.OnceFunc(func() {
		log.Warn("this store began with an empty folder, and no cluster has taken it, so uploads of tables' files wait. If it should have data, mount its disk", "for_at_most", limit)
	})
	return func(c *fasthttp.RequestCtx) {
		if holding.Err() != nil || !c.IsPut() && !c.IsPost() {
			next(c)
			return
		}
		claims := claimOfACluster.Match(c.Path())
		if !claims && fileOfATable.Match(c.Path()) {
			tell()
			if <-holding.Done(); ctx.Err() != nil {
				c.SetStatusCode(http.StatusServiceUnavailable)
				c.SetConnectionClose() // The body has not been read.
				return
			}
		}
		if next(c); claims && c.Response.StatusCode() == http.StatusOK {
			end()
		}
	}
}
