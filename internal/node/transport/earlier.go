package transport

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

// FindEarlierPeer returns the name and address of a peer whose release does not know wire.BaseLevel, or "" if none is found.
func FindEarlierPeer(ctx context.Context, cluster uint64, addresses *AddressBook, options []grpc.DialOption) string {
	members := addresses.Placement().Current()
	found := make([]string, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		if m.Id == addresses.self {
			continue
		}
		asking.Go(func() {
			address := addresses.Address(m.Id)
			if isEarlier(ctx, address, &wire.StoreLevelRequest{ClusterId: cluster, Member: m.Id}, options) {
				found[i] = fmt.Sprintf("%s at %s", m.Name, address)
			}
		})
	}
	asking.Wait()
	return cmp.Or(found...)
}

func isEarlier(ctx context.Context, address string, question *wire.StoreLevelRequest, options []grpc.DialOption) bool {
	conn, err := Dial(address, options)
	if err != nil {
		return false
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	levels, err := wire.NewLevelsClient(conn).StoreLevel(ctx, question)
	// The first release has no such call.
	return status.Code(err) == codes.Unimplemented || err == nil && levels.GetKnown() < wire.BaseLevel
}
