package server

import (
	"context"
	"log/slog"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/home"
)

// settleHome makes this node's data folder count as an original.
func settleHome(ctx context.Context, n *node.Node, service *api.Service, dir string, log *slog.Logger) {
	select {
	case <-n.Started():
	case <-ctx.Done():
		return
	}
	service.CopiedFolder.Store(false)
	if err := home.Settle(dir); err != nil {
		log.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
	}
}
